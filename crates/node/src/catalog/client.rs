//! Asking the catalog's leader for stamps and changes.
//!
//! A node has one request for stamps under way at a time, for everyone who was waiting when it was
//! sent. Nobody shares a request that left before they arrived: its stamps might be older than a
//! write that was acknowledged in between.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use trefoil_catalog::{Applicant, Catalog, Change, Partition, Transition};
use trefoil_model::{ErrorKind, Result, Stamp, TableId};

use super::copy::CatalogCopy;
use super::oracle::{Petition, Watch, Wish};
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{Electorate, Leaders, Unconfirmed};
use crate::renew::Emptied;
use crate::vital::Vitals;

const QUEUE: usize = 1 << 14;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Asks any node of a cluster to have the catalog admit the caller.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join(pub Applicant);

impl Call for Join {
    type Reply = Result<Catalog>;
    const NAME: &'static str = "join";
}

type Waiter = (u32, oneshot::Sender<Result<Stamp>>);
type Reopener = (Transition, oneshot::Sender<Result<()>>);

pub(crate) struct CatalogClient {
    pub copy: Arc<CatalogCopy>,
    leaders: Arc<Leaders>,
    waiters: mpsc::Sender<Waiter>,
    reopeners: mpsc::Sender<Reopener>,
}

impl CatalogClient {
    pub fn start(
        copy: Arc<CatalogCopy>,
        leaders: Arc<Leaders>,
        handlers: &mut Handlers,
        vitals: &Vitals,
    ) -> Arc<Self> {
        let (waiters, waiting) = mpsc::channel(QUEUE);
        let (reopeners, reopening) = mpsc::channel(QUEUE);
        let client = Arc::new(Self { copy, leaders, waiters, reopeners });
        handlers.serve(&client, |client, Join(applicant)| async move {
            // The catalog takes its first node for the founder of its group. Another node in that
            // place would elect itself, and lead a second catalog.
            if client.copy.get().nodes.is_empty() {
                return Err(ErrorKind::Unavailable.error("it has yet to enter its own catalog"));
            }
            let catalog = client.copy.get();
            if let Some(old) = catalog.predecessor_of(&applicant) {
                // After a power cut, the other voters may be waiting for that very disk.
                let (peers, news) = (&client.leaders.peers, Emptied(old));
                join_all(catalog.voters.iter().map(|voter| peers.call(voter.node, &news))).await;
            }
            client.change(Change::Join(applicant)).await?;
            Ok(Catalog::clone(&client.copy.get()))
        });
        vitals.spawn("fetching stamps", client.clone().keep_fetching_stamps(waiting));
        vitals.spawn("reopening partitions", client.clone().keep_reopening(reopening));
        vitals.spawn("following the catalog", client.clone().keep_following());
        client
    }

    /// The first of `count` consecutive stamps, all above every stamp issued before this call. By
    /// the time that it returns, the copy has every change below them.
    pub async fn stamps(&self, count: u32) -> Result<Stamp> {
        join_next_batch(&self.waiters, count).await
    }

    /// Has a partition that is closing or sealed take writes again.
    pub async fn reopen(&self, partition: &Partition) -> Result<()> {
        join_next_batch(&self.reopeners, partition.to_open()).await
    }

    /// Changes the catalog, and the copy with it.
    pub async fn change(&self, change: Change) -> Result<()> {
        self.petition(Wish::Change(change)).await.map(drop).map_err(Unconfirmed::into_outcome)
    }

    /// Makes sure that the window which holds `time` has its partitions.
    pub async fn open_window(&self, table: TableId, time: i64) -> Result<()> {
        let outcome = self.petition(Wish::Window { table, time }).await;
        outcome.map(drop).map_err(|unconfirmed| unconfirmed.error)
    }

    /// Tells the catalog about this node, until it has listened. The founder enters its own catalog
    /// this way, and any node its new addresses.
    pub async fn announce(&self, applicant: &Applicant) {
        let is_known = |catalog: Arc<Catalog>| {
            let entry = catalog.node_with_disk(applicant.disk);
            entry
                .is_some_and(|e| (&e.addresses, &e.zone) == (&applicant.addresses, &applicant.zone))
        };
        while !is_known(self.copy.get()) {
            if let Err(error) = self.change(Change::Join(applicant.clone())).await {
                tracing::warn!("cannot tell the catalog this node's addresses: {error}");
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Waits, however long it takes, until the copy is as new as the leader's was at some moment
    /// after this call.
    pub async fn confirm(&self) -> Arc<Catalog> {
        while self.stamps(1).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        self.copy.get()
    }

    async fn petition(&self, wish: Wish) -> Result<Stamp, Unconfirmed> {
        let catalog = self.copy.get();
        let petition = Petition { version: catalog.version, wish };
        let (stamp, update) = self.leaders.ask(&Electorate::from(&*catalog), &petition).await?;
        self.copy.accept(update);
        Ok(stamp)
    }

    async fn keep_fetching_stamps(
        self: Arc<Self>,
        mut waiting: mpsc::Receiver<Waiter>,
    ) -> Result<()> {
        let mut batch = Vec::new();
        while waiting.recv_many(&mut batch, QUEUE).await > 0 {
            let total = batch.iter().map(|(count, _)| count).sum();
            let outcome = self.petition(Wish::Stamps(total)).await;
            let mut next = outcome.map_err(|unconfirmed| unconfirmed.error);
            for (count, reply) in batch.drain(..) {
                let _ = reply.send(next.clone());
                next = next.map(|stamp| Stamp(stamp.0 + i64::from(count)));
            }
        }
        Ok(())
    }

    /// Late rows come for many partitions at once, and each change holds up all stamps for an fsync.
    async fn keep_reopening(self: Arc<Self>, mut waiting: mpsc::Receiver<Reopener>) -> Result<()> {
        let mut batch = Vec::new();
        while waiting.recv_many(&mut batch, QUEUE).await > 0 {
            let (transitions, replies): (_, Vec<_>) = batch.drain(..).unzip();
            let outcome = self.petition(Wish::Change(Change::Transitions(transitions))).await;
            let outcome = outcome.map(drop).map_err(|unconfirmed| unconfirmed.error);
            replies.into_iter().for_each(|reply| _ = reply.send(outcome.clone()));
        }
        Ok(())
    }

    /// Keeps the copy current on a node that asks for no stamps, so that it starts its new replicas.
    async fn keep_following(self: Arc<Self>) -> Result<()> {
        loop {
            let catalog = self.copy.get();
            let watch = Watch { version: catalog.version };
            match self.leaders.ask(&Electorate::from(&*catalog), &watch).await {
                Ok(update) => self.copy.accept(update),
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }
}

async fn join_next_batch<R, T>(
    queue: &mpsc::Sender<(R, oneshot::Sender<Result<T>>)>,
    request: R,
) -> Result<T> {
    let (reply, replied) = oneshot::channel();
    queue.try_send((request, reply)).map_err(|_| {
        ErrorKind::Overloaded.error("too many requests are waiting for the catalog")
    })?;
    replied.await.map_err(|_| ErrorKind::Unavailable.error("the node is stopping"))?
}

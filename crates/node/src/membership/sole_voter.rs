//! What a group's only voter does at a start, before it trusts itself.
//!
//! Its disk may be a copy from before the others joined. Its log then names nobody to ask, so it holds the
//! member, and the node looks further: in the catalog and on its join list, without which it
//! [admits](super::admit) nobody. It asks each what it has heard of this disk, and the log judges the answer. Meanwhile the group's
//! other members, if it has any, may call and give the disk away themselves.
//!
//! The sole survivor of a recovery cannot wait for its join list, which names the lost nodes. So it notes whom it
//! [admits](crate::admitted), and waits for those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use trefoil_catalog::{Catalog, Epoch, PartitionKey};
use trefoil_log::{Group, Hold, Log, RunMark};
use trefoil_model::{ErrorKind, MemberId, Result};

use super::discovery::{Discovery, Introduce};
use super::join;
use crate::Config;
use crate::admitted::Admitted;
use crate::catalog::client::CatalogClient;
use crate::net::call::{Call, Handlers};

/// After a reboot, a cluster that has gone on without this disk is given this long to call, if nobody is waited for.
const LISTEN_FOR: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Asks a node what it has heard of a member's disk.
#[derive(Serialize, Deserialize)]
struct Recall(MemberId);

impl Call for Recall {
    /// With who answers, and in which epoch.
    type Reply = Result<(MemberId, Epoch, RunMark)>;
    const NAME: &'static str = "recall";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

pub(crate) struct Inquiry {
    log: Arc<Log>,
    client: Arc<CatalogClient>,
    address: String,
    seeds: Vec<String>,
    admitted: Admitted,
    discovery: Arc<Discovery>,
}

impl Inquiry {
    pub fn serve(
        config: &Config,
        discovery: Arc<Discovery>,
        (log, client): (Arc<Log>, Arc<CatalogClient>),
        handlers: &mut Handlers,
    ) -> Arc<Self> {
        let (address, seeds) = (config.advertise.peer.clone(), config.join.clone());
        let admitted = Admitted::beside(&config.data_dir);
        let inquiry = Arc::new(Self { log, client, address, seeds, admitted, discovery });
        handlers.serve(&inquiry, |it, Recall(member)| async move {
            let (me, epoch) = (it.client.peers().me, it.client.copy.get().epoch.clone());
            Ok((me, epoch, it.log.heard_from(member).await?))
        });
        inquiry
    }

    /// Sees to it that a copy of this disk as it is now would look for the node at `address`, or fails.
    pub async fn prepare_for(&self, address: &str) -> Result<()> {
        let catalog = self.client.copy.get();
        if catalog.nodes.len() == 1 && !self.discovery.has_other_seeds().await {
            return Err(ErrorKind::Unavailable.error(format!(
                "it runs alone, and admits others once it is restarted with {address} on its join list"
            )));
        }
        let is_survivor = catalog.nodes.len() > 1 && self.others_in(&catalog).is_empty();
        if is_survivor {
            self.admitted.note(self.client.peers().cluster_id(), [address.into()].into()).await;
        }
        Ok(())
    }

    /// Does the same for the peers of a node that has no join list.
    pub async fn note_unlisted_peers(self: Arc<Self>) {
        let others = self.others_in(&self.client.copy.get());
        // The catalog of a restored copy may have its original's addresses.
        if !others.is_empty()
            && !self.client.is_suspended()
            && !self.discovery.has_other_seeds().await
        {
            self.admitted.note(self.client.peers().cluster_id(), others).await;
        }
    }

    /// Fails if the disk is an old copy of a node that has moved. No packet comes to this address to give it away.
    pub async fn check_while_listed_elsewhere(self: Arc<Self>) -> Result<()> {
        let (mut changes, me) = (self.client.copy.watch(), self.client.peers().me);
        let is_elsewhere = |catalog: &Arc<Catalog>| {
            catalog.is_current(me) && catalog.nodes[&me.node].addresses.peer != self.address
        };
        while changes.wait_for(is_elsewhere).await.is_ok() {
            let catalog = self.client.copy.get();
            let voters = self.addresses_of(&catalog, catalog.voters.iter().copied());
            try_join_all(voters.iter().map(|address| self.ask(address))).await?;
            sleep(ASK_EVERY).await;
        }
        Ok(())
    }

    /// Lets the catalog's member go, if it is held. Fails if the disk turns out to be old.
    pub async fn release_catalog(&self, group: &Group) -> Result<()> {
        let Some(hold) = group.status().borrow().hold else { return Ok(()) };
        let needed = |catalog: &Catalog| self.witnesses_of(catalog, hold);
        let remedy = "stop this node, take them off its join list, and run `trefoil recover --trust-disk` with `--replace`";
        let mut all = needed(&self.client.copy.get());
        let listens = hold == Hold::InDoubt && all.is_empty();
        let not_before = Instant::now() + LISTEN_FOR * u32::from(listens);
        // Whoever can be reached is asked, though only some are waited for.
        all.extend(self.seeds.iter().cloned());
        let asked = all.iter().map(|address| self.ask(address));
        tokio::try_join!(try_join_all(asked), self.hear_from_all(group, needed, remedy))?;
        sleep_until(not_before).await;
        group.hold(None);
        Ok(())
    }

    /// The same for a partition's member. A catalog that is up to date names all who could know better.
    pub async fn release_partition(&self, group: &Group, key: PartitionKey) -> Result<()> {
        if group.status().borrow().hold.is_none() {
            return Ok(());
        }
        self.client.confirm().await;
        let needed = |catalog: &Catalog| {
            let replicas = catalog.partition(key).into_iter().flat_map(|it| &it.replicas);
            self.addresses_of(catalog, replicas.map(|replica| replica.member))
        };
        self.hear_from_all(group, needed, "run `trefoil recover --lost`").await?;
        group.hold(None);
        Ok(())
    }

    /// Where there is a sign of a node that may have been given a vote in the catalog.
    fn witnesses_of(&self, catalog: &Catalog, hold: Hold) -> BTreeSet<String> {
        if hold != Hold::InDoubt {
            return BTreeSet::new();
        }
        // Once the disk knows of others, a seed that is silent may be a node that has left.
        let known = match catalog.nodes.len() {
            ..=1 => self.seeds.iter().filter(|seed| **seed != self.address).cloned().collect(),
            _ => self.others_in(catalog),
        };
        &known | &self.admitted.addresses(self.client.peers().cluster_id())
    }

    fn others_in(&self, catalog: &Catalog) -> BTreeSet<String> {
        self.addresses_of(catalog, catalog.nodes.values().map(|entry| entry.member))
    }

    /// Leaves out this node, and disks that are known to be gone.
    fn addresses_of(
        &self,
        catalog: &Catalog,
        members: impl Iterator<Item = MemberId>,
    ) -> BTreeSet<String> {
        let peers = self.client.peers();
        let others = members.filter(|&member| member.node != peers.me.node);
        let present =
            others.filter(|&it| catalog.is_current(it) && catalog.nodes[&it.node].disk != 0);
        present.filter_map(|member| peers.address_of(member.node)).collect()
    }

    async fn hear_from_all(
        &self,
        group: &Group,
        needed: impl Fn(&Catalog) -> BTreeSet<String>,
        remedy: &str,
    ) -> Result<()> {
        let (mut answered, mut said) = (BTreeSet::new(), None);
        loop {
            let silent = Vec::from_iter(&needed(&self.client.copy.get()) - &answered);
            let ask = async |address: &String| {
                let has_answered = self.ask(address).await? || self.has_no_disk(address).await;
                Ok::<_, trefoil_model::Error>(has_answered)
            };
            let answers = try_join_all(silent.iter().map(ask)).await?;
            let mut awaited = Vec::new();
            for (address, has_answered) in silent.into_iter().zip(answers) {
                match has_answered {
                    true => _ = answered.insert(address),
                    false => awaited.push(address),
                }
            }
            if awaited.is_empty() {
                return Ok(());
            }
            let why = format!(
                "it is the only voter, but its disk may be from before others joined: waiting to hear \
                 from {}; if they are gone for good, {remedy}",
                awaited.join(" and ")
            );
            if said.replace(why.clone()).as_ref() != Some(&why) {
                tracing::warn!("a member cannot vote: {why}");
                group.hold(Some(why));
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Says whether a node of the cluster has answered at `address`, and fails if it knows better.
    async fn ask(&self, address: &str) -> Result<bool> {
        let peers = self.client.peers();
        if address.is_empty() || address == self.address {
            return Ok(true);
        }
        let Ok(Ok((peer, epoch, heard))) = peers.call_at(address, &Recall(peers.me)).await else {
            return Ok(false);
        };
        if epoch == self.client.copy.get().epoch {
            self.log.check_against(peer, heard).await?;
        }
        let other = Introduce { node: peer.node, address: address.into(), epoch };
        Ok(!self.discovery.gives_way_to(&other))
    }

    /// Whether the node at `address` has no disk of this cluster's, and so remembers nothing.
    async fn has_no_disk(&self, address: &str) -> bool {
        if self.client.applicants().iter().any(|(it, _)| it.addresses.peer == address) {
            return true;
        }
        #[cfg(all(test, target_os = "linux"))]
        if crate::simulation::here().is_some() {
            return false;
        }
        let peers = self.client.peers();
        let answer = join::which_cluster(address, peers.tls.as_ref()).await;
        answer.is_ok_and(|answer| answer.cluster != Some(peers.cluster))
    }
}

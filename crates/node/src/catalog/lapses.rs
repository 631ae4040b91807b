//! Ends the earlier snapshots before a group goes on from a [lapse](trefoil_log::Lapse).
//!
//! A partition's members wait until the catalog has noted the lapse, and their nodes know that. The catalog's own
//! members cannot, since it has no leader yet. They wait until the voters have saved the lapse, and whichever
//! is elected notes it before it issues a stamp.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_catalog::{Change, Lapse};
use trefoil_log::Lapses;
use trefoil_model::Result;

use super::client::CatalogClient;
use crate::disk::Disk;
use crate::net::call::{Call, Handlers};
use crate::runtime::threads::blocking;

const FILE: &str = "lapses";
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How often a voter is called. It may have died since it reported, and the others must go on without it.
const TELLINGS: usize = 3;

/// Tells a voter of a lapse of the catalog's group.
#[derive(Serialize, Deserialize)]
struct Lapsed(Lapse);

impl Call for Lapsed {
    type Reply = ();
    const NAME: &'static str = "lapsed";
}

/// The lapses of the catalog's group that this node has been told of, until the catalog has noted them.
pub(crate) struct CatalogLapses {
    unnoted: watch::Sender<BTreeSet<Lapse>>,
    /// What the file holds. Without it, a restart just after the election would leave no trace of them.
    saved: parking_lot::Mutex<BTreeSet<Lapse>>,
    disk: Arc<Disk>,
}

impl CatalogLapses {
    pub fn serve(disk: Arc<Disk>, handlers: &mut Handlers) -> Arc<Self> {
        // The other voters have been told too, so a damaged file is no reason to give up the disk.
        let warn = |error: &_| tracing::warn!("cannot read the catalog's lapses: {error}");
        let saved: BTreeSet<Lapse> =
            disk.load(FILE).inspect_err(warn).ok().flatten().unwrap_or_default();
        let unnoted = watch::Sender::new(saved.clone());
        let lapses = Arc::new(Self { unnoted, saved: saved.into(), disk });
        handlers.serve(&lapses, |lapses, Lapsed(lapse)| lapses.add(lapse));
        lapses
    }

    pub(super) fn unnoted(&self) -> BTreeSet<Lapse> {
        self.unnoted.borrow().clone()
    }

    pub(super) async fn add(self: Arc<Self>, lapse: Lapse) {
        self.unnoted.send_if_modified(|all| all.insert(lapse));
        blocking(move || self.save()).await;
    }

    /// A full disk must not keep the catalog from electing a leader, so a failure is only logged.
    fn save(&self) {
        let mut saved = self.saved.lock();
        let now = self.unnoted();
        if now == *saved {
            return;
        }
        match if now.is_empty() { self.disk.forget(FILE) } else { self.disk.save(FILE, &now) } {
            Ok(()) => *saved = now,
            Err(error) => tracing::warn!("cannot save the catalog's lapses: {error}"),
        }
    }

    /// Lets the members go on that the log has `held` for a lapse.
    pub async fn keep_releasing(
        self: Arc<Self>,
        held: Lapses,
        client: Arc<CatalogClient>,
    ) -> Result<()> {
        let partitions = async {
            loop {
                let lapse = held.next(|lapse| !lapse.is_of_catalog).await;
                have_noted(&lapse.reboots, &client).await;
                // Replicas then refuse the queries that began before.
                client.spread_to(lapse.reporters.iter().copied()).await;
                held.release(lapse);
            }
        };
        let catalog = async {
            loop {
                let lapse = held.next(|lapse| lapse.is_of_catalog).await;
                let news = Lapsed(lapse.reboots.clone());
                let tell = async |node| {
                    for _ in 0..TELLINGS {
                        if client.peers().call(node, &news).await.is_ok() {
                            break;
                        }
                    }
                };
                join_all(lapse.reporters.iter().copied().map(tell)).await;
                held.release(lapse);
            }
        };
        // The leader has usually noted them by then, unless it could not be told.
        let noting = async {
            let mut unnoted = self.unnoted.subscribe();
            loop {
                drop(unnoted.wait_for(|all| !all.is_empty()).await);
                for lapse in self.unnoted() {
                    have_noted(&lapse, &client).await;
                    self.unnoted.send_if_modified(|all| all.remove(&lapse));
                }
                let lapses = self.clone();
                blocking(move || lapses.save()).await;
            }
        };
        tokio::select! {
            never = partitions => never,
            never = catalog => never,
            never = noting => never,
        }
    }
}

pub(super) fn noting(lapse: Lapse) -> Change {
    Change::NoteLapse { lapse, random: rand::random() }
}

async fn have_noted(lapse: &Lapse, client: &CatalogClient) {
    while !client.confirm().await.covers(lapse)
        && client.change(noting(lapse.clone())).await.is_err()
    {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

//! A node's part in having its disk taken back, after an empty one stood in for it by mistake.
//!
//! The rules, and why they are safe, are the catalog's: see [`Catalog::returning_member`]. Only a process
//! that has just started asks. One that is replaced later gives way, or two machines that claim one
//! address would take turns for ever.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use trefoil_catalog::{Applicant, Catalog, Change};
use trefoil_log::Log;
use trefoil_model::{ErrorKind, MemberId, Result};

use crate::catalog::client::CatalogClient;
use crate::catalog::copy::CatalogCopy;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The empty disk's request to join may still be on its way when the real one starts, but not for this long.
const RECLAIM_FOR: Duration = Duration::from_secs(15);

/// Tells a voter of the catalog which disk a node runs on.
#[derive(Serialize, Deserialize)]
struct RunsOn(MemberId, Applicant);

impl Call for RunsOn {
    type Reply = ();
    const NAME: &'static str = "runs-on";
}

pub(crate) fn serve(copy: Arc<CatalogCopy>, log: Arc<Log>, handlers: &mut Handlers) {
    handlers.serve(&Arc::new((copy, log)), |parts, RunsOn(member, applicant)| async move {
        let (copy, log) = &*parts;
        let displaced = copy.get().predecessor_of(&applicant).filter(|&other| other != member);
        displaced.into_iter().for_each(|gone| log.note_emptied(gone));
    });
}

/// Has this disk taken back if it was replaced before the process began. Fails once it is replaced for good.
pub(crate) async fn keep_place(
    client: Arc<CatalogClient>,
    peers: Arc<Peers>,
    applicant: Applicant,
) -> Result<()> {
    let me = peers.me;
    let is_replaced =
        |catalog: &Catalog| catalog.nodes.get(&me.node).is_some_and(|entry| entry.member != me);
    let is_given_up =
        |it: &Arc<Catalog>| is_replaced(it) && it.returning_member(&applicant).is_none();
    let reclaim = async {
        let (deadline, mut changes) = (Instant::now() + RECLAIM_FOR, client.copy.watch());
        tokio::select! {
            _ = client.confirm() => {}
            never = keep_naming_disk(&client.copy, &peers, &applicant) => match never {},
        }
        let is_due = |catalog: &Arc<Catalog>| is_replaced(catalog);
        while timeout_at(deadline, changes.wait_for(is_due).map(drop)).await.is_ok() {
            match client.change(Change::Reinstate(applicant.clone())).await {
                Ok(()) => {
                    tracing::warn!("an empty disk had replaced this one, which is now taken back")
                }
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    };

    let mut changes = client.copy.watch();
    let has_place = tokio::select! {
        () = reclaim => true,
        _ = changes.wait_for(is_given_up) => false,
    };
    if has_place {
        drop(changes.wait_for(|catalog| is_replaced(catalog)).await);
    }
    Err(ErrorKind::StaleDisk.error("the cluster has written this disk off"))
}

/// After a power cut, the catalog's voters may be waiting for the very disk that this one displaces. This
/// node cannot know that until they have a leader, so a voter tells them meanwhile which disk it has.
async fn keep_naming_disk(
    copy: &CatalogCopy,
    peers: &Arc<Peers>,
    applicant: &Applicant,
) -> std::convert::Infallible {
    let news = RunsOn(peers.me, applicant.clone());
    loop {
        tokio::time::sleep(RETRY_AFTER).await;
        let catalog = copy.get();
        if catalog.voters.iter().any(|voter| voter.node == peers.me.node) {
            join_all(catalog.voters.iter().map(|voter| peers.call(voter.node, &news))).await;
        }
    }
}

//! A node's part in having its disk taken back, after an empty one stood in for it by mistake.
//!
//! The rules, and why they are safe, are the catalog's: see [`Catalog::returning_member`]. A node asks
//! whenever it finds itself replaced, since the empty disk's request to join may arrive at any time. But it
//! asks only if the catalog's voters find it at its address, or two machines that claim one address would
//! take turns for ever.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Applicant, Catalog, Change};
use trefoil_log::Log;
use trefoil_model::{ErrorKind, MemberId, Result};

use super::discovery::Introduce;
use crate::catalog::client::CatalogClient;
use crate::catalog::copy::CatalogCopy;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Tells a voter of the catalog which disk a node runs on.
#[derive(Serialize, Deserialize)]
struct RunsOn(MemberId, Applicant);

impl Call for RunsOn {
    type Reply = ();
    const NAME: &'static str = "runs-on";
}

/// Asks whichever node is at an address for its name.
#[derive(Serialize, Deserialize)]
struct WhoAreYou;

impl Call for WhoAreYou {
    type Reply = MemberId;
    const NAME: &'static str = "who-are-you";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

/// Has a node find out who answers it at a peer address.
#[derive(Serialize, Deserialize)]
struct WhoIsAt(String);

impl Call for WhoIsAt {
    type Reply = Option<MemberId>;
    const NAME: &'static str = "who-is-at";
}

pub(crate) fn serve(
    copy: Arc<CatalogCopy>,
    log: Arc<Log>,
    peers: &Arc<Peers>,
    handlers: &mut Handlers,
) {
    handlers.serve(peers, |peers, WhoAreYou| async move { peers.me });
    handlers.serve(peers, |peers, WhoIsAt(address)| async move {
        peers.call_at(&address, &WhoAreYou).await.ok()
    });
    handlers.serve(&Arc::new((copy, log)), |parts, RunsOn(member, applicant)| async move {
        let (copy, log) = &*parts;
        let displaced = copy.get().predecessor_of(&applicant).filter(|&other| other != member);
        displaced.into_iter().for_each(|gone| log.note_emptied(gone));
    });
}

/// Has this disk taken back whenever it has been replaced. Fails once it is replaced for good.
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
        let mut changes = client.copy.watch();
        tokio::select! {
            _ = client.confirm() => {}
            never = keep_naming_disk(&client.copy, &peers, &applicant) => match never {},
        }
        while changes.wait_for(|catalog| is_replaced(catalog)).await.is_ok() {
            if is_found_at(&applicant.addresses.peer, &client.copy.get(), &peers).await
                && client.change(Change::Reinstate(applicant.clone())).await.is_ok()
            {
                tracing::warn!("an empty disk had replaced this one, which is now taken back");
            } else {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    };

    let mut changes = client.copy.watch();
    tokio::select! {
        () = reclaim => {}
        _ = changes.wait_for(is_given_up) => {}
    }
    Err(ErrorKind::StaleDisk.error("the cluster has written this disk off"))
}

/// Fails if an applicant would move a member away from an address at which that still answers.
///
/// The catalog knows a node by its disk's id, which a copy that was left on an old machine has too.
pub(crate) async fn check_has_left(
    applicant: &Applicant,
    catalog: &Catalog,
    peers: &Peers,
) -> Result<()> {
    let Some(entry) = catalog.node_with_disk(applicant.disk) else { return Ok(()) };
    let (old, new) = (&entry.addresses.peer, &applicant.addresses.peer);
    if old == new || old.is_empty() {
        return Ok(());
    }
    let (node, epoch) = (peers.me.node, catalog.epoch.clone());
    let call = Introduce { node, address: peers.address_of(node).unwrap_or_default(), epoch };
    match peers.call_at(old, &call).await {
        // One that gives the new address is the applicant itself, under another name.
        Ok(there)
            if there.member == entry.member
                && there.epoch == call.epoch
                && there.address != *new =>
        {
            let running = format!("node {} is running at {old}", entry.member.node);
            Err(ErrorKind::Unavailable.error(running))
        }
        _ => Ok(()),
    }
}

/// Whether some other voter of the catalog reaches this process at an address, and none reaches another.
async fn is_found_at(address: &str, catalog: &Catalog, peers: &Arc<Peers>) -> bool {
    let voters = catalog.voters.iter().chain(&catalog.leaving_voters);
    let (others, question) =
        (voters.filter(|it| it.node != peers.me.node), WhoIsAt(address.into()));
    let answers = join_all(others.map(|voter| peers.call(voter.node, &question))).await;
    let found = Vec::from_iter(answers.into_iter().flatten().flatten());
    !found.is_empty() && found.iter().all(|&member| member == peers.me)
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

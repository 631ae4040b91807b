//! Keeps a node from starting among peers that run a release with which it cannot share a cluster.
//!
//! The first start changes a folder so that the old program refuses it. So before that, the node asks its peers which
//! formats they speak. If one is too old, an operator has begun a rolling upgrade, and must be able to put this node back.

use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use trefoil_catalog::{Catalog, ClusterId};
use trefoil_model::{ErrorKind, Result, format};

use crate::membership::identity::Identity;
use crate::membership::suspension::SUSPENSION;
use crate::net::connection::{self, Handshake};
use crate::{Config, admitted, disk};

/// How many of the catalog's nodes are asked, beside the join list. All nodes of a large cluster start at once.
const MOST_ASKED: usize = 16;
/// How long a node that has data waits for a peer that takes its call, and is silent.
const TIMEOUT: Duration = Duration::from_secs(5);
/// An empty folder has nothing to lose.
const TIMEOUT_IF_EMPTY: Duration = Duration::from_secs(1);

/// What a peer has said of itself.
struct Answer {
    address: String,
    newest_format: u8,
    cluster: Option<ClusterId>,
}

/// Fails if the folder is empty or of an old format, and its peers run an old release. It changes no file.
pub(crate) async fn check(config: &Config, listener: &TcpListener) -> Result<()> {
    let root = &config.data_dir;
    // Damage is left to the steps that follow.
    let Ok(identity) = disk::load_from::<Identity>(root, "identity") else { return Ok(()) };
    let is_due = match identity {
        Some(_) => super::is_of_old_format(root).unwrap_or(false),
        None => !root.join(crate::membership::found::FILE).exists(),
    };
    // A disk that waits for a recovery may be a copy, whose catalog names the nodes of the original.
    if !is_due || root.join(SUSPENSION).exists() {
        return Ok(());
    }
    let mut addresses = [admitted::with_join_list(config), listed_in_catalog(root)].concat();
    addresses.retain(|it| !it.is_empty() && *it != config.advertise.peer);
    addresses.sort();
    addresses.dedup();
    let timeout = if identity.is_some() { TIMEOUT } else { TIMEOUT_IF_EMPTY };
    let ask = async |address| tokio::time::timeout(timeout, ask(config, address)).await.ok()?;
    let answers = tokio::select! {
        answers = join_all(addresses.into_iter().map(ask)) => answers,
        error = keep_hanging_up(listener) => return error,
    };
    let answers = Vec::from_iter(answers.into_iter().flatten());
    older_peer(identity.map(|it| it.cluster), &answers).map_or(Ok(()), |peer| Err(refusal(peer)))
}

/// The voters come first.
fn listed_in_catalog(root: &Path) -> Vec<String> {
    let Ok(Some(catalog)) = disk::load_from::<Catalog>(root, "catalog") else { return Vec::new() };
    let mut nodes = Vec::from_iter(catalog.nodes.values().filter(|it| it.disk != 0));
    nodes.sort_by_key(|it| !catalog.voters.contains(&it.member));
    nodes.iter().take(MOST_ASKED).map(|it| it.addresses.peer.clone()).collect()
}

/// The peer that keeps a node of this cluster, or of none yet, from starting.
fn older_peer(own: Option<ClusterId>, answers: &[Answer]) -> Option<&Answer> {
    let members = answers
        .iter()
        .filter(|it| it.cluster.is_some() && own.is_none_or(|own| it.cluster == Some(own)));
    let (old, current): (Vec<_>, Vec<_>) =
        members.partition(|it| it.newest_format < format::PREVIOUS);
    // One machine that has missed the upgrade keeps no empty node from joining the others.
    old.first().copied().filter(|_| own.is_some() || current.is_empty())
}

async fn ask(config: &Config, address: String) -> Option<Answer> {
    let mut stream =
        connection::dial_any_release(&address, config.tls.as_ref(), &Handshake::WhichCluster)
            .await
            .ok()?;
    let (body, formats) = connection::hear_any(&mut stream).await.ok()?;
    // Every release's answer begins with its cluster.
    let cluster = postcard::from_bytes(&body).ok().flatten();
    Some(Answer { address, newest_format: *formats.end(), cluster })
}

/// Hangs up on callers, so that peers which make this check at the same time need not wait for one another.
async fn keep_hanging_up(listener: &TcpListener) -> Result<()> {
    let listener = listener.try_clone()?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        if listener.accept().await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

fn refusal(Answer { address, newest_format, .. }: &Answer) -> trefoil_model::Error {
    ErrorKind::UnknownFormat.error(format!(
        "the node at {address} runs a release of format {newest_format}, and the upgrade to format {} takes a full \
         stop. This node's data directory is unchanged, so the old program can be started on it again. To upgrade: \
         take a backup, stop every node, install the new program, and start every node (docs/upgrading.md)",
        format::VERSION
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_older_node_of_its_own_cluster_keeps_a_node_from_starting() {
        let (ours, other, new) = (Some(ClusterId(1)), Some(ClusterId(2)), format::VERSION);
        let cases: [(_, &[_], _); 8] = [
            (ours, &[], false),
            (ours, &[(new, ours)], false),
            (ours, &[(17, ours)], true),
            (ours, &[(new, ours), (15, ours)], true),
            (ours, &[(17, other), (17, None)], false),
            (None, &[(17, ours)], true),
            (None, &[(17, ours), (new, None)], true),
            (None, &[(17, ours), (new, ours)], false),
        ];
        for (own, peers, expected) in cases {
            let answer = |&(newest_format, cluster)| Answer {
                address: String::new(),
                newest_format,
                cluster,
            };
            let answers = Vec::from_iter(peers.iter().map(answer));
            assert_eq!(older_peer(own, &answers).is_some(), expected, "{own:?} {peers:?}");
        }
    }
}

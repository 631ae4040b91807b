//! How a node with an empty disk comes to be in a cluster.
//!
//! It applies to the cluster that its config names, through any seed. The seeds may all have been replaced
//! since they were written down, but a cluster keeps calling on a node that it is missing, so whoever calls
//! counts as a seed too. An emptied disk looks like a new one, so it [founds](super::found) a cluster only if an
//! operator has ordered that on this very disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use trefoil_auth::Tls;
use trefoil_catalog::{Applicant, Catalog, ClusterId, REPLICAS};
use trefoil_model::{ErrorKind, MemberId, NodeId, Result};

use super::admit::{Join, Wanted};
use super::found;
use super::identity::Identity;
use crate::catalog::client::Past;
use crate::disk::Disk;
use crate::net::call::{self, Call};
use crate::net::connection::{self, Affiliation, Handshake};
use crate::net::listener::PeerListener;
use crate::{Config, admitted};

const ASK_EVERY: Duration = Duration::from_millis(100);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

/// What this node tells the catalog about itself.
pub(crate) fn applicant(config: &Config, disk: u128) -> Applicant {
    let (addresses, zone) = (config.advertise.clone(), config.zone.clone());
    Applicant { node: config.id, disk, addresses, zone, expected_nodes: 1 }
}

/// The first node of a catalog also tells it how many nodes to expect.
pub(crate) fn as_founder_if_first(me: Applicant, config: &Config, catalog: &Catalog) -> Applicant {
    let expected_nodes = config.join.len().clamp(1, REPLICAS);
    if catalog.founder.is_none() { Applicant { expected_nodes, ..me } } else { me }
}

/// Joins a cluster, or founds the one that it has an `order` for, however long its seeds take to appear.
pub(crate) async fn enter(
    config: &Config,
    disk: &Disk,
    peer_listener: &PeerListener,
    applicant: &Applicant,
    order: Option<ClusterId>,
) -> Result<Identity> {
    if let Some((order, named)) = order.zip(config.cluster).filter(|(one, other)| one != other) {
        return Err(ErrorKind::InvalidParameter.error(format!(
            "`trefoil init` has made {} for cluster {order}, and the config names cluster {named}; \
             correct `cluster`, or delete the file `founding` there to have the node join that one",
            disk.root().display()
        )));
    }
    let wanted = config.cluster.map_or(Wanted::Any, Wanted::Named);
    let join = Join { applicant: applicant.clone(), past: Past::Nothing, wanted };
    let listed = admitted::with_join_list(config);
    let seeds = || [listed.clone(), peer_listener.callers()].concat();
    let (identity, catalog) = find_cluster(config, seeds, &join, order).await?;
    identity.save(disk, &catalog)
}

/// A seed's address, and its answer.
pub(crate) type Answer = (String, std::io::Result<Affiliation>);

/// Without an `order` to found one, it only ever joins.
pub(crate) async fn find_cluster(
    config: &Config,
    seeds: impl Fn() -> Vec<String>,
    join: &Join,
    order: Option<ClusterId>,
) -> Result<(Identity, Catalog)> {
    let (me, tls, named) = (&join.applicant, config.tls.as_ref(), config.cluster);
    let mut quiet_since = Instant::now();
    loop {
        let seeds = seeds().into_iter().filter(|it| *it != me.addresses.peer && !it.is_empty());
        let ask = async |seed: String| (seed.clone(), which_cluster(&seed, tls).await);
        let mut others: Vec<Answer> = join_all(seeds.map(ask)).await;
        // A seed may be this very node under another name, such as localhost.
        others.retain(|(_, answer)| !answer.as_ref().is_ok_and(|it| it.disk == me.disk));

        let mut obstacles = Vec::from_iter(order.and_then(|_| found::obstacle(me.disk, &others)));
        if let Some(id) = order.filter(|_| obstacles.is_empty()) {
            tracing::info!("founding a new cluster, {id}");
            let member = MemberId { node: me.node.unwrap_or(NodeId(1)), incarnation: 0 };
            let cluster = ClusterId(rand::random());
            return Ok((
                Identity { cluster, member, named, founded_as: order },
                Catalog::default(),
            ));
        }
        let clusters =
            Vec::from_iter(others.iter().filter_map(|(_, it)| it.as_ref().ok()?.cluster));
        if join.wanted == Wanted::Any && clusters.iter().any(|it| *it != clusters[0]) {
            obstacles.push("its seeds are in different clusters: name one with `cluster`".into());
            others.clear();
        }
        for (seed, answer) in others {
            let outcome = match answer.map(|answer| answer.cluster) {
                Ok(Some(cluster)) => apply(config, &seed, cluster, join).await,
                Ok(None) => Err(ErrorKind::Unavailable.error("it has no cluster yet")),
                Err(error) => Err(ErrorKind::Unavailable.error(error.to_string())),
            };
            match outcome {
                Err(error) if error.kind != ErrorKind::InvalidParameter => {
                    obstacles.push(format!("{seed}: {error}"));
                }
                joined_or_turned_down => return joined_or_turned_down,
            }
        }
        if quiet_since.elapsed() > COMPLAIN_EVERY {
            quiet_since = Instant::now();
            if clusters.is_empty() && found::has_cluster(&config.data_dir) == Ok(false) {
                obstacles.push(
                    "check that the volume is mounted, or, for a new cluster, stop one node and run `trefoil init` for it"
                        .into(),
                );
            }
            let obstacles = obstacles.join("; ");
            tracing::warn!(
                "waiting for a cluster with a majority to admit this node ({obstacles})"
            );
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// What a seed says about itself.
pub(crate) async fn which_cluster(
    seed: &str,
    tls: Option<&Arc<Tls>>,
) -> std::io::Result<Affiliation> {
    let ask = async {
        connection::hear(&mut connection::dial(seed, tls, Handshake::WhichCluster).await?).await
    };
    tokio::time::timeout(ASK_TIMEOUT, ask).await?
}

async fn apply(
    config: &Config,
    seed: &str,
    cluster: ClusterId,
    join: &Join,
) -> Result<(Identity, Catalog)> {
    let (first_id, catalog) = call_seed(seed, cluster, config.tls.as_ref(), join).await??;
    let entry = catalog.node_with_disk(join.applicant.disk);
    let member = entry.ok_or_else(|| ErrorKind::Unavailable.error("it did not list us"))?.member;
    tracing::info!("joined as node {} through {seed}", member.node);
    Ok((Identity { cluster, member, named: config.cluster, founded_as: Some(first_id) }, catalog))
}

/// Calls whichever node of `cluster` is at an address, as one can that is not running in it.
pub(crate) async fn call_seed<C: Call>(
    seed: &str,
    cluster: ClusterId,
    tls: Option<&Arc<Tls>>,
    call: &C,
) -> Result<C::Reply> {
    let handshake = Handshake::Open { cluster, traffic_class: C::TRAFFIC_CLASS, ends: None };
    let caller =
        connection::caller(&tokio::runtime::Handle::current(), seed, tls.cloned(), move || {
            handshake.clone()
        });
    Ok(call::send(&caller, call).await?)
}

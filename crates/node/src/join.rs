//! How a node with an empty disk comes to be in a cluster.
//!
//! It asks its seeds which cluster they are in, and applies to the first that has one. Only the
//! first seed may found a cluster, and only once every other seed has said that it has none: if the
//! founder later loses its disk, it finds the old cluster instead of starting a rival.
//!
//! The seeds may all have been replaced since they were written down, and the founder may have had
//! none. So it must also hear from the peers that it [knew](crate::acquaintances) before. And a cluster
//! keeps calling on a node that it is missing, so whoever calls counts as a seed too.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Applicant, Catalog, REPLICAS};
use trefoil_model::{ErrorKind, MemberId, NodeId, Result};

use crate::acquaintances::Acquaintances;
use crate::catalog::client::Join;
use crate::catalog::copy;
use crate::disk::Disk;
use crate::net::call::{self, Call};
use crate::net::door::Door;
use crate::net::lane::{self, ClusterId, Greeting};
use crate::{Config, renew};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A node with nobody to ask, and whose list of peers a reboot may have taken, gives a cluster that is
/// missing it time to ping it again, even after a ping that timed out.
const LISTEN_BEFORE_FOUNDING: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

/// Who a node is. It never changes while the node keeps its disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub member: MemberId,
}

impl Identity {
    pub fn load(disk: &Disk) -> Result<Option<Self>> {
        let identity = disk.load("identity")?;
        if identity.is_some() && !disk.log().is_dir() {
            let missing =
                format!("{} is missing, and with it this node's votes", disk.log().display());
            return Err(ErrorKind::Corrupt.error(missing));
        }
        Ok(identity)
    }

    /// Makes the disk this member's. The identity goes last, since it says that the rest is there.
    pub fn save(self, disk: &Disk, catalog: &Catalog) -> Result<Self> {
        std::fs::create_dir_all(disk.log())?;
        copy::save(disk, catalog)?;
        disk.save("identity", &self).map(|()| self)
    }
}

/// The data directory's random id. It is saved before it is used, so that a node which crashes while
/// joining is known the next time.
pub(crate) fn disk_id(disk: &Disk) -> Result<u128> {
    match disk.load("disk")? {
        Some(id) => Ok(id),
        None => set_disk_id(disk, rand::random()),
    }
}

pub(crate) fn has_disk_id(disk: &Disk) -> Result<bool> {
    Ok(disk.load::<u128>("disk")?.is_some())
}

pub(crate) fn set_disk_id(disk: &Disk, id: u128) -> Result<u128> {
    disk.save("disk", &id).map(|()| id)
}

/// What this node tells the catalog about itself.
pub(crate) fn applicant(config: &Config, disk: u128) -> Applicant {
    let expected_nodes = if may_found(config) { config.join.len().clamp(1, REPLICAS) } else { 1 };
    let (addresses, zone) = (config.advertise.clone(), config.zone.clone());
    Applicant { node: config.id, disk, addresses, zone, expected_nodes }
}

/// Joins or founds a cluster, however long its seeds take to appear, and saves the result.
pub(crate) async fn enter(
    config: &Config,
    disk: &Disk,
    door: &Door,
    applicant: &Applicant,
) -> Result<Identity> {
    let file = peers_file(config)?;
    let known = file.as_deref().map(Acquaintances::load).transpose()?.flatten();
    match file.filter(|_| known.is_some()) {
        Some(file) if may_found(config) => tracing::warn!(
            "the disk is empty, but this node had peers, and founds no cluster while one of them may \
             still have theirs; if that cluster is gone for good, remove {} and start again",
            file.display()
        ),
        None if has_no_seeds(config) && config.peers_file.is_none() => {
            tokio::time::sleep(LISTEN_BEFORE_FOUNDING).await
        }
        _ => {}
    }
    let seeds = || [config.join.clone(), door.callers()].concat();
    let (identity, catalog) = find_cluster(seeds, known, may_found(config), applicant).await?;
    identity.save(disk, &catalog)
}

/// Where the node notes its peers. Unless it is told where, only one that has no seeds does.
pub(crate) fn peers_file(config: &Config) -> Result<Option<PathBuf>> {
    match &config.peers_file {
        None if has_no_seeds(config) => renew::beside_mark(config, "peers"),
        given => Ok(given.clone()),
    }
}

fn has_no_seeds(config: &Config) -> bool {
    config.join.iter().all(|seed| *seed == config.advertise.peer)
}

fn may_found(config: &Config) -> bool {
    config.join.first().is_none_or(|first| *first == config.advertise.peer)
}

pub(crate) async fn find_cluster(
    seeds: impl Fn() -> Vec<String>,
    known: Option<Acquaintances>,
    may_found: bool,
    applicant: &Applicant,
) -> Result<(Identity, Catalog)> {
    let mut quiet_since = Instant::now();
    loop {
        // The address of an earlier peer may belong to a stranger by now, who is not to be joined.
        let mut seeds: Vec<_> = seeds().into_iter().map(|seed| (seed, None)).collect();
        for Acquaintances { cluster, addresses } in known.iter().cloned() {
            seeds.extend(addresses.into_iter().map(|address| (address, Some(cluster))));
        }
        seeds.retain(|(seed, _)| *seed != applicant.addresses.peer);
        let answers = join_all(seeds.iter().map(|(seed, only)| which_cluster(seed, *only))).await;
        if may_found && answers.iter().all(|answer| matches!(answer, Ok(None))) {
            tracing::info!("founding a new cluster");
            let member = MemberId { node: applicant.node.unwrap_or(NodeId(1)), incarnation: 0 };
            let identity = Identity { cluster: ClusterId(rand::random()), member };
            return Ok((identity, Catalog::default()));
        }

        let mut obstacles = Vec::new();
        for ((seed, _), answer) in seeds.iter().zip(answers) {
            let outcome = match answer {
                Ok(Some(cluster)) => apply(seed, cluster, applicant).await,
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
            let obstacles = obstacles.join("; ");
            tracing::warn!(
                "waiting for a cluster with a majority to admit this node ({obstacles})"
            );
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// The seed's cluster, if it has one, and if that is the `only` one of interest.
async fn which_cluster(seed: &str, only: Option<ClusterId>) -> std::io::Result<Option<ClusterId>> {
    let ask = async { lane::hear(&mut lane::dial(seed, Greeting::WhichCluster).await?).await };
    let cluster: Option<ClusterId> = tokio::time::timeout(ASK_TIMEOUT, ask).await??;
    Ok(cluster.filter(|&cluster| only.is_none_or(|only| only == cluster)))
}

async fn apply(
    seed: &str,
    cluster: ClusterId,
    applicant: &Applicant,
) -> Result<(Identity, Catalog)> {
    let greeting = Greeting::Open { cluster, lane: Join::LANE, from: None, to: None };
    let caller = lane::caller(&tokio::runtime::Handle::current(), seed, move || greeting.clone());
    let catalog = call::send(&caller, &Join(applicant.clone())).await??;
    let entry = catalog.node_with_disk(applicant.disk);
    let member = entry.ok_or_else(|| ErrorKind::Unavailable.error("it did not list us"))?.member;
    tracing::info!("joined as node {} through {seed}", member.node);
    Ok((Identity { cluster, member }, catalog))
}

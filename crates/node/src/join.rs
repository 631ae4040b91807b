//! How a node with an empty disk comes to be in a cluster.
//!
//! It asks its seeds which cluster they are in, and applies to the first that has one. Only the
//! first seed may found a cluster, and only once every other seed has said that it has none: if the
//! founder later loses its disk, it finds the old cluster instead of starting a rival.
//!
//! The seeds may all have been replaced since they were written down, and the founder may have had
//! none. So it must also hear from the peers that it [knew](crate::acquaintances) before. And a cluster
//! keeps calling on a node that it is missing, so whoever calls counts as a seed too.

use std::iter::zip;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_auth::Tls;
use trefoil_catalog::{Applicant, Catalog, Epoch, REPLICAS};
use trefoil_model::{ErrorKind, MemberId, NodeId, Result};

use crate::acquaintances::Acquaintances;
use crate::apart::{WhichEpoch, may_be_copies};
use crate::catalog::client::{Join, Past};
use crate::catalog::copy;
use crate::disk::Disk;
use crate::net::call::{self, Call};
use crate::net::door::Door;
use crate::net::lane::{self, Affiliation, ClusterId, Greeting};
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
        if identity.is_some() && !disk.has_log()? {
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
    let (addresses, zone) = (config.advertise.clone(), config.zone.clone());
    Applicant { node: config.id, disk, addresses, zone, expected_nodes: 1 }
}

/// The first node of a catalog also tells it how many nodes to expect.
pub(crate) fn as_founder_if_first(me: Applicant, config: &Config, catalog: &Catalog) -> Applicant {
    let expected_nodes = config.join.len().clamp(1, REPLICAS);
    if catalog.founder.is_none() { Applicant { expected_nodes, ..me } } else { me }
}

/// Joins or founds a cluster, however long its seeds take to appear, and saves the result.
pub(crate) async fn enter(
    config: &Config,
    disk: &Disk,
    door: &Door,
    applicant: &Applicant,
) -> Result<Identity> {
    // A join list says whom to ask, and the operator can see and change it.
    let has_list = config.join.len() > 1 && config.peers_file.is_none();
    let files = if has_list { Vec::new() } else { peers_files(config)? };
    let known = files.iter().find_map(|file| Acquaintances::load(file).transpose()).transpose()?;
    let listens = known.is_none() && config.join.len() <= 1 && config.peers_file.is_none();
    let not_before = Instant::now() + if listens { LISTEN_BEFORE_FOUNDING } else { Duration::ZERO };
    let first_seed = config.join.first().unwrap_or(&config.advertise.peer);
    let founding = Founding { first_seed, not_before, peers_files: &files, door };
    let seeds = || [config.join.clone(), door.callers()].concat();
    let (identity, catalog) =
        find_cluster(seeds, known, Some(founding), (applicant, Past::Nothing), config.tls.as_ref())
            .await?;
    identity.save(disk, &catalog)
}

/// Where the node notes its peers. Unless it is told where, that is beside its mark, which no disk takes
/// along, and beside its data directory if it may write there, which outlives a reboot.
pub(crate) fn peers_files(config: &Config) -> Result<Vec<PathBuf>> {
    if let Some(given) = &config.peers_file {
        return Ok(vec![given.clone()]);
    }
    let data: PathBuf = std::path::absolute(&config.data_dir)?.components().collect();
    let may_write = |dir: &Path| rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok();
    let has_place = data.file_name().is_some() && data.parent().is_some_and(may_write);
    let beside_data = has_place.then(|| data.with_added_extension("peers"));
    Ok(renew::beside_mark(config, "peers")?.into_iter().chain(beside_data).collect())
}

/// What decides whether a node may found a cluster, besides its seeds' answers.
pub(crate) struct Founding<'a> {
    first_seed: &'a str,
    not_before: Instant,
    peers_files: &'a [PathBuf],
    door: &'a Door,
}

/// A seed's address, and its answer.
type Answer = (String, std::io::Result<Affiliation>);

impl Founding<'_> {
    /// Says why this node does not found a cluster now, unless it does.
    ///
    /// Two nodes may each be first on their own lists. So a node says that it is about to found before
    /// it asks for the last time, and of two that say so, the one with the higher id takes it back.
    fn obstacle(&self, me: &Applicant, is_first: bool, others: &[Answer]) -> Option<String> {
        let answers = || others.iter().filter_map(|(_, answer)| answer.as_ref().ok());
        let rivals = || answers().filter(|other| other.is_founding);
        let intends = is_first && rivals().all(|rival| me.disk < rival.disk);
        let intended = self.door.is_founding.swap(intends, SeqCst);
        let (first, own) = (self.first_seed, &me.addresses.peer);
        if answers().any(|other| other.cluster.is_some()) {
            Some("a seed has a cluster".into())
        } else if !is_first {
            Some(format!(
                "only the first node on the join list founds a cluster, and {first} is not this \
                 node, which is at {own}; give every node the same list"
            ))
        } else if let Some((silent, _)) = others.iter().find(|(_, answer)| answer.is_err()) {
            let files = self.peers_files.iter().filter(|file| file.exists());
            let file = Vec::from_iter(files.map(|file| file.display().to_string())).join(" and ");
            let advice = (!file.is_empty()).then(|| {
                format!(
                    "; if this node's earlier cluster is gone for good, remove {file} and restart"
                )
            });
            let advice = advice.unwrap_or_default();
            Some(format!("it founds none until {silent} has said that it has no cluster{advice}"))
        } else if !intended || rivals().next().is_some() || Instant::now() < self.not_before {
            Some("another node may be founding one".into())
        } else {
            None
        }
    }
}

/// Without a `founding`, it only ever joins.
pub(crate) async fn find_cluster(
    seeds: impl Fn() -> Vec<String>,
    known: Option<Acquaintances>,
    founding: Option<Founding<'_>>,
    (applicant, past): (&Applicant, Past),
    tls: Option<&Arc<Tls>>,
) -> Result<(Identity, Catalog)> {
    let mut quiet_since = Instant::now();
    loop {
        // The address of an earlier peer may belong to a stranger by now, who is not to be joined.
        let mut seeds: Vec<_> = seeds().into_iter().map(|seed| (seed, None)).collect();
        for Acquaintances { cluster, addresses, .. } in known.iter().cloned() {
            seeds.extend(addresses.into_iter().map(|address| (address, Some(cluster))));
        }
        let own = &applicant.addresses.peer;
        seeds.retain(|(seed, _)| seed != own && !seed.is_empty());
        let ask =
            async |(seed, only): (String, _)| (seed.clone(), which_cluster(&seed, only, tls).await);
        // A seed may be this very node under another name, such as localhost.
        let (aliases, others): (Vec<Answer>, Vec<Answer>) = (join_all(seeds.into_iter().map(ask)))
            .await
            .into_iter()
            .partition(|(_, answer)| answer.as_ref().is_ok_and(|it| it.disk == applicant.disk));

        let mut obstacles = Vec::new();
        if let Some(founding) = &founding {
            let mut names = aliases.iter().map(|(alias, _)| alias).chain([own]);
            let is_first = names.any(|name| name == founding.first_seed);
            let Some(obstacle) = founding.obstacle(applicant, is_first, &others) else {
                tracing::info!("founding a new cluster");
                let node = applicant.node.unwrap_or(NodeId(1));
                let member = MemberId { node, incarnation: 0 };
                let identity = Identity { cluster: ClusterId(rand::random()), member };
                return Ok((identity, Catalog::default()));
            };
            obstacles.push(obstacle);
        }
        let epochs = join_all(others.iter().map(|answer| epoch_of(answer, tls))).await;
        let clusters = Vec::from_iter(others.iter().map(|(_, it)| it.as_ref().ok()?.cluster));
        // One that is starting, or waiting for a recovery, names its cluster but no epoch.
        let is_any_silent = others.iter().any(|(_, answer)| answer.is_err())
            || zip(&clusters, &epochs).any(|(cluster, epoch)| cluster.is_some() && epoch.is_none());
        let is_barred = |cluster, epoch: &Epoch| {
            let related = zip(&clusters, &epochs).filter(|(it, _)| **it == Some(cluster));
            may_be_copies(epoch, &Vec::from_iter(related.map(|it| it.1.clone())), is_any_silent)
        };
        for ((seed, answer), epoch) in others.into_iter().zip(&epochs) {
            let outcome = match answer.map(|answer| answer.cluster) {
                Ok(Some(cluster)) if epoch.as_ref().is_some_and(|it| is_barred(cluster, it)) => {
                    Err(ErrorKind::Unavailable.error(
                        "it was restored from copies, and other seeds are not part of that cluster",
                    ))
                }
                Ok(Some(cluster)) => apply(&seed, cluster, (applicant, past), tls).await,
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

/// What a seed says about itself. Its cluster is left out unless it is the `only` one of interest.
pub(crate) async fn which_cluster(
    seed: &str,
    only: Option<ClusterId>,
    tls: Option<&Arc<Tls>>,
) -> std::io::Result<Affiliation> {
    let ask = async { lane::hear(&mut lane::dial(seed, tls, Greeting::WhichCluster).await?).await };
    let answer: Affiliation = tokio::time::timeout(ASK_TIMEOUT, ask).await??;
    let cluster = answer.cluster.filter(|&cluster| only.is_none_or(|only| only == cluster));
    Ok(Affiliation { cluster, ..answer })
}

async fn epoch_of((seed, answer): &Answer, tls: Option<&Arc<Tls>>) -> Option<Epoch> {
    call_seed(seed, answer.as_ref().ok()?.cluster?, tls, &WhichEpoch).await.ok()?
}

async fn apply(
    seed: &str,
    cluster: ClusterId,
    (applicant, past): (&Applicant, Past),
    tls: Option<&Arc<Tls>>,
) -> Result<(Identity, Catalog)> {
    let catalog = call_seed(seed, cluster, tls, &Join(applicant.clone(), past)).await??;
    let entry = catalog.node_with_disk(applicant.disk);
    let member = entry.ok_or_else(|| ErrorKind::Unavailable.error("it did not list us"))?.member;
    tracing::info!("joined as node {} through {seed}", member.node);
    Ok((Identity { cluster, member }, catalog))
}

/// Calls whichever node of `cluster` is at an address, as one can that is not running in it.
pub(crate) async fn call_seed<C: Call>(
    seed: &str,
    cluster: ClusterId,
    tls: Option<&Arc<Tls>>,
    call: &C,
) -> Result<C::Reply> {
    let greeting = Greeting::Open { cluster, lane: C::LANE, ends: None };
    let caller = lane::caller(&tokio::runtime::Handle::current(), seed, tls.cloned(), move || {
        greeting.clone()
    });
    Ok(call::send(&caller, call).await?)
}

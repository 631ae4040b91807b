//! A file of the log, or of the catalog, that the disk keeps failing to read.
//!
//! No error shows that it will last, and the same one may strike every node at once. So the node goes on
//! trying, and [retires](crate::membership::rejoin) the disk only once its peers say that every group does well without it.
//! Even then nothing is deleted before it has been rebuilt.
//!
//! Nodes that are in this state must not vouch for one another. Each says that it is, long before it asks.
//! Nor may the nodes of another epoch, which know nothing of what the disk has saved in its own.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{ClusterId, why_needed};
use trefoil_log::Log;
use trefoil_model::{Error, ErrorKind, NodeId, Result, Severity};

use crate::catalog::client::CatalogClient;
use crate::catalog::copy::{CatalogCopy, HOSTED};
use crate::disk::{self, Disk};
use crate::membership::identity::{self, Identity};
use crate::membership::join::{call_seed, which_cluster};
use crate::membership::{rejoin, suspension};
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::notices::Notices;
use crate::report::Report;
use crate::runtime::threads::blocking;
use crate::{Config, admitted};

const PROBLEM: &str = "unreadable_log";
/// How long an error must last to be worth a rebuild. A purge of the log waits for longer than this.
const PATIENCE: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// What a node cannot start without, besides its log. Starting afresh replaces each.
const SMALL_FILES: [&str; 7] =
    ["identity", "catalog", HOSTED, "voter", "disk", "format", "retired"];

/// Asks any node whether its cluster can do without a disk of the cluster with this id. An error says why not.
#[derive(Serialize, Deserialize)]
struct MayGo(Name, ClusterId);

/// Either file that names a disk may be the one with the bad sector, or both.
#[derive(Serialize, Deserialize)]
enum Name {
    Identity(Identity),
    DiskId(u128),
    /// That of the member which a new disk would replace here. Should this one be another's, it is
    /// [kept](crate::membership::former).
    Place {
        address: String,
        node: Option<NodeId>,
    },
}

impl Call for MayGo {
    type Reply = Result<()>;
    const NAME: &'static str = "may-go";
}

pub(crate) fn serve(client: Arc<CatalogClient>, peers: Arc<Peers>, handlers: &mut Handlers) {
    handlers.serve(&Arc::new((client, peers)), |parts, MayGo(name, cluster)| async move {
        let (client, peers) = &*parts;
        // A stamp comes with the latest catalog.
        client.stamp().await?;
        let catalog = client.copy.get();
        if cluster != peers.cluster_id() {
            let (epoch, own) = (&catalog.epoch, peers.cluster_id());
            let other =
                format!("a peer is in {epoch} as cluster {own}, and this disk in {cluster}");
            return Err(ErrorKind::Unavailable.error(other));
        }
        let member = match name {
            Name::Identity(it) => Some(it.member).filter(|&member| catalog.is_current(member)),
            Name::DiskId(id) => catalog.node_with_disk(id).map(|entry| entry.member),
            Name::Place { address, node } => {
                let here = catalog.nodes.values().find(|entry| entry.addresses.peer == address);
                here.map(|entry| entry.member).filter(|it| node.is_none_or(|node| node == it.node))
            }
        };
        let stranger =
            || ErrorKind::Unavailable.error("a peer's cluster has no place for this disk");
        let member = member.ok_or_else(stranger)?;
        let ask = async |&node| Some((node, peers.call(node, &Report).await.ok()?));
        let others = catalog.nodes.keys().filter(|&&node| node != member.node);
        let reports = join_all(others.map(ask)).await;
        let readable = (reports.iter().flatten())
            .filter(|(_, report)| report.problems.iter().all(|problem| problem.kind != PROBLEM));
        let answers = readable.map(|(node, report)| (*node, &report.memberships)).collect();
        let why = why_needed(&client.copy.get(), &answers, member);
        why.map_or(Ok(()), |why| Err(ErrorKind::Unavailable.error(why)))
    });
}

/// Looks into the `error` with which a start has failed. If that is a bad sector and the node has peers, this
/// blocks until the sector can be read, which gives `Restart`, or until the disk may go, which gives `StaleDisk`.
pub(crate) fn look_into(config: &Config, disk: &Arc<Disk>, error: Error) -> Error {
    let verdict = || {
        let name = match (Identity::load(disk), disk.load("disk")) {
            (Ok(identity), _) => Name::Identity(identity?),
            (Err(_), Ok(Some(id))) => Name::DiskId(id),
            (Err(_), _) => Name::Place { address: config.advertise.peer.clone(), node: config.id },
        };
        // A disk that waits for a recovery has no running cluster that could do without it.
        if suspension::is_suspended(disk) != Ok(false) || seeds(config, disk).is_empty() {
            return None;
        }
        let mut files = Vec::from(SMALL_FILES.map(|name| disk.root().join(name)));
        files.extend(disk::entries_named(&disk.log(), "").into_iter().chain([disk.log()]));
        let file = files.into_iter().find(|file| read_error(file).is_some())?;
        // A disk of format 12 has no label.
        let unlabelled = || {
            let founded = Identity::load(disk).ok()??.first_id();
            Some(CatalogCopy::load(disk).ok()?.get().epoch.cluster_id(founded))
        };
        let question = MayGo(name, identity::cluster_of(disk.root()).or_else(unlabelled)?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let passed = runtime.block_on(wait_out(config, disk, &question, file));
        if let (Err(_), Name::Place { .. }) = (&passed, &question.0) {
            tracing::warn!(
                "the disk cannot say whose it is, and the cluster can do without the one that was \
                 here; the node will start afresh on it once it can read what it writes there"
            );
        }
        Some(passed.err().unwrap_or_else(|| ErrorKind::Restart.error("the disk reads again")))
    };
    (error.kind == ErrorKind::Io).then(verdict).flatten().unwrap_or(error)
}

/// Does the same for a running node, which reads most of its log's entries only when they are needed.
pub(crate) async fn keep_watching(
    config: Config,
    disk: Arc<Disk>,
    (identity, cluster): (Identity, ClusterId),
    log: Arc<Log>,
    notices: Arc<Notices>,
) -> Result<()> {
    let question = MayGo(Name::Identity(identity), cluster);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(file) = log.take_unreadable() else { continue };
        let message = format!(
            "node {} cannot read {}; if that lasts, it starts afresh once the cluster can do without its disk",
            identity.member.node,
            file.display()
        );
        notices.post(PROBLEM, Severity::Warning.problem(PROBLEM, message));
        wait_out(&config, &disk, &question, file).await?;
        notices.withdraw(PROBLEM);
    }
}

/// Returns when `file` can be read or is gone, and fails with `StaleDisk` if the disk may go before that.
async fn wait_out(
    config: &Config,
    disk: &Arc<Disk>,
    question: &MayGo,
    file: PathBuf,
) -> Result<()> {
    let (began, mut may_go, mut turn, mut said) = (Instant::now(), false, 0, None);
    loop {
        let (path, disk, config_copy) = (file.clone(), disk.clone(), config.clone());
        let look = move || read_error(&path).map(|error| (error, seeds(&config_copy, &disk)));
        let Some((error, seeds)) = blocking(look).await else { return Ok(()) };
        let failure = format!("cannot read {}: {error}", file.display());
        // Only after one more look, since the answer may have waited for an error on other nodes to pass.
        if may_go {
            return Err(ErrorKind::StaleDisk.error(failure));
        }
        let mut obstacle = ErrorKind::Unavailable.error("the error may pass");
        if began.elapsed() > PATIENCE && !seeds.is_empty() {
            let seed = &seeds[turn % seeds.len()];
            turn += 1;
            match ask(config, seed, question).await {
                Ok(()) => {
                    may_go = true;
                    continue;
                }
                Err(error) => obstacle = error.context("it may not go yet"),
            }
        }
        let is_news =
            |(last, at): &(Error, Instant)| *last != obstacle || at.elapsed() > COMPLAIN_EVERY;
        if said.as_ref().is_none_or(is_news) {
            tracing::warn!("{failure}; the node keeps its disk, and tries again ({obstacle})");
            said = Some((obstacle, Instant::now()));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn ask(config: &Config, seed: &str, question: &MayGo) -> Result<()> {
    let tls = config.tls.as_ref();
    let cluster = which_cluster(seed, tls).await?.cluster;
    let cluster = cluster.ok_or_else(|| ErrorKind::Unavailable.error("a peer has no cluster"))?;
    call_seed(seed, cluster, tls, question).await?
}

fn seeds(config: &Config, disk: &Disk) -> Vec<String> {
    let mut seeds = [rejoin::saved_peers(disk), admitted::with_join_list(config)].concat();
    seeds.retain(|seed| *seed != config.advertise.peer && !seed.is_empty());
    seeds
}

/// Reads a whole file or folder. Only an error of the medium counts, and not one of rights or descriptors.
fn read_error(path: &Path) -> Option<io::Error> {
    let read = || {
        let (mut file, mut buffer) = (File::open(path)?, vec![0; 1 << 20]);
        while file.read(&mut buffer)? > 0 {}
        Ok(())
    };
    let outcome = read().or_else(|error: io::Error| match error.kind() {
        io::ErrorKind::IsADirectory => fs::read_dir(path)?.try_for_each(|entry| entry.map(drop)),
        _ => Err(error),
    });
    let is_mediums = |errno| errno == Errno::IO || errno == Errno::BADMSG;
    outcome.err().filter(|error| Errno::from_io_error(error).is_some_and(is_mediums))
}

//! Taking, checking and restoring backups: the part of the node that was asked.
//!
//! That node only gives orders. The rows go straight between the store and the nodes that hold them
//! ([`replica::backup`](crate::replica::backup)), as the replicas' own files.
//!
//! - [take] has every partition held at one stamp, and then sent;
//! - [restore] has every partition of some unseen tables filled, and then makes them visible.

mod restore;
mod stalls;
mod take;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;
use trefoil_backup::{Action, JobProgress, Part, Report, Repository, Request, TableBackup};
use trefoil_model::{Client, Error, ErrorKind, NodeId, Result};

use self::stalls::Stalls;
use crate::cluster::ClusterHandle;
use crate::net::call::Call;
use crate::net::peers::Peers;
use crate::replica::backup::Place;

/// Partitions that are sent or fetched at once, for each node of the cluster.
const PARTS_PER_NODE: usize = 2;
/// Small requests to the store that are made at once.
const REQUESTS_AT_ONCE: usize = 32;
/// How long a partition is tried again while it cannot be dealt with: long enough for a node to restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// How far each of the requests that this node is working on has got.
#[derive(Default)]
pub(crate) struct Jobs(Mutex<HashMap<u64, JobProgress>>);

impl Jobs {
    pub fn progress(&self, job: u64) -> Option<JobProgress> {
        self.0.lock().get(&job).copied()
    }
}

/// One request that is being worked on.
struct Job<'a> {
    cluster: &'a ClusterHandle,
    repository: Repository,
    place: Place,
    /// The client's number for it.
    number: u64,
    /// Drawn at random.
    id: u64,
    stalls: Arc<Mutex<Stalls>>,
    /// Those of stalled nodes, which go on until the job ends.
    overdue: Mutex<JoinSet<()>>,
}

/// Carries out a request. Dropping the future calls it off.
pub(crate) async fn run(
    cluster: &ClusterHandle,
    request: Request,
    by: Arc<Client>,
) -> Result<Report> {
    let Request { location, action, job: number } = request;
    // No statement can make a node write in a folder that an operator has not prepared.
    let repository = match (&action, location.folder()) {
        (Action::Backup { .. }, None) => Repository::prepare(&location).await?,
        _ => Repository::open(&location).await?,
    };
    let is_in_data_dir =
        matches!(action, Action::Backup { .. }) && cluster.local.check_place(&location)?;
    let place = Place { location, id: repository.id.clone() };
    let (stalls, overdue) = Default::default();
    let job = Job { cluster, repository, place, number, id: rand::random(), stalls, overdue };
    match action {
        Action::Backup { full, keep } => {
            let mut report = job.take(full, keep).await?;
            let warning =
                "the place is inside the node's data directory, and would be lost with it";
            report.notes.extend(is_in_data_dir.then(|| warning.into()));
            Ok(report)
        }
        Action::Restore { backup, table } => job.restore(backup.as_deref(), table, by).await,
        Action::Verify { backup } => job.verify(backup.as_deref()).await,
    }
}

impl Job<'_> {
    fn note(&self, done: u64, total: u64) {
        let mut jobs = self.cluster.backups.0.lock();
        let progress = jobs.entry(self.number).or_default();
        (progress.done, progress.total) = (progress.done + done, progress.total + total);
    }

    fn parts_at_once(&self) -> usize {
        PARTS_PER_NODE * self.cluster.catalog.copy.get().nodes.len().max(1)
    }

    /// Makes a call whose errors say which node they are from.
    async fn call<T, C: Call<Reply = Result<T>>>(&self, node: NodeId, call: &C) -> Result<T> {
        call_node(&self.cluster.leaders.peers, node, call).await
    }

    async fn check_present(&self, tables: &[TableBackup]) -> Result<()> {
        let parts: Vec<&Part> = tables.iter().flat_map(TableBackup::parts).collect();
        let checks = Vec::from_iter(parts.into_iter().map(|it| self.repository.check_present(it)));
        stream::iter(checks).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.cluster.backups.0.lock().remove(&self.number);
    }
}

async fn call_node<T, C: Call<Reply = Result<T>>>(
    peers: &Arc<Peers>,
    node: NodeId,
    call: &C,
) -> Result<T> {
    let reply = peers.call(node, call).await;
    reply.unwrap_or_else(|it| Err(it.into())).map_err(|it| it.context(format!("node {node}")))
}

fn report(backup: String, snapshot: i64, tables: &[TableBackup]) -> Report {
    let parts = || tables.iter().flat_map(TableBackup::parts);
    let (rows, bytes) = (parts().map(|it| it.content.rows).sum(), parts().map(|it| it.bytes).sum());
    Report { backup, snapshot, tables: tables.len() as u64, rows, bytes, ..Report::default() }
}

fn may_pass(error: &Error) -> bool {
    use ErrorKind::{Io, OutcomeUnknown, Overloaded, Unavailable};
    matches!(error.kind, Unavailable | Overloaded | OutcomeUnknown | Io)
}

/// Decides whether something that has failed is tried again.
#[derive(Default)]
struct Retries {
    first_failure: Option<Instant>,
    /// An attempt that may have taken effect. That later ones are refused does not mean that none did.
    unknown: Option<Error>,
}

impl Retries {
    /// Pauses and succeeds if one of the errors may pass, and it is not too late.
    async fn after(&mut self, errors: Vec<Error>) -> Result<()> {
        use ErrorKind::{OutcomeUnknown, Unavailable};
        let first_failure = *self.first_failure.get_or_insert_with(Instant::now);
        let unknown = errors.iter().find(|it| it.kind == OutcomeUnknown);
        self.unknown = self.unknown.take().or(unknown.cloned());
        if errors.iter().any(may_pass) && first_failure.elapsed() < RETRY_TIMEOUT {
            tokio::time::sleep(RETRY_AFTER).await;
            return Ok(());
        }
        let gravest = self.unknown.take().into_iter().chain(errors).min_by_key(may_pass);
        Err(gravest.unwrap_or_else(|| Unavailable.error("no node could be asked")))
    }
}

/// Runs `work`, and meanwhile `renew` every so often.
async fn while_renewing<T, Renewal: Future<Output = ()>>(
    work: impl Future<Output = T>,
    period: Duration,
    renew: impl Fn() -> Renewal,
) -> T {
    let renewing = async {
        loop {
            tokio::time::sleep(period).await;
            renew().await;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = renewing => never,
    }
}

/// Tidies up after a job: at its end, or in a task of its own if the job is dropped.
struct Cleanup(Option<futures::future::BoxFuture<'static, ()>>);

impl Cleanup {
    fn new(work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(Some(Box::pin(work)))
    }

    async fn run(mut self) {
        if let Some(work) = self.0.take() {
            let _ = tokio::spawn(work).await;
        }
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        self.0.take().map(tokio::spawn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_step_that_may_have_been_taken_does_not_end_as_refused() {
        let mut retries = Retries::default();
        retries.after(vec![ErrorKind::OutcomeUnknown.error("no reply")]).await.unwrap();
        retries.first_failure = retries.first_failure.map(|it| it - RETRY_TIMEOUT);
        let outcome = retries.after(vec![ErrorKind::Unavailable.error("no majority")]).await;
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    }
}

//! The life of a worker process.
//!
//! Its main thread only moves messages, and runs nothing of a statement's. So whatever a statement
//! does, the worker notices at once when its node has gone, and exits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::MemoryPool;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use trefoil_catalog::Catalog;
use trefoil_cluster::STACK_BYTES;
use trefoil_model::{Error, ErrorKind, NodeId, Result};
use trefoil_scan::memory::QueryMemory;
use trefoil_scan::pools::{self, ScanPools};
use trefoil_scan::states::States;
use trefoil_wire::Service;

use super::messages::{Order, Report, SETUP_VARIABLE, Setup, decode, encode};
use super::planning;
use super::remote::{Remote, Uplink};
use crate::sockets;

/// How long a statement's tasks have to end after it has, if the worker is to be used again.
pub(super) const SETTLING: Duration = Duration::from_millis(100);
/// An error may quote a value or the query, and either may be enormous.
const MAX_ERROR_BYTES: usize = 4096;
/// One statement may spill to this fraction of the room that is left on the disk.
const SPILL_SHARE: u64 = 8;

pub(super) struct Worker {
    pub node: NodeId,
    pub uplink: Arc<Uplink>,
    pub states: Arc<States>,
    pub pools: Arc<ScanPools>,
    /// The outline of the catalog that came with the last snapshot.
    pub catalog: Mutex<Arc<Catalog>>,
    memory: Arc<QueryMemory>,
    /// One thread, on which statements are planned, and small ones are run.
    planning: Runtime,
    spill_dir: PathBuf,
}

/// Makes this process a worker of the node that started it, and exits when that node lets it go.
/// Returns only if no node started it, or it cannot begin.
pub fn run_worker() -> Error {
    let Err(error) = serve();
    error
}

fn serve() -> Result<std::convert::Infallible> {
    let setup = std::env::var(SETUP_VARIABLE).ok().and_then(|it| serde_json::from_str(&it).ok());
    let setup: Setup =
        setup.ok_or_else(|| ErrorKind::Unsupported.error("only a node can start a worker"))?;
    confine(&setup);
    let [orders, panel_calls, analyst_calls] = sockets::receive(0)?;
    let messages = Builder::new_current_thread().enable_all().build()?;
    let callers = [panel_calls, analyst_calls].map(|it| sockets::caller(messages.handle(), it));
    // A connection that was not taken up would not answer the node's probes.
    callers.iter().for_each(|caller| caller.tell(&[]));
    let uplink = Arc::new(Uplink(callers));
    let memory = Arc::new(QueryMemory::borrowed(setup.memory_bytes, uplink.clone()));
    // On a full disk there is no folder, and only a query that must spill fails.
    let _ = std::fs::create_dir_all(&setup.spill_dir);
    let planning = Builder::new_multi_thread()
        .enable_all()
        .worker_threads(1)
        .thread_name("statement")
        .on_thread_start(|| trefoil_resources::Priority::Bulk.take())
        .thread_stack_size(STACK_BYTES)
        .build()?;
    let worker = Arc::new(Worker {
        node: setup.node,
        uplink,
        states: Arc::new(States::new(
            memory.clone(),
            DiskManagerBuilder::default(),
            setup.threads,
            trefoil_plan::configure,
        )?),
        pools: Arc::new(ScanPools::new(setup.threads)),
        catalog: Mutex::default(),
        memory,
        planning,
        spill_dir: setup.spill_dir,
    });
    messages.block_on(async {
        trefoil_wire::serve(sockets::pipe(orders)?, worker.clone()).await;
        std::process::exit(0)
    })
}

/// Has the kernel back up the node's watchdog. Each of these is a second line of defence, so the
/// worker goes on if one is refused.
fn confine(setup: &Setup) {
    let limit = |resource, bytes: u64| {
        let bytes = Some(getrlimit(resource).current.map_or(bytes, |old| old.min(bytes)));
        let _ = setrlimit(resource, Rlimit { current: bytes, maximum: bytes });
    };
    // This counts what is mapped, which includes stacks and the allocator's reserve.
    let unused = (4 << 30) + (4 * setup.threads * STACK_BYTES) as u64;
    limit(Resource::Data, 2 * setup.memory_limit + unused);
    limit(Resource::Core, 0);
    #[cfg(target_os = "linux")]
    let _ = trefoil_resources::exit_above(
        setup.memory_limit + super::watchdog::OWN_BYTES,
        super::process::OVER_THE_LIMIT,
    );
    // If the whole machine runs short, the kernel is to kill a worker and not a node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let _ = std::fs::write("/proc/self/comm", "trefoil-worker");
}

impl Service for Worker {
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes> {
        let worker = self.clone();
        let reports = pools::produce_whole(self.planning.handle(), |reports| async move {
            let (number, order) = decode(&request)?;
            worker.limit_spilling();
            carry_out(Remote { worker, number }, order, reports).await
        });
        let reports = stream::unfold(Some(reports), move |reports| {
            let worker = self.clone();
            async move {
                let mut reports = reports?;
                let outcome = match reports.next().await {
                    Some(Ok(report)) => {
                        return Some((stream::iter([report]).boxed(), Some(reports)));
                    }
                    Some(Err(error)) => Err(shortened(error)),
                    None => Ok(()),
                };
                let idle = worker.settle().map(stream::iter).flatten_stream();
                Some((stream::iter([Report::End(outcome)]).chain(idle).boxed(), None))
            }
        });
        reports.flatten().map(|report| encode(&report)).boxed()
    }
}

async fn carry_out(
    node: Remote,
    order: Order,
    reports: mpsc::Sender<Result<Report>>,
) -> Result<()> {
    match order {
        Order::Parse(texts) => texts.iter().try_for_each(|it| planning::parse(it).map(drop)),
        Order::Query(query, settings, task) => {
            planning::answer(
                Arc::new(node),
                trefoil_sql::Query::new(&query),
                *settings,
                task,
                &reports,
            )
            .await
        }
        Order::Stages(id) => {
            node.join(id)?.until_closed().await;
            Ok(())
        }
    }
}

fn shortened(mut error: Error) -> Error {
    for text in [&mut error.message].into_iter().chain(&mut error.hint) {
        if text.len() > MAX_ERROR_BYTES {
            text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
            text.push_str("...");
        }
    }
    error
}

impl Worker {
    /// Waits a moment for everything that a statement began to end. An operator that is in the middle
    /// of a long step does not notice that it is no longer wanted, and the node then kills the worker.
    async fn settle(self: Arc<Self>) -> Option<Report> {
        let began = Instant::now();
        loop {
            let tasks = self.planning.metrics().num_alive_tasks() + self.pools.tasks();
            if tasks == 0 && self.memory.reserved() == 0 {
                self.memory.end_loan();
                return Some(Report::Idle);
            }
            match began.elapsed() {
                // The statement's own task is counted until just after it has ended.
                waited if waited < SETTLING / 1000 => std::thread::yield_now(),
                waited if waited < SETTLING => tokio::time::sleep(Duration::from_millis(1)).await,
                _ => return None,
            }
        }
    }

    /// A sort without end must not fill the disk that the node's log is on.
    fn limit_spilling(&self) {
        let room = rustix::fs::statvfs(&self.spill_dir).map_or(0, |it| it.f_bavail * it.f_frsize);
        let _ = self.states.runtime.disk_manager.set_max_temp_directory_size(room / SPILL_SHARE);
    }
}

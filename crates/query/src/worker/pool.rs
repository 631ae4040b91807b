//! Lends a node's workers to statements, one each.
//!
//! A worker is started when a statement finds none idle, is used again if its statement leaves
//! nothing behind, and is let go after a while without work. An idle node therefore has none.
//!
//! There are places for only so many statements. A new one takes a *short* place, and if it is still
//! running a moment later it moves to a *long* one. So however many run for hours, a quick statement
//! does not wait for them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use trefoil_cluster::{EngineOptions, Phase, WorkerUsage};
use trefoil_model::{Error, ErrorKind, NodeId, Result};
use trefoil_resources::Share;
use trefoil_scan::memory::QueryMemory;
use trefoil_scan::route::Dispatcher;
use trefoil_wire::Replies;

use super::entry::SETTLING;
use super::messages::{Order, Report, Setup, decode, encode};
use super::process::{Process, WorkerCommand};
use super::service::NodeService;
use super::watchdog::{Watched, WorkerProcesses, memory_limit};
use crate::sockets::Connections;
use crate::statement::Statement;

const SHORT_PLACES_PER_THREAD: usize = 4;
/// There is a long place for each so many bytes of the workers' share, within these bounds.
const LONG_PLACE_BYTES: u64 = 4 << 20;
const LONG_PLACES: (u64, u64) = (8, 64);
/// How long a statement keeps a short place, if there is a long one for it.
const SHORT_STAY: Duration = Duration::from_millis(100);
/// How much longer it may stay if there is none, before it is refused.
const OVERSTAY: Duration = Duration::from_secs(3);
/// How many statements may wait for a short place, and for how long.
const MAX_WAITING: usize = 1024;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A statement whose client has read nothing for this long gives up its place, if another needs it.
const STALLED: Duration = Duration::from_secs(5);
const IDLE_LIFE: Duration = Duration::from_secs(20);
/// A worker that still holds more after its statement is not used again.
const MAX_IDLE_BYTES: u64 = 96 << 20;

pub(crate) struct Pool {
    node: NodeId,
    options: EngineOptions,
    command: WorkerCommand,
    processes: WorkerProcesses,
    memory: Arc<QueryMemory>,
    dispatcher: Arc<Dispatcher>,
    /// For each class, where its calls are answered.
    runtimes: [Handle; 2],
    waiting: Semaphore,
    short: Arc<Semaphore>,
    long: Arc<Semaphore>,
    /// Told when a statement finds no long place.
    crowded: Notify,
    /// Each since when, and with how many bytes. The last one is the one that was used last.
    idle: Mutex<Vec<(Process, Instant, u64)>>,
    /// Numbers both workers and orders.
    last_number: AtomicU64,
}

/// A worker that is carrying out an order. Dropping this before the order's end kills the worker.
pub(crate) struct Job {
    pool: Arc<Pool>,
    /// Until the end.
    work: Option<(Process, Replies)>,
    _place: AbortOnDropHandle<()>,
}

fn overloaded(why: &str) -> Error {
    ErrorKind::Overloaded.error(format!("this node is running too many queries{why}"))
}

impl Pool {
    /// A pool for the current runtime, whose analysts run on another.
    pub fn new(
        node: NodeId,
        options: &EngineOptions,
        command: WorkerCommand,
        memory: Arc<QueryMemory>,
        dispatcher: Arc<Dispatcher>,
        analysts: &Handle,
    ) -> Result<Arc<Self>> {
        let processes = WorkerProcesses::default();
        processes.supervise(memory_limit(options.memory_bytes))?;
        let long = (Share::Workers.bytes() / LONG_PLACE_BYTES).clamp(LONG_PLACES.0, LONG_PLACES.1);
        let pool = Arc::new(Self {
            node,
            options: options.clone(),
            command,
            processes,
            memory,
            dispatcher,
            runtimes: [Handle::current(), analysts.clone()],
            waiting: Semaphore::new(MAX_WAITING),
            short: Semaphore::new(SHORT_PLACES_PER_THREAD * options.threads.max(2)).into(),
            long: Semaphore::new(long as usize).into(),
            crowded: Notify::new(),
            idle: Mutex::default(),
            last_number: AtomicU64::default(),
        });
        tokio::spawn(keep_dismissing(Arc::downgrade(&pool)));
        Ok(pool)
    }

    pub fn usage(&self) -> WorkerUsage {
        self.processes.usage()
    }

    /// Waits for a place, or refuses.
    pub async fn place(&self) -> Result<OwnedSemaphorePermit> {
        let _waiting = self.waiting.try_acquire().map_err(|_| overloaded(""))?;
        let place = timeout(MAX_WAIT, self.short.clone().acquire_owned()).await;
        place.ok().and_then(Result::ok).ok_or_else(|| overloaded(""))
    }

    /// How many statements are waiting for a place.
    pub fn waiting(&self) -> usize {
        MAX_WAITING - self.waiting.available_permits()
    }

    /// Has a worker carry out an order, about a statement if it may ask about one.
    pub async fn start(
        self: &Arc<Self>,
        place: OwnedSemaphorePermit,
        order: Order,
        statement: Option<Arc<Statement>>,
    ) -> Result<Job> {
        // The wait ends before the order is sent, since the worker may at once move on to another phase.
        let process = match &statement {
            Some(statement) => statement.wait(Phase::Worker, self.worker()).await?,
            None => self.worker().await?,
        };
        Ok(self.begin(place, process, order, statement))
    }

    /// Has a worker run the stages of another node's query, which come over the connections.
    pub async fn start_stages(
        self: &Arc<Self>,
        id: trefoil_scan::route::CancellationId,
    ) -> Result<(Job, Connections)> {
        let (place, process) = (self.place().await?, self.worker().await?);
        let connections = process.service.connect(id)?;
        Ok((self.begin(place, process, Order::Stages(id), None), connections))
    }

    fn begin(
        self: &Arc<Self>,
        place: OwnedSemaphorePermit,
        process: Process,
        order: Order,
        statement: Option<Arc<Statement>>,
    ) -> Job {
        let number = self.last_number.fetch_add(1, Relaxed);
        process.watched.set_busy(true);
        process.service.begin_statement(number, statement);
        let replies = process.orders.call(&[], encode(&(number, order)));
        let place = self.runtimes[0].spawn(self.clone().hold(place, process.watched.clone()));
        let _place = AbortOnDropHandle::new(place);
        Job { pool: self.clone(), work: Some((process, replies)), _place }
    }

    /// Holds a statement's place until this is dropped.
    async fn hold(self: Arc<Self>, short: OwnedSemaphorePermit, worker: Arc<Watched>) {
        sleep(SHORT_STAY).await;
        if self.long.available_permits() == 0 {
            self.crowded.notify_one();
        }
        match timeout(OVERSTAY, self.long.acquire()).await {
            Ok(_long) => {
                drop(short);
                std::future::pending().await
            }
            Err(_) => worker.kill(Some(overloaded(" that take long"))),
        }
    }

    async fn worker(self: &Arc<Self>) -> Result<Process> {
        let mut idle = std::iter::from_fn(|| self.idle.lock().pop());
        if let Some((process, ..)) = idle.find(|(process, ..)| process.watched.is_sound()) {
            return Ok(process);
        }
        let pool = self.clone();
        // A process inherits the priority of the thread that starts it, so no analyst's thread may.
        let started = self.runtimes[0]
            .spawn(async move { tokio::task::spawn_blocking(move || pool.start_process()).await? });
        started.await.unwrap_or_else(|stopped| Err(stopped.into())).map_err(|error| {
            ErrorKind::Overloaded.error(format!("cannot start a process for the query: {error}"))
        })
    }

    fn start_process(&self) -> std::io::Result<Process> {
        let EngineOptions { memory_bytes, threads, .. } = &self.options;
        let folder = format!("worker-{}", self.last_number.fetch_add(1, Relaxed));
        let spill_dir = self.options.spill_dir.join(folder);
        let setup = Setup {
            node: self.node,
            memory_bytes: *memory_bytes,
            memory_limit: memory_limit(*memory_bytes),
            threads: *threads,
            spill_dir,
        };
        Process::start(&self.command, setup, &self.processes, &self.runtimes, |control, watched| {
            NodeService::new(self.dispatcher.clone(), self.memory.clone(), control, watched)
        })
    }

    /// Takes a worker back, once it has said that its statement has left nothing running.
    async fn take_back(self: Arc<Self>, process: Process, mut replies: Replies) {
        let last = timeout(2 * SETTLING, replies.next()).await;
        let is_idle = matches!(last, Ok(Some(Ok(it))) if matches!(decode(&it), Ok(Report::Idle)));
        let bytes = process.watched.private_bytes();
        if is_idle && process.watched.is_sound() && bytes < MAX_IDLE_BYTES {
            process.service.end_statement();
            process.watched.set_busy(false);
            let mut idle = self.idle.lock();
            // Idle workers must leave most of the share to those that are working.
            let has_room = idle.iter().map(|it| it.2).sum::<u64>() < Share::Workers.bytes() / 2;
            if has_room && idle.len() < SHORT_PLACES_PER_THREAD * self.options.threads.max(2) {
                idle.push((process, Instant::now(), bytes));
            }
        }
    }
}

async fn keep_dismissing(pool: Weak<Pool>) {
    loop {
        sleep(IDLE_LIFE / 4).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.idle.lock().retain(|(_, since, _)| since.elapsed() < IDLE_LIFE);
    }
}

impl Job {
    /// The worker's next report, or `None` once the order has been carried out.
    pub async fn next(&mut self) -> Result<Option<Report>> {
        let Some((_, replies)) = &mut self.work else { return Ok(None) };
        let outcome = match replies.next().await {
            Some(Ok(reply)) => match decode(&reply)? {
                Report::End(outcome) => Some(outcome),
                report => return Ok(Some(report)),
            },
            _ => None,
        };
        self._place.abort();
        let (process, replies) = self.work.take().expect("it was there above");
        let Some(outcome) = outcome else { return Err(process.cause_of_death().await) };
        // As a rule the worker is idle already, and is then there for the client's next statement.
        let mut taking_back = Box::pin(self.pool.clone().take_back(process, replies));
        if taking_back.as_mut().now_or_never().is_none() {
            self.pool.runtimes[0].spawn(taking_back);
        }
        outcome.map(|()| None)
    }

    /// Waits for the end of an order that has nothing else to report.
    pub async fn finish(mut self) -> Result<()> {
        while self.next().await?.is_some() {}
        Ok(())
    }

    /// Ends if the client has stopped reading for a while, and the statement's place is needed.
    pub async fn evicted(&self) -> Error {
        sleep(STALLED).await;
        self.pool.crowded.notified().await;
        overloaded(", and this one's answer was not being read")
    }
}

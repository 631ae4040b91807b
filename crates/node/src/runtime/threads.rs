//! A node's sets of threads.
//!
//! Heartbeats, stamps and fences must never wait for a scan or a sort, or a heavy query would cause
//! an election. So each kind of work has a runtime to itself. (The log's driver has its own threads.)

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinHandle};
use trefoil_cluster::STACK_BYTES;
use trefoil_resources::Priority;

use super::executor::Executor;

/// Bounds the threads that open, save and read for the replicas, of which there may be thousands.
const JOBS_PER_CORE: usize = 4;
/// How long a thread for blocking jobs waits for another. A node of one core may be one of a thousand on a host,
/// which often has only 32,768 ids for threads.
const IDLE_LIFE: Duration = Duration::from_secs(10);
const IDLE_LIFE_ON_ONE_CORE: Duration = Duration::from_millis(600);
/// Each piece of long work hands the queries' tasks to the thread that has waited longest, which then keeps a megabyte or
/// two for them. With a longer life, all the threads that one burst has started would take turns for ever.
const IDLE_LIFE_OF_QUERIES: Duration = Duration::from_millis(100);

pub(crate) struct Threads {
    /// Peers, stamps and fences: many small tasks that never compute for long. One thread is
    /// plenty, and a second would be woken in vain for most of them.
    pub control: Handle,
    /// Clients and queries.
    pub queries: Handle,
    /// Rows that come by Flight SQL, which must not queue behind panels. One thread here too:
    /// whatever is large is done beside it.
    pub intake: Handle,
    /// Applying the logs.
    pub applying: Executor,
    /// Flushes. The allocator keeps memory for each thread, so few should ever need that much.
    pub flushing: Handle,
    /// Merges and audits, at a low priority.
    pub background: Handle,
    /// Sending files to backups and fetching them, at the same priority.
    pub backups: Handle,
    /// Sorting copies, at the lowest.
    pub idle: Handle,
    runtimes: Vec<Runtime>,
}

impl Threads {
    pub fn start(cores: usize) -> io::Result<Self> {
        let idle_life = if cores == 1 { IDLE_LIFE_ON_ONE_CORE } else { IDLE_LIFE };
        let runtime = |name: &str, workers: usize| {
            let mut builder = Builder::new_multi_thread();
            builder
                .enable_all()
                .thread_name(name)
                .worker_threads(workers)
                .thread_keep_alive(idle_life);
            builder
        };
        let control = runtime("control", 1).max_blocking_threads(JOBS_PER_CORE * cores).build()?;
        let queries = runtime("query", cores)
            .thread_keep_alive(IDLE_LIFE_OF_QUERIES)
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(|| Priority::Queries.take())
            .build()?;
        let intake = runtime("intake", 1).thread_stack_size(STACK_BYTES).build()?;
        // These run only blocking jobs, and so have no thread while they have no job.
        let flushing = Builder::new_current_thread()
            .thread_name("flush")
            .thread_keep_alive(idle_life)
            .on_thread_start(|| Priority::Queries.take())
            .build()?;
        let background = Builder::new_current_thread()
            .thread_name("background")
            .thread_keep_alive(idle_life)
            .on_thread_start(|| Priority::Background.take())
            .build()?;
        let idle = Builder::new_current_thread()
            .thread_name("sort")
            .thread_keep_alive(idle_life)
            .on_thread_start(|| Priority::Lowest.take())
            .build()?;
        let backups =
            runtime("backup", 1).on_thread_start(|| Priority::Background.take()).build()?;
        Ok(Self {
            backups: backups.handle().clone(),
            control: control.handle().clone(),
            queries: queries.handle().clone(),
            intake: intake.handle().clone(),
            // More than a small machine has cores, as some may be waiting for the disk.
            applying: Executor::start("apply", (2 * cores).min(16), control.handle())?,
            flushing: flushing.handle().clone(),
            background: background.handle().clone(),
            idle: idle.handle().clone(),
            runtimes: vec![control, queries, intake, flushing, background, backups, idle],
        })
    }

    /// Has one runtime stand in for them all.
    #[cfg(all(test, target_os = "linux"))]
    pub fn only(runtime: &Handle) -> Self {
        let [control, queries, intake, flushing, background] = [(); 5].map(|()| runtime.clone());
        let (applying, runtimes) = Default::default();
        let (backups, idle) = (runtime.clone(), runtime.clone());
        Self { control, queries, intake, applying, flushing, background, backups, idle, runtimes }
    }
}

impl Drop for Threads {
    /// Nothing needs to be finished: a node survives being killed at any moment.
    fn drop(&mut self) {
        self.applying.dismiss();
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Runs blocking jobs of one kind, a few at a time. That bounds their memory as well.
#[derive(Clone)]
pub(crate) struct Pool {
    runtime: Handle,
    slots: std::sync::Arc<Semaphore>,
    /// How many jobs it runs at once.
    pub width: usize,
}

impl Pool {
    pub fn new(runtime: &Handle, slots: usize) -> Self {
        Self { runtime: runtime.clone(), slots: Semaphore::new(slots).into(), width: slots }
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_in_turn((), job).await
    }

    /// The same for a job that has its `turn` among others, which it passes on as soon as it has a slot.
    pub async fn run_in_turn<T: Send + 'static>(
        &self,
        turn: impl Sized,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let slot = self.slots.clone().acquire_owned().await.expect("it is never closed");
        drop(turn);
        finish(set_aside(&self.runtime, move || (job(), slot).0)).await
    }
}

/// Runs a job that computes or waits for the disk, off the async threads of the current runtime.
pub(crate) async fn blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    finish(set_aside(&Handle::current(), job)).await
}

/// The one way by which work leaves the async threads, so that the simulation can do it instead.
fn set_aside<T: Send + 'static>(
    runtime: &Handle,
    job: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    #[cfg(all(test, target_os = "linux"))]
    if let Some(machine) = crate::simulation::here() {
        return runtime.spawn(machine.work(job));
    }
    runtime.spawn_blocking(job)
}

/// Waits for a task, and shares its fate.
pub(crate) async fn finish<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

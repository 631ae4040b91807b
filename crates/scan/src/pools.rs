//! Threads for large work, and tasks that end when whoever waits for them goes away.
//!
//! Analysts' queries have threads of a low priority, so that the operating system gives them
//! only the time that panels leave, even those of another node on the same host. Work has the
//! [`class`] of the thread that it is on, and takes it along to other nodes by using that class's
//! connections, which are served by that class's threads.
//!
//! Cancelling a query is dropping its answer. That reaches every thread and node only because no
//! task here outlives its handle.

use std::cell::Cell;
use std::sync::OnceLock;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;
use trefoil_model::{ErrorKind, Result};
use trefoil_resources::Priority;
use trefoil_router::{Class, Tier};
use trefoil_sql::failure::contain;

use crate::meter::Meter;

/// How far a producer may run ahead of its consumer.
const ITEMS_AHEAD: usize = 2;

thread_local! {
    static TIER: Cell<Option<Tier>> = const { Cell::new(None) };
}

/// The class of the work on this thread.
pub fn class() -> Class {
    if TIER.get() == Some(Tier::Lowest) { Class::Analyst } else { Class::Panel }
}

/// Threads of the caller's priority that only wait for the disk.
///
/// A runtime's own blocking threads will not do. It hands its tasks to each in turn, whenever one goes
/// [off the reactor](trefoil_sql::off_the_reactor), so that none ends and each comes to keep a scan's scratch space.
pub(crate) fn fetchers() -> &'static Runtime {
    static ALL: [OnceLock<Runtime>; 4] = [const { OnceLock::new() }; 4];
    let tier = TIER.get();
    ALL[tier.map_or(0, |it| 1 + it as usize)].get_or_init(|| {
        let mut builder = Builder::new_current_thread();
        let priority = tier.map_or(Priority::Queries, priority_of);
        builder.thread_name("fetch").on_thread_start(move || priority.take());
        builder.build().expect("it starts no thread yet")
    })
}

/// A runtime for each tier of large work, so that the operating system, and not a queue of tasks,
/// shares the cores between that and everything else.
pub struct ScanPools {
    threads: usize,
    /// Each is started when it is first wanted. Most workers never want one.
    runtimes: [OnceLock<Runtime>; 3],
}

impl ScanPools {
    /// Pools with so many threads for each tier.
    pub fn new(threads: usize) -> Self {
        Self { threads, runtimes: Default::default() }
    }

    /// The runtime of a tier's threads.
    pub fn handle(&self, tier: impl Into<Tier>) -> &Handle {
        let tier = tier.into();
        let start = || {
            let mut builder = Builder::new_multi_thread();
            builder
                .enable_all()
                .worker_threads(self.threads)
                .thread_stack_size(trefoil_cluster::STACK_BYTES);
            builder.thread_name(["bulk", "dear", "analyst"][tier as usize]);
            builder.on_thread_start(move || serve(tier)).build().expect("threads can be started")
        };
        self.runtimes[tier as usize].get_or_init(start).handle()
    }

    /// How many tasks have begun on these threads, and not ended.
    pub fn tasks(&self) -> usize {
        let started = self.runtimes.iter().filter_map(OnceLock::get);
        started.map(|runtime| runtime.metrics().num_alive_tasks()).sum()
    }

    /// Runs `work` on a bulk thread of the caller's class, until it ends or the future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.run_on(class(), work).await
    }

    /// Runs a part of a query of this class: a panel's here, and an analyst's on analysts' threads.
    pub async fn run_as<T: Send + 'static>(
        &self,
        class: Class,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if class == Class::Panel { work.await } else { self.run_on(class, work).await }
    }

    async fn run_on<T: Send + 'static>(
        &self,
        class: Class,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (meter, work) = (Meter::current(), Box::pin(contain(work)));
        let task = self.handle(class).spawn(async move {
            if let Some(meter) = meter { meter.measure(work).await } else { work.await }
        });
        AbortOnDropHandle::new(task).await.unwrap_or_else(stopping)
    }
}

fn serve(tier: Tier) {
    TIER.set(Some(tier));
    priority_of(tier).take();
}

fn priority_of(tier: Tier) -> Priority {
    [Priority::Bulk, Priority::Dear, Priority::Lowest][tier as usize]
}

impl Drop for ScanPools {
    fn drop(&mut self) {
        // Dropping a runtime waits for its threads, which a task may not do. Not to wait at all would
        // detach them just as they end.
        for runtime in self.runtimes.iter_mut().filter_map(OnceLock::take) {
            let runtime = std::mem::ManuallyDrop::new(runtime);
            let stop = move || drop(std::mem::ManuallyDrop::into_inner(runtime));
            // If there is no thread for this, the runtime is left to idle.
            let _ = spawn_detached(std::thread::Builder::new(), stop);
        }
    }
}

/// Starts a thread that nobody will join, and keeps it from ending until it has been detached.
///
/// glibc's `pthread_detach` reads from a thread's stack after it has let the thread free that, and a
/// large stack is unmapped at once.
pub fn spawn_detached(
    thread: std::thread::Builder,
    work: impl FnOnce() + Send + 'static,
) -> std::io::Result<()> {
    let (_until_detached, detached) = std::sync::mpsc::channel::<()>();
    drop(thread.spawn(move || {
        let _ = detached.recv();
        work()
    })?);
    Ok(())
}

/// The items that a new task sends. Dropping the stream stops the task.
pub(crate) fn produce<T, Work>(
    runtime: &Handle,
    producer: impl FnOnce(mpsc::Sender<T>) -> Work,
) -> BoxStream<'static, T>
where
    T: Send + 'static,
    Work: Future<Output = ()> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(ITEMS_AHEAD);
    let task = AbortOnDropHandle::new(runtime.spawn(producer(sender)));
    futures::stream::poll_fn(move |context| {
        let _owned_by_the_stream = &task;
        receiver.poll_recv(context)
    })
    .boxed()
}

/// The same, for a producer that can fail. Its error is the last item, and so is one that says that
/// it was stopped: an answer that was cut short must not pass for a whole one.
pub fn produce_whole<T, Work>(
    runtime: &Handle,
    producer: impl FnOnce(mpsc::Sender<Result<T>>) -> Work,
) -> BoxStream<'static, Result<T>>
where
    T: Send + 'static,
    Work: Future<Output = Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(ITEMS_AHEAD);
    let task = AbortOnDropHandle::new(runtime.spawn(contain(producer(sender))));
    let end =
        task.map(|ended| futures::stream::iter(ended.unwrap_or_else(stopping).err().map(Err)));
    futures::stream::poll_fn(move |context| receiver.poll_recv(context))
        .chain(end.flatten_stream())
        .boxed()
}

fn stopping<T>(_: JoinError) -> Result<T> {
    Err(ErrorKind::Unavailable.error("the node is stopping"))
}

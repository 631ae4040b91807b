//! Where a query's work runs, and tasks that end when whoever waits for them goes away.
//!
//! All scans, and whatever else a panel has to compute, run in the node's one scheduler. What analysts' queries do
//! above the replicas cannot be taken in turns, and so has threads of a low priority, to which the operating system
//! gives only the time that panels leave. Work has the [`class`] of the thread that it is on, and takes it along to
//! other nodes by using that class's connections, which are served by that class's threads.
//!
//! Cancelling a query is dropping its answer. That reaches every thread and node only because no
//! task here outlives its handle.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use trefoil_model::{ErrorKind, Result};
use trefoil_resources::Priority;
use trefoil_router::{Account, Class};
use trefoil_sql::failure::contain;

use crate::scheduler::Scheduler;

/// How far a producer may run ahead of its consumer.
const ITEMS_AHEAD: usize = 2;

/// The price of work that has none, and may hold its thread for long.
const UNKNOWN_PRICE: Duration = Duration::from_millis(8);

thread_local! {
    static CLASS: Cell<Class> = const { Cell::new(Class::Panel) };
}

/// The class of the work on this thread.
pub fn class() -> Class {
    CLASS.get()
}

pub(crate) fn set_class(class: Class) {
    CLASS.set(class);
}

/// Threads of the caller's class that only wait for the disk.
///
/// A runtime's own blocking threads will not do. It hands its tasks to each in turn, whenever one goes
/// [off the reactor](trefoil_sql::off_the_reactor), so that none ends and each comes to keep a scan's scratch space.
pub(crate) fn fetchers() -> &'static Runtime {
    static ALL: [OnceLock<Runtime>; 2] = [const { OnceLock::new() }; 2];
    ALL[class() as usize].get_or_init(|| {
        let mut builder = Builder::new_current_thread();
        let priority = [Priority::Scans, Priority::Analysts][class() as usize];
        builder.thread_name("fetch").on_thread_start(move || priority.take());
        builder.build().expect("it starts no thread yet")
    })
}

/// The scheduler, and the analysts' threads. Threads are started when they are first wanted, as in most workers they never are.
pub struct ScanPools {
    threads: usize,
    pub(crate) scheduler: Arc<Scheduler>,
    analysts: OnceLock<Runtime>,
}

impl ScanPools {
    /// Pools for so many cores.
    pub fn new(threads: usize) -> Self {
        Self { threads, scheduler: Scheduler::new(threads), analysts: OnceLock::new() }
    }

    /// The runtime of the analysts' threads.
    pub fn analysts(&self) -> &Handle {
        let start = || {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all().worker_threads(self.threads).thread_name("analyst");
            builder.thread_stack_size(trefoil_cluster::STACK_BYTES).on_thread_start(|| {
                set_class(Class::Analyst);
                Priority::Analysts.take();
            });
            builder.build().expect("threads can be started")
        };
        self.analysts.get_or_init(start).handle()
    }

    /// How many tasks have begun on these threads, and not ended.
    pub fn tasks(&self) -> usize {
        self.scheduler.tasks() + self.analysts.get().map_or(0, |it| it.metrics().num_alive_tasks())
    }

    /// Runs `work` of the caller's class off the threads that serve sockets, until it ends or the future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.run_priced(UNKNOWN_PRICE, work).await
    }

    /// The same, for work that is known to take about so long. Cheaper work goes first.
    pub async fn run_priced<T: Send + 'static>(
        &self,
        price: Duration,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.spawn(class(), price, work).await
    }

    /// Runs a part of a query of this class: a panel's here, and an analyst's on analysts' threads.
    pub async fn run_as<T: Send + 'static>(
        &self,
        class: Class,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if class == Class::Panel {
            work.await
        } else {
            self.spawn(class, UNKNOWN_PRICE, work).await
        }
    }

    /// As [`produce_whole`], for a producer of this class that computes.
    pub fn produce_whole<T, Work>(
        &self,
        class: Class,
        producer: impl FnOnce(mpsc::Sender<Result<T>>) -> Work,
    ) -> BoxStream<'static, Result<T>>
    where
        T: Send + 'static,
        Work: Future<Output = Result<()>> + Send + 'static,
    {
        whole(|sender| self.spawn(class, UNKNOWN_PRICE, producer(sender)))
    }

    fn spawn<T: Send + 'static>(
        &self,
        class: Class,
        price: Duration,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        if class == Class::Analyst {
            return spawn_on(self.analysts(), Box::pin(work)).boxed();
        }
        let request = self.scheduler.request(Account { class, ..Account::default() }, price);
        request.spawn(work).inspect(move |_| drop(request)).boxed()
    }
}

impl Drop for ScanPools {
    fn drop(&mut self) {
        self.scheduler.stop();
        // Dropping a runtime waits for its threads, which a task may not do. Not to wait at all would
        // detach them just as they end.
        if let Some(runtime) = self.analysts.take() {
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

/// The items that a task sends, and then what it ends with. Dropping the stream stops the task.
pub(crate) fn produce<T, Task>(start: impl FnOnce(mpsc::Sender<T>) -> Task) -> BoxStream<'static, T>
where
    T: Send + 'static,
    Task: Future<Output = Option<T>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(ITEMS_AHEAD);
    let end = start(sender).map(futures::stream::iter).flatten_stream();
    futures::stream::poll_fn(move |context| receiver.poll_recv(context)).chain(end).boxed()
}

/// The items that a new task sends. Dropping the stream stops the task. Its error is the last item, and so is one
/// that says that it was stopped: an answer that was cut short must not pass for a whole one.
pub fn produce_whole<T, Work>(
    runtime: &Handle,
    producer: impl FnOnce(mpsc::Sender<Result<T>>) -> Work,
) -> BoxStream<'static, Result<T>>
where
    T: Send + 'static,
    Work: Future<Output = Result<()>> + Send + 'static,
{
    whole(|sender| spawn_on(runtime, producer(sender)))
}

fn whole<T, Task>(
    start: impl FnOnce(mpsc::Sender<Result<T>>) -> Task,
) -> BoxStream<'static, Result<T>>
where
    T: Send + 'static,
    Task: Future<Output = Result<()>> + Send + 'static,
{
    produce(|sender| start(sender).map(|outcome| outcome.err().map(Err)))
}

fn spawn_on<T: Send + 'static, Work: Future<Output = Result<T>> + Send + 'static>(
    runtime: &Handle,
    work: Work,
) -> impl Future<Output = Result<T>> + use<T, Work> {
    AbortOnDropHandle::new(runtime.spawn(contain(work))).map(|it| it.unwrap_or_else(|_| stopping()))
}

pub(crate) fn stopping<T>() -> Result<T> {
    Err(ErrorKind::Unavailable.error("the node is stopping"))
}

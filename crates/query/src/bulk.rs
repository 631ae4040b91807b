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
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;
use trefoil_model::{ErrorKind, Result};
use trefoil_router::Class;

use crate::failure::contain;
use crate::meter::Meter;

/// How far a producer may run ahead of its consumer.
const ITEMS_AHEAD: usize = 2;
/// A large scan gives way a little to writes and small panels, and an analyst to all of them and to merges.
/// At 13, a thread gets a twentieth of a core that another wants: little, but its work does end.
const NICENESS: [i32; 2] = [2, 13];
/// Enough that a short job seldom finds all the places taken by long ones.
const PLACES_PER_THREAD: usize = 2;

thread_local! {
    static CLASS: Cell<Class> = const { Cell::new(Class::Panel) };
}

/// The class of the work on this thread.
pub(crate) fn class() -> Class {
    CLASS.get()
}

/// A runtime for each class's large work, so that the operating system, and not a queue of tasks,
/// shares the cores between that and everything else.
pub(crate) struct Bulk {
    panels: Handle,
    analysts: Handle,
    /// For each class, those of the jobs that [run in order](Self::run_in_order).
    places: [Arc<Semaphore>; 2],
    runtimes: Vec<Runtime>,
}

impl Bulk {
    pub fn new(threads: usize) -> Result<Self> {
        let runtime = |name| {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all().thread_name(name).worker_threads(threads);
            builder.thread_stack_size(crate::STACK_BYTES);
            builder
        };
        let panels = runtime("bulk").on_thread_start(|| serve(Class::Panel)).build()?;
        let analysts = runtime("analyst").on_thread_start(|| serve(Class::Analyst)).build()?;
        Ok(Self {
            panels: panels.handle().clone(),
            analysts: analysts.handle().clone(),
            places: [(); 2].map(|()| Semaphore::new(PLACES_PER_THREAD * threads).into()),
            runtimes: vec![panels, analysts],
        })
    }

    pub fn handle(&self, class: Class) -> &Handle {
        match class {
            Class::Panel => &self.panels,
            Class::Analyst => &self.analysts,
        }
    }

    /// Runs `work` on a bulk thread of the caller's class, until it ends or the future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.run_on(class(), work).await
    }

    /// The same, for a job that waits for no later one. Only a few of those take turns, and the rest
    /// queue: if hundreds shared the threads, all would end late and none would fill a cache early.
    pub async fn run_in_order<T: Send + 'static>(
        &self,
        job: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let places = self.places[class() as usize].clone();
        self.run(async move {
            let _place = places.acquire().await;
            job.await
        })
        .await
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
        let stopping = |_| Err(ErrorKind::Unavailable.error("the node is stopping"));
        let (meter, work) = (Meter::current(), Box::pin(contain(work)));
        let task = self.handle(class).spawn(async move {
            if let Some(meter) = meter { meter.measure(work).await } else { work.await }
        });
        AbortOnDropHandle::new(task).await.unwrap_or_else(stopping)
    }
}

fn serve(class: Class) {
    CLASS.set(class);
    // Only Linux has a priority for each thread; elsewhere this would lower the whole process.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(NICENESS[class as usize]);
    }
}

impl Drop for Bulk {
    fn drop(&mut self) {
        // Dropping a runtime waits for its threads, which a task may not do.
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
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

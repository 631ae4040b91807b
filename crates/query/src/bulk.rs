//! Threads for large work, and tasks that end when whoever waits for them goes away.
//!
//! Cancelling a query is dropping its answer. That reaches every thread and node only because no
//! task here outlives its handle.

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use trefoil_model::{ErrorKind, Result};

use crate::failure::contain;

/// How far a producer may run ahead of its consumer.
const ITEMS_AHEAD: usize = 2;

/// A runtime of its own, so that the operating system, and not a queue of tasks, shares the cores
/// between large queries and everything else.
pub(crate) struct Bulk {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Bulk {
    pub fn new(threads: usize) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("bulk")
            .thread_stack_size(crate::STACK_BYTES)
            .enable_all()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Runs `work` on a bulk thread, until it ends or the future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let stopping = |_| Err(ErrorKind::Unavailable.error("the node is stopping"));
        AbortOnDropHandle::new(self.handle.spawn(contain(work))).await.unwrap_or_else(stopping)
    }
}

impl Drop for Bulk {
    fn drop(&mut self) {
        // Dropping a runtime waits for its threads, which a task may not do.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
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

//! Stops a query from outside its connection.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};

/// Holds a query's rows on behalf of its client. So a cancel can drop them, and free all that the query
/// has, even if the client has stopped reading.
#[derive(Default)]
pub(super) struct Canceller {
    is_cancelled: AtomicBool,
    client: AtomicWaker,
    rows: Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>,
}

/// The client's hold on the rows, which must go with it though the query's record is kept.
struct Held(Arc<Canceller>);

impl Drop for Held {
    fn drop(&mut self) {
        let rows = self.0.rows.lock().take();
        drop(rows);
    }
}

impl Canceller {
    pub fn cancel(self: Arc<Self>) {
        self.is_cancelled.store(true, SeqCst);
        self.client.wake();
        // The lock is held while a batch is computed.
        tokio::task::spawn_blocking(move || drop(self.rows.lock().take()));
    }

    /// Does some work, unless it is cancelled first.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.check(context)?;
            work.as_mut().poll(context)
        })
        .await
    }

    pub async fn run(
        self: Arc<Self>,
        start: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        let Answer { schema, batches } = self.guard(start).await?;
        *self.rows.lock() = Some(batches);
        let (mut has_failed, held) = (false, Held(self));
        let batches = stream::poll_fn(move |context| {
            // Checked under the lock, so that rows which have been dropped never pass for rows that ended.
            let Held(canceller) = &held;
            let mut rows = canceller.rows.lock();
            let next = match (canceller.check(context), &mut *rows) {
                (Ok(()), Some(rows)) => rows.poll_next_unpin(context),
                _ => Poll::Ready(None),
            };
            // A cancel that came just before the end has succeeded, so nothing may be done with the rows.
            match (canceller.check_now(), next) {
                (Err(error), _) if !std::mem::replace(&mut has_failed, true) => {
                    Poll::Ready(Some(Err(error)))
                }
                (Err(_), _) => Poll::Ready(None),
                (Ok(()), next) => next,
            }
        });
        Ok(Answer { schema, batches: batches.boxed() })
    }

    fn check(&self, context: &Context<'_>) -> Result<()> {
        self.client.register(context.waker());
        self.check_now()
    }

    /// A waker would keep its task's memory for as long as the query is listed.
    pub fn forget_client(&self) {
        self.client.take();
    }

    pub fn check_now(&self) -> Result<()> {
        if self.is_cancelled.load(SeqCst) {
            return Err(
                ErrorKind::Cancelled.error("canceling statement due to administrator command")
            );
        }
        Ok(())
    }
}

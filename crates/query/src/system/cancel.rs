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
use trefoil_model::{ErrorKind, Result};

use crate::Answer;

/// Holds a query's rows on behalf of its client. So a cancel can drop them, and free all that the query
/// has, even if the client has stopped reading.
#[derive(Default)]
pub(super) struct Canceller {
    is_cancelled: AtomicBool,
    client: AtomicWaker,
    rows: Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>,
}

impl Canceller {
    pub fn cancel(self: Arc<Self>) {
        self.is_cancelled.store(true, SeqCst);
        self.client.wake();
        // The lock is held while a batch is computed.
        tokio::task::spawn_blocking(move || drop(self.rows.lock().take()));
    }

    pub async fn run(
        self: Arc<Self>,
        start: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        let mut start = pin!(start);
        let Answer { schema, batches } = poll_fn(|context| {
            self.check(context)?;
            start.as_mut().poll(context)
        })
        .await?;
        *self.rows.lock() = Some(batches);
        let mut has_failed = false;
        let batches = stream::poll_fn(move |context| {
            // Checked under the lock, so that rows which have been dropped never pass for rows that ended.
            let mut rows = self.rows.lock();
            match (self.check(context), &mut *rows) {
                (Ok(()), Some(rows)) => rows.poll_next_unpin(context),
                (Err(error), _) if !std::mem::replace(&mut has_failed, true) => {
                    Poll::Ready(Some(Err(error)))
                }
                _ => Poll::Ready(None),
            }
        });
        Ok(Answer { schema, batches: batches.boxed() })
    }

    fn check(&self, context: &Context<'_>) -> Result<()> {
        self.client.register(context.waker());
        if self.is_cancelled.load(SeqCst) {
            return Err(
                ErrorKind::Cancelled.error("canceling statement due to administrator command")
            );
        }
        Ok(())
    }
}

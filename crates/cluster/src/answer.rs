//! A query's rows, and how they are stopped from outside.

use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use trefoil_model::{Error, Result};

/// The rows of a running query. Dropping them cancels it, on every node.
pub struct Answer {
    /// The columns.
    pub schema: SchemaRef,
    /// The rows.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl Answer {
    /// The same rows, unless `stop` comes before their end. Its error is then the last item.
    pub fn until(self, stop: impl Future<Output = Error> + Send + 'static) -> Self {
        let mut running = Some((self.batches, Box::pin(stop)));
        let batches = stream::poll_fn(move |context| {
            let Some((batches, stop)) = &mut running else { return Poll::Ready(None) };
            let Poll::Ready(error) = stop.as_mut().poll(context) else {
                return batches.poll_next_unpin(context);
            };
            running = None;
            Poll::Ready(Some(Err(error)))
        });
        Self { schema: self.schema, batches: batches.boxed() }
    }

    /// The same, but `stop` ends the query at once, even if nobody is reading its rows.
    pub fn until_even_if_unread(self, stop: impl Future<Output = Error> + Send + 'static) -> Self {
        let rows = Arc::new(parking_lot::Mutex::new(Some(self.batches)));
        let doomed = Arc::downgrade(&rows);
        let watcher = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
            let error = stop.await;
            // The lock is held while a batch is computed.
            tokio::task::spawn_blocking(move || doomed.upgrade().map(|it| drop(it.lock().take())));
            error
        }));
        // Rows that have been dropped must not pass for rows that ended. The error is on its way.
        let batches = stream::poll_fn(move |context| {
            rows.lock().as_mut().map_or(Poll::Pending, |rows| rows.poll_next_unpin(context))
        });
        let lost = |_| trefoil_model::ErrorKind::Cancelled.error("the node is stopping");
        let stopped = async move { watcher.await.unwrap_or_else(lost) };
        Self { schema: self.schema, batches: batches.boxed() }.until(stopped)
    }
}

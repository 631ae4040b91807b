//! Holds a query to its role's limit on time while no statement waits for it, as in a cursor or a suspended portal.

use std::time::Duration;

use futures::TryStreamExt;
use tokio::runtime::Handle;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind};
use trefoil_scan::pools;

/// What a statement is told that has used up its time.
pub fn timed_out() -> Error {
    ErrorKind::Cancelled.error("canceling statement due to statement timeout")
}

/// The same answer, whose query is stopped once it has worked for `limit` without giving a batch.
///
/// A task reads ahead, so that this holds whether or not the client fetches. Time that the query waits for its client does not count.
pub(crate) fn within(limit: Duration, Answer { schema, mut batches }: Answer) -> Answer {
    let batches = pools::produce_whole(&Handle::current(), |output| async move {
        loop {
            let next = tokio::time::timeout(limit, batches.try_next()).await;
            let Some(batch) = next.map_err(|_| timed_out())?? else { return Ok(()) };
            // If nobody reads it any more, this task has been stopped.
            let _ = output.send(Ok(batch)).await;
        }
    });
    Answer { schema, batches }
}

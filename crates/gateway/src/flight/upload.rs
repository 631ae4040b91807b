//! Saving the rows of one upload.
//!
//! A write begins with a fresh snapshot, only to find its table, and for a small one that is a good part
//! of its cost. So an upload that arrives whole is first tried on the node's last snapshot, if that is
//! recent. Leaders refuse rows for a table that has been dropped, so an old snapshot can only get them
//! refused. They are then tried again on a fresh one, and the client hears only of that attempt.

use std::pin::pin;
use std::time::Duration;

use arrow_flight::FlightData;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tonic::Status;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_query::{Session, Snapshot};

use super::CALL_WINDOW;
use super::ipc::{Decoded, Decoder};
use crate::unless_silent;

/// A client that sends slowly should hear of a mistake before it has finished.
const GATHER_FOR: Duration = Duration::from_millis(5);

type Message = Result<FlightData, Status>;

/// Returns the number of rows. `messages` may be polled again after they have ended.
pub(super) async fn save(
    session: &Session,
    table: &str,
    mut messages: impl Stream<Item = Message> + Unpin,
) -> Result<usize> {
    let mut head = Vec::new();
    let is_whole = tokio::time::timeout(GATHER_FOR, gather(&mut messages, &mut head)).await;
    if let (Ok(true), Some(recent)) = (is_whole, session.recent_snapshot()) {
        match save_at(Some(recent), session, table, stream::iter(head.clone())).await {
            // No leader has been asked whether the table is still there.
            Ok(0) => {}
            Err(error) if may_be_due_to_age(error.kind) => {}
            outcome => return outcome,
        }
    }
    save_at(None, session, table, stream::iter(head).chain(messages)).await
}

/// Reads no more than a call may send unread in any case, and says whether that was all.
async fn gather(
    mut messages: impl Stream<Item = Message> + Unpin,
    head: &mut Vec<Message>,
) -> bool {
    let mut bytes = 0;
    while let Some(message) = messages.next().await {
        bytes += head.push_mut(message).as_ref().map_or(CALL_WINDOW as usize, |data| {
            size_of::<Message>() + prost::Message::encoded_len(data)
        });
        if bytes >= CALL_WINDOW as usize {
            return false;
        }
    }
    true
}

/// Whether nothing was saved, for a reason that another table of the same name might not give.
fn may_be_due_to_age(kind: ErrorKind) -> bool {
    use ErrorKind::{DiskFull, OutcomeUnknown, Overloaded, Unavailable};
    !matches!(kind, OutcomeUnknown | Unavailable | Overloaded | DiskFull)
}

async fn save_at(
    mut snapshot: Option<Snapshot>,
    session: &Session,
    table: &str,
    messages: impl Stream<Item = Message>,
) -> Result<usize> {
    let (mut messages, mut decoder, mut ingest) = (pin!(messages), Decoder::default(), None);
    while let Some(data) = unless_silent(messages.try_next()).await?.map_err(broken)? {
        match (decoder.decode(data)?, &mut ingest) {
            (Decoded::Schema(schema), _) => {
                ingest = Some(session.ingest(table, &schema, snapshot.take()).await?)
            }
            (Decoded::Batch(batch, bytes), Some(ingest)) => ingest.append(&batch, bytes).await?,
            _ => {}
        }
    }
    match ingest {
        Some(ingest) => ingest.finish().await,
        None => Ok(0),
    }
}

/// The error that ended an upload. Those of the [meter](super::meter) come back to us by way of tonic.
pub(super) fn broken(status: Status) -> Error {
    let ours = std::error::Error::source(&status).and_then(|source| source.downcast_ref::<Error>());
    let theirs =
        || ErrorKind::Protocol.error(format!("the upload broke off: {}", status.message()));
    ours.cloned().unwrap_or_else(theirs)
}

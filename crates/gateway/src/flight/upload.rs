//! Saving the rows of one upload.

use std::pin::pin;

use arrow_flight::FlightData;
use futures::{Stream, TryStreamExt};
use tonic::Status;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_query::Session;
use trefoil_query::session::Ingest;

use super::ipc::{Decoded, Decoder};
use crate::unless_silent;

/// Returns the number of rows.
pub(super) async fn save(
    session: &Session,
    table: &str,
    messages: impl Stream<Item = Result<FlightData, Status>>,
) -> Result<usize> {
    let (mut messages, mut decoder, mut ingest) = (pin!(messages), Decoder::default(), None);
    loop {
        let next = unless_silent(messages.try_next());
        let next = match ingest.as_ref().map(Ingest::memory) {
            Some(memory) => memory.unless_stalled(crate::LOAD_STALL, next).await?,
            None => next.await,
        };
        let Some(data) = next?.map_err(broken)? else { break };
        if let Some(ingest) = &mut ingest {
            Ingest::make_room(ingest, decoder.bytes_with(&data)).await?;
        }
        match (decoder.decode(data)?, &mut ingest) {
            (Decoded::Schema(schema), _) => ingest = Some(session.ingest(table, &schema).await?),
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

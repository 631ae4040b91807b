//! Saving the rows of one upload.

use std::pin::pin;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use futures::{Stream, TryStreamExt};
use trefoil_model::{ErrorKind, Result};
use trefoil_session::{Ingest, Session};
use trefoil_sql::statement::TableName;

use super::ipc::{Decoded, Decoder};
use super::meter::Arrival;
use crate::standalone::{commit, unambiguous};
use crate::unless_silent;

/// Returns the number of rows.
pub(super) async fn save(
    session: &mut Session,
    table: &TableName,
    messages: impl Stream<Item = Result<Arrival>>,
) -> Result<usize> {
    let (mut messages, mut decoder, mut ingest) = (pin!(messages), Decoder::default(), None);
    loop {
        let next = unless_silent(messages.try_next());
        let next = match ingest.as_ref().map(Ingest::memory) {
            Some(memory) => memory.unless_stalled(crate::LOAD_STALL, next).await?,
            None => next.await,
        };
        let Some(arrival) = next?? else { break };
        if let Some(ingest) = &mut ingest {
            Ingest::make_room(ingest, decoder.bytes_with_arrival(&arrival)).await?;
        }
        let Arrival::Whole(data) = arrival else { continue };
        match (decoder.decode(data)?, &mut ingest) {
            (Decoded::Schema(schema), _) => ingest = Some(session.ingest(table, &schema).await?),
            (Decoded::Batch(batch, bytes), Some(ingest)) => {
                ingest.append(&as_meant(batch)?, bytes).await?
            }
            _ => {}
        }
    }
    let Some(ingest) = ingest else { return Ok(0) };
    let rows = ingest.finish().await?;
    commit(session).await.map(|()| rows)
}

fn as_meant(batch: RecordBatch) -> Result<RecordBatch> {
    if batch.columns().iter().all(|it| unambiguous(it.data_type()) == *it.data_type()) {
        return Ok(batch);
    }
    let columns = batch.columns().iter();
    let columns = columns.map(|it| Ok(("", cast(it, &unambiguous(it.data_type()))?, true)));
    columns
        .collect::<Result<Vec<_>, _>>()
        .and_then(RecordBatch::try_from_iter_with_nullable)
        .map_err(|error| ErrorKind::BadData.error(error.to_string()))
}

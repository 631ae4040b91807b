//! Saving the rows of one upload.

use std::pin::pin;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use futures::{Stream, TryStreamExt};
use trefoil_model::{ErrorKind, Result};
use trefoil_session::Session;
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
    let (mut messages, mut decoder) = (pin!(messages), Decoder::default());
    let mut upload = loop {
        let Some(arrival) = unless_silent(messages.try_next()).await?? else { return Ok(0) };
        if let Arrival::Whole(data) = arrival
            && let Decoded::Schema(schema) = decoder.decode(data)?
        {
            break session.upload(table, schema).await?;
        }
    };
    loop {
        let next = unless_silent(messages.try_next());
        let next = upload.memory().unless_stalled(crate::LOAD_STALL, next).await?;
        let Some(arrival) = next?? else { break };
        upload.make_room(decoder.bytes_with_arrival(&arrival)).await?;
        if let Arrival::Whole(data) = arrival
            && let Decoded::Batch(batch, bytes) = decoder.decode(data)?
        {
            upload.append(as_meant(batch)?, bytes).await?;
        }
    }
    let rows = upload.finish().await?;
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

//! Reads rows as binary `COPY` has them, in which equal values have equal bytes.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt};

use crate::client::{Client, explain};
use crate::file_format::COPY_HEADER;

/// For a connection that reads rows to compare them.
pub const FRESH_AND_PATIENT: &str = "SET statement_timeout = 0; SET trefoil.max_staleness = 0";

/// A query's rows in binary `COPY`, some at a time.
pub async fn rows_of(
    client: &Client,
    query: &str,
) -> Result<impl Stream<Item = Result<Vec<Bytes>>> + use<>> {
    let statement = format!("COPY ({query}) TO STDOUT (FORMAT binary)");
    let messages = client.driver().copy_out(&statement).await.map_err(explain)?;
    let mut header = COPY_HEADER.len();
    Ok(messages
        .map_err(explain)
        .and_then(move |message| std::future::ready(split(message, std::mem::take(&mut header)))))
}

/// Those of a row that [`split`] has found, each with its length.
pub fn fields(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = &row[2..];
    std::iter::from_fn(move || {
        let length = usize::try_from(i32::from_be_bytes(*rest.first_chunk()?)).unwrap_or(0);
        rest.split_off(..4 + length)
    })
}

/// No message ends within a row.
pub fn split(mut message: Bytes, header: usize) -> Result<Vec<Bytes>> {
    ensure!(message.len() >= header, "the answer has no header");
    message.advance(header);
    let mut rows = Vec::new();
    while !message.is_empty() {
        let mut rest = &message[..];
        let Ok(fields) = usize::try_from(rest.try_get_i16()?) else { break };
        for _ in 0..fields {
            let length = usize::try_from(rest.try_get_i32()?).unwrap_or(0);
            rest = rest.get(length..).context("a row is cut short")?;
        }
        rows.push(message.split_to(message.len() - rest.len()));
    }
    Ok(rows)
}

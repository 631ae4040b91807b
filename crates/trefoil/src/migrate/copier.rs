//! Copies one slice of a table, and reads it back.
//!
//! Releases compute their own digests differently, so both sides are compared here, by their rows in
//! binary `COPY`. That also tells what an earlier run has done, so no state is kept anywhere.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use chrono::{Datelike, TimeDelta};
use futures::{Stream, TryStreamExt};
use trefoil_auth::Login;
use xxhash_rust::xxh3::xxh3_128;

use super::slices::{Slice, Time};
use crate::client::{Client, explain, quoted_list, quoted_name};
use crate::definition::Definition;
use crate::display::count;
use crate::file_format::COPY_HEADER;
use crate::loader::{BATCH_BYTES, BadRow, Loader};

/// A row that is to pass its retention within this time may do so on its way.
const ABOUT_TO_EXPIRE: Duration = Duration::from_secs(60);
/// Each costs the sending of its batch.
const MAX_REFUSED_ROWS: usize = 100;

/// What became of some rows.
#[derive(Default, serde::Serialize)]
pub struct Outcome {
    pub copied: u64,
    pub already_there: u64,
    pub past_retention: u64,
    /// Why some are missing.
    pub failures: Vec<String>,
}

impl Outcome {
    pub fn add(&mut self, other: Self) {
        self.copied += other.copied;
        self.already_there += other.already_there;
        self.past_retention += other.past_retention;
        self.failures.extend(other.failures);
    }
}

/// The same for the same rows in any order.
#[derive(Default, PartialEq)]
struct Digest {
    rows: u64,
    sum: u128,
}

impl Digest {
    fn add(&mut self, rows: &[Bytes]) {
        self.rows += rows.len() as u64;
        self.sum = rows.iter().fold(self.sum, |sum, row| sum.wrapping_add(xxh3_128(row)));
    }

    async fn of(client: &Client, query: &str) -> Result<Self> {
        let (mut digest, mut answer) = (Self::default(), pin!(rows_of(client, query).await?));
        while let Some(rows) = answer.try_next().await? {
            digest.add(&rows);
        }
        Ok(digest)
    }
}

/// A connection to each cluster.
pub struct Copier {
    source: Client,
    target: Loader,
}

impl Copier {
    pub async fn connect(source: &Login, target: &Login) -> Result<Self> {
        let (source, target) =
            (Client::log_in(source).await?, Loader::connect(target.clone()).await?);
        for client in [&source, &target.client] {
            client.run("SET statement_timeout = 0; SET trefoil.max_staleness = 0").await?;
        }
        Ok(Self { source, target })
    }

    /// `retention` is that of the table on the target, which takes no older row.
    pub async fn copy(
        &mut self,
        table: &Definition,
        retention: Option<Duration>,
        mut slice: Slice,
    ) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        let select = |what: &str, slice: Slice| {
            let (name, condition) = (quoted_name(&table.name), slice.condition(&table.time));
            format!("SELECT {what} FROM {name} WHERE {condition}")
        };
        if let Some(oldest) = self.oldest_time(retention).await?
            && slice.from < Some(oldest)
        {
            let until = Some(slice.until.map_or(oldest, |it| it.min(oldest)));
            let query = select("count(*)", Slice { until, ..slice });
            let counted = self.source.driver().query_one(&query, &[]).await.map_err(explain)?;
            outcome.past_retention = counted.try_get::<_, i64>(0)? as u64;
            slice.from = until;
        }
        let query = select(&quoted_list(&table.columns), slice);
        let there = Digest::of(&self.target.client, &query).await?;
        if there.rows > 0 && there == Digest::of(&self.source, &query).await? {
            return Ok(Outcome { already_there: there.rows, ..outcome });
        }
        let sent = self.send_all(table, &query, &mut outcome.failures).await?;
        let there = Digest::of(&self.target.client, &query).await?;
        if there == sent {
            outcome.copied = sent.rows;
        } else {
            outcome.failures.push(format!(
                "{} rows were sent, but the {} that are there differ from them. If the source has \
                 deleted rows since an earlier run, or others have written to the target, delete \
                 those from the target",
                count(sent.rows),
                count(there.rows)
            ));
        }
        Ok(outcome)
    }

    async fn oldest_time(&self, retention: Option<Duration>) -> Result<Option<Time>> {
        let Some(retention) = retention else { return Ok(None) };
        let now =
            self.target.client.driver().query_one("SELECT now()", &[]).await.map_err(explain)?;
        let soon = Time::from(now.try_get::<_, SystemTime>(0)? + ABOUT_TO_EXPIRE);
        // No table has rows from before the year 1.
        Ok(soon.checked_sub_signed(TimeDelta::from_std(retention)?).filter(|it| it.year() >= 1))
    }

    /// Returns the digest of the rows that were saved, and adds to `refusals` why the others were not.
    async fn send_all(
        &mut self,
        table: &Definition,
        query: &str,
        refusals: &mut Vec<String>,
    ) -> Result<Digest> {
        let mut answer = pin!(rows_of(&self.source, query).await?);
        let (mut sent, mut has_ended) = (Digest::default(), false);
        while !has_ended {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES && !has_ended {
                let rows = answer.try_next().await?;
                has_ended = rows.is_none();
                bytes += rows.iter().flatten().map(Bytes::len).sum::<usize>();
                batch.extend(rows.into_iter().flatten());
            }
            while !batch.is_empty()
                && let Err(error) =
                    self.target.send(&table.name, &table.columns, &batch.concat().into()).await
            {
                let bad = BadRow::of(&error).filter(|it| it.row < batch.len());
                let bad = bad.filter(|_| refusals.len() < MAX_REFUSED_ROWS).ok_or(error)?;
                refusals.push(format!("a row was refused{}", bad.fault));
                batch.remove(bad.row);
            }
            sent.add(&batch);
        }
        Ok(sent)
    }
}

/// A query's rows in binary `COPY`, some at a time.
async fn rows_of(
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

/// No message ends within a row.
fn split(mut message: Bytes, header: usize) -> Result<Vec<Bytes>> {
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

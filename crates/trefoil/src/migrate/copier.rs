//! Copies one slice of a table, and reads it back.
//!
//! Releases compute their own digests differently, so both sides are compared here, by their rows in
//! binary `COPY`. That also tells what an earlier run has done.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bytes::Bytes;
use chrono::{Datelike, TimeDelta};
use futures::TryStreamExt;
use tokio_postgres::types::Type;
use trefoil_auth::Login;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::receipts::Receipt;
use super::replacement::{MOST_PARAMETERS, replace};
use super::slices::{Slice, Time};
use crate::binary_rows::{FRESH_AND_PATIENT, fields, rows_of};
use crate::client::{Client, explain, quoted_list, quoted_name};
use crate::display::count;
use crate::loader::{BATCH_BYTES, BadRow, Loader, Shape};

/// A row that is to pass its retention within this time may do so on its way.
const ABOUT_TO_EXPIRE: Duration = Duration::from_secs(60);
/// Each costs the sending of its batch.
const MAX_REFUSED_ROWS: usize = 100;
/// A retention is divided into so many periods, each with a receipt.
const PERIODS: u128 = 1000;

/// How one table's rows are copied.
pub struct Transfer {
    /// As SQL writes it, on either side.
    pub table: String,
    pub columns: Vec<String>,
    pub types: Vec<Type>,
    /// Whether each is in the target's key.
    pub key: Vec<bool>,
    /// The target's key, which may have further columns with defaults.
    pub whole_key: Vec<String>,
    /// What the source is asked for to get those.
    pub selected: String,
    /// The column that its slices are of, if it is cut into any.
    pub time: String,
    /// That of the table on the target, which takes no older row.
    pub retention: Option<Duration>,
}

impl Transfer {
    /// The columns outside the key, as SQL writes them.
    pub fn value_columns(&self) -> impl Iterator<Item = String> {
        self.columns.iter().zip(&self.key).filter(|it| !it.1).map(|it| quoted_name(it.0))
    }

    /// A hash of the key of a row, if the table has one.
    pub fn key_of(&self, row: &[u8]) -> Option<u64> {
        let mut hash = Xxh3Default::new();
        fields(row).zip(&self.key).filter(|it| *it.1).for_each(|it| hash.update(it.0));
        self.key.contains(&true).then(|| hash.digest())
    }

    /// Which of its slice's receipts covers a row. Rows that pass the retention must not void that of the others.
    fn period_of(&self, row: &[u8]) -> Option<i64> {
        let length = i64::try_from(self.retention?.as_micros() / PERIODS).ok()?;
        let (time, _) = fields(row).zip(&self.columns).find(|it| *it.1 == self.time)?;
        i64::from_be_bytes(time[4..].try_into().ok()?).checked_div_euclid(length)
    }

    fn select(&self, what: &str, slice: Slice) -> String {
        format!("SELECT {what} FROM {} WHERE {}", self.table, slice.condition(&self.time))
    }
}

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
    /// By [period](Transfer::period_of).
    sums: HashMap<Option<i64>, u128>,
}

impl Digest {
    fn add(&mut self, transfer: &Transfer, rows: &[Bytes]) {
        self.rows += rows.len() as u64;
        for row in rows {
            let sum = self.sums.entry(transfer.period_of(row)).or_default();
            *sum = sum.wrapping_add(xxh3_128(row));
        }
    }

    async fn of(client: &Client, transfer: &Transfer, query: &str) -> Result<Self> {
        let (mut digest, mut answer) = (Self::default(), pin!(rows_of(client, query).await?));
        while let Some(rows) = answer.try_next().await? {
            digest.add(transfer, &rows);
        }
        Ok(digest)
    }
}

/// What the target has of a slice.
#[derive(Default)]
struct Present {
    /// How often it has each row, by its hash.
    counts: HashMap<[u8; 16], u32>,
    keys: HashSet<u64>,
    /// The periods whose rows are not to be overwritten.
    protected: HashSet<Option<i64>>,
    digest: Digest,
}

impl Present {
    async fn of(client: &Client, transfer: &Transfer, query: &str) -> Result<Self> {
        let (mut present, mut answer) = (Self::default(), pin!(rows_of(client, query).await?));
        while let Some(rows) = answer.try_next().await? {
            present.digest.add(transfer, &rows);
            for row in rows {
                *present.counts.entry(xxh3_128(&row).to_le_bytes()).or_default() += 1;
                present.keys.extend(transfer.key_of(&row));
            }
        }
        Ok(present)
    }

    fn protects(&self, transfer: &Transfer, row: &[u8]) -> bool {
        self.protected.contains(&transfer.period_of(row)) && self.has_key_of(transfer, row)
    }

    fn has_key_of(&self, transfer: &Transfer, row: &[u8]) -> bool {
        transfer.key_of(row).is_some_and(|it| self.keys.contains(&it))
    }

    /// Whether it has this very row, which is not one of the source's too.
    fn has(&self, row: &[u8]) -> bool {
        self.counts.get(&xxh3_128(row).to_le_bytes()).is_some_and(|it| *it > 0)
    }

    /// Counts off one such row, if there is one left.
    fn take(&mut self, row: &[u8]) -> bool {
        let count = self.counts.get_mut(&xxh3_128(row).to_le_bytes());
        count.filter(|it| **it > 0).map(|it| *it -= 1).is_some()
    }
}

/// A connection to each cluster.
pub struct Copier {
    source: Client,
    target: Loader,
    /// The target's id.
    cluster: String,
    overwrite: bool,
}

impl Copier {
    pub async fn connect(source: &Login, target: &Login, overwrite: bool) -> Result<Self> {
        let (source, target) =
            (Client::log_in(source).await?, Loader::connect(target.clone()).await?);
        for client in [&source, &target.client] {
            client.run(FRESH_AND_PATIENT).await?;
        }
        // PostgreSQL then fails, where a policy would hide rows. Trefoil has no such setting, and lists no such table.
        let _ = source.run("SET row_security = off").await;
        // Only PostgreSQL has types that come as texts.
        let _ = source.run(super::postgres::PLAIN_STYLES).await;
        let cluster = target.client.show("trefoil.cluster").await?;
        Ok(Self { source, target, cluster, overwrite })
    }

    /// Sends the rows that the target lacks. So a table without a key gets none twice.
    pub async fn copy(&mut self, transfer: &Transfer, mut slice: Slice) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        if let Some(oldest) = self.oldest_time(transfer.retention).await?
            && slice.from < Some(oldest)
        {
            let until = Some(slice.until.map_or(oldest, |it| it.min(oldest)));
            let query = transfer.select("count(*)", Slice { until, ..slice });
            let counted = self.source.driver().query_one(&query, &[]).await.map_err(explain)?;
            outcome.past_retention = counted.try_get::<_, i64>(0)? as u64;
            slice.from = until;
        }
        let of_target = transfer.select(&quoted_list(&transfer.columns), slice);
        let mut present = Present::of(&self.target.client, transfer, &of_target).await?;
        let cluster = self.cluster.clone();
        let receipt = |sum: &u128| Receipt::of(&cluster, &transfer.table, *sum);
        let earlier = std::mem::take(&mut present.digest.sums);
        let changed = earlier.iter().filter(|it| !self.overwrite && !receipt(it.1).exists());
        present.protected = changed.map(|it| *it.0).collect();
        let of_source = transfer.select(&transfer.selected, slice);
        let (sent, spared, passed_over) =
            self.send_all(transfer, &of_source, present, &mut outcome).await?;
        let there = Digest::of(&self.target.client, transfer, &of_target).await?;
        let spared = spared + if there == sent { 0 } else { passed_over };
        if spared == passed_over && passed_over > 0 && there.rows < sent.rows {
            outcome.failures.push(format!(
                "{} rows were sent, but the {} that are there are fewer: some of the source's have the same key",
                count(sent.rows),
                count(there.rows)
            ));
        } else if spared > 0 {
            outcome.failures.push(format!(
                "{} rows have other values in the target, which were kept, since clients may have \
                 written them, unless the source has several rows with the same key. If the source's \
                 are the right ones, give --overwrite",
                count(spared)
            ));
        } else if there == sent {
            earlier.values().for_each(|sum| receipt(sum).remove());
            there.sums.values().for_each(|sum| receipt(sum).keep());
            outcome.copied = sent.rows - outcome.already_there;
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

    /// Each slice was whole when it was read back, but a later one may have replaced rows of it. A table with a
    /// retention is cut by its key's time, so there none can.
    pub async fn check_total(target: &Login, transfer: &Transfer, verified: u64) -> Result<()> {
        if transfer.retention.is_none() {
            let client = Client::log_in(target).await?;
            client.run(FRESH_AND_PATIENT).await?;
            let query = transfer.select("count(*)", Slice::whole(0));
            let counted = client.driver().query_one(&query, &[]).await.map_err(explain)?;
            let there = counted.try_get::<_, i64>(0)? as u64;
            ensure!(
                there >= verified,
                "{} rows were sent, but only {} are there: some have the same key",
                count(verified),
                count(there)
            );
        }
        Ok(())
    }

    async fn oldest_time(&self, retention: Option<Duration>) -> Result<Option<Time>> {
        let Some(retention) = retention else { return Ok(None) };
        let now =
            self.target.client.driver().query_one("SELECT now()", &[]).await.map_err(explain)?;
        let soon = Time::from(now.try_get::<_, SystemTime>(0)? + ABOUT_TO_EXPIRE);
        // No table has rows from before the year 1.
        Ok(soon.checked_sub_signed(TimeDelta::from_std(retention)?).filter(|it| it.year() >= 1))
    }

    /// Returns the digest of the rows that were sent or `present`, how many were kept from overwriting others, and how many of
    /// the sent ones the target has passed over.
    /// The outcome gets the count of those that were present, and the refusals.
    async fn send_all(
        &mut self,
        transfer: &Transfer,
        query: &str,
        mut present: Present,
        Outcome { already_there, failures: refusals, .. }: &mut Outcome,
    ) -> Result<(Digest, u64, u64)> {
        let mut answer = pin!(rows_of(&self.source, query).await?);
        let (mut sent, mut spared, mut has_ended) = (Digest::default(), 0, false);
        let mut passed_over = 0;
        while !has_ended {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES && !has_ended {
                let rows = answer.try_next().await?;
                has_ended = rows.is_none();
                let (old, mut new): (Vec<_>, Vec<_>) =
                    rows.into_iter().flatten().partition(|row| present.take(row));
                sent.add(transfer, &old);
                *already_there += old.len() as u64;
                spared += new.extract_if(.., |row| present.protects(transfer, row)).count();
                bytes += new.iter().map(Bytes::len).sum::<usize>();
                batch.extend(new);
            }
            // A later run brings the rows that the source has changed since.
            let has_changed =
                |row: &mut Bytes| !self.overwrite && present.has_key_of(transfer, row);
            let changed = Vec::from_iter(batch.extract_if(.., has_changed));
            for rows in changed.chunks((MOST_PARAMETERS / transfer.columns.len()).max(1)) {
                let client = &self.target.client;
                match replace(client, transfer, rows.to_vec(), |row| present.has(row)).await {
                    Ok(saved) => {
                        spared += rows.len() - saved.len();
                        sent.add(transfer, &saved);
                    }
                    Err(error) if is_about_data(&error) && refusals.len() < MAX_REFUSED_ROWS => {
                        client.run("ROLLBACK").await?;
                        refusals.push(format!("changed rows were refused: {error:#}"));
                    }
                    Err(error) => return Err(error),
                }
            }
            passed_over += self.send(transfer, &mut batch, refusals).await?;
            sent.add(transfer, &batch);
        }
        Ok((sent, spared as u64, passed_over))
    }

    /// Leaves the rows that were not refused in the `batch`, and returns how many of those were passed over.
    /// The target lacked their keys when it was read, but a client, or a try that got no answer, may have written those since.
    async fn send(
        &mut self,
        Transfer { table, columns, types, .. }: &Transfer,
        batch: &mut Vec<Bytes>,
        refusals: &mut Vec<String>,
    ) -> Result<u64> {
        let rule = if self.overwrite { "replace" } else { "keep" };
        let shape = Shape { table, columns, types, on_duplicate: Some(rule) };
        while !batch.is_empty() {
            let error = match self.target.send(&shape, &batch.concat().into()).await {
                Ok(saved) => return Ok(batch.len() as u64 - saved),
                Err(error) => error,
            };
            let bad = BadRow::of(&error).filter(|it| it.row < batch.len());
            let bad = bad.filter(|_| refusals.len() < MAX_REFUSED_ROWS).ok_or(error)?;
            refusals.push(format!("a row was refused{}", bad.fault));
            batch.remove(bad.row);
        }
        Ok(0)
    }
}

/// Whether the same rows would get this error again.
fn is_about_data(error: &anyhow::Error) -> bool {
    ["(SQLSTATE 22", "(SQLSTATE 23"].iter().any(|class| format!("{error:#}").contains(class))
}

//! Computes and stores buckets of one continuous aggregate.
//!
//! A *job* has the catalog give it some buckets, and computes its query's rows a piece at a time. Each piece may have a
//! snapshot of its own, since a write in between takes its bucket from the job.
//!
//! The stored rows are all that an aggregate has without its table. So a bucket's rows are replaced by one commit,
//! which fails unless the job still has the bucket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_catalog::{Change, TableEntry, Upkeep};
use trefoil_cluster::{Answer, Commit, Distribute, Settings, Snapshot, Transaction, recency};
use trefoil_model::{
    AggregatePart, Author, Buckets, Deletion, ErrorKind, GroupKey, Holdings, MAX_TAG_BYTES, Result,
    Sender, Table, TableId, TimeRange, TimeSet,
};
use trefoil_query::Engine;
use trefoil_scalar::quote_name;
use trefoil_sql::Query;
use trefoil_sql::failure::from_datafusion;

use crate::write::store_buckets;
use crate::{Budget, Session};

/// A job takes more of the raw table's windows than the last, if that was quicker than this.
const QUICK_JOB: Duration = Duration::from_secs(1);
const MAX_WINDOWS: usize = 64;
/// About how many rows a piece should have, and the most buckets that it may.
const PIECE_ROWS: usize = 64 << 10;
const PIECE_BUCKETS: i64 = 4096;
/// The most raw rows whose buckets share a commit.
const COMMIT_ROWS: usize = 4 << 20;
const BUFFER_BYTES: usize = 16 << 20;
const COMMIT_TRIES: usize = 8;
/// A time that would take more pieces has its raw rows counted first, since most may be empty.
const MANY_PIECES: i64 = 16;

/// The first and the last value of a key.
type Values<'a> = Option<(GroupKey, [&'a ScalarValue; 2])>;

/// Works on one aggregate.
pub(super) struct Filler {
    engine: Arc<Engine>,
    loads: Budget,
    id: TableId,
}

#[derive(Clone, Copy)]
struct Job {
    number: u64,
    time: TimeRange,
}

/// A fresh snapshot, with the aggregate and its raw table in it.
struct Look {
    snapshot: Snapshot,
    aggregate: Arc<Table>,
    raw: Arc<TableEntry>,
}

impl Session {
    /// Stores an aggregate's buckets of some time that have ended, but for those that others write or store meanwhile.
    pub(crate) async fn store_buckets(&self, aggregate: TableId, time: TimeRange) -> Result<()> {
        self.store_until(aggregate, time, Snapshot::now).await
    }

    /// The same, whether they have ended or not.
    pub(super) async fn store_even_unended(
        &self,
        aggregate: TableId,
        time: TimeRange,
    ) -> Result<()> {
        self.store_until(aggregate, time, |_| i64::MAX).await
    }

    async fn store_until(
        &self,
        aggregate: TableId,
        time: TimeRange,
        end: fn(&Snapshot) -> i64,
    ) -> Result<()> {
        let filler = Filler::new(&self.engine, &self.loads, aggregate);
        // Statements take turns, or they could take each other's buckets for ever. No answer rests on the lock.
        let turn = filler.begin()?;
        // It would wait for ever for the locks of this transaction's own corrections.
        if self.transaction.times_written(aggregate).await?.is_empty() {
            let _ = turn.lock_table(aggregate).await;
        }
        filler.fill_now(time, end).await
    }
}

impl Filler {
    pub fn new(engine: &Arc<Engine>, loads: &Budget, id: TableId) -> Self {
        Self { engine: engine.clone(), loads: loads.clone(), id }
    }

    async fn fill_now(&self, time: TimeRange, end: fn(&Snapshot) -> i64) -> Result<()> {
        // Those that another job has are left to the last, by when it has probably finished.
        for takes_over in [false, true] {
            let wanted = |aggregate: &Table, snapshot: &Snapshot| {
                let holdings = &aggregate.continuous()?.holdings;
                let ended = TimeRange { last: time.last.min(end(snapshot)), ..time };
                let ended = holdings.buckets_within(ended).without(&holdings.settled());
                Some(if takes_over { ended } else { ended.without(&holdings.closed_among(&ended)) })
            };
            // Whatever it has done, no answer has changed.
            let outcome = self.fill(wanted, Duration::MAX, &mut TimeRange::default()).await;
            outcome.map_err(crate::definitions::never_seen).map_err(recency::for_unpinned)?;
        }
        Ok(())
    }

    /// Stores the buckets that are `wanted`, in one pass over the time that is `left`. It begins no job after its `turn`.
    /// If a job fails, what comes after it is left.
    pub async fn fill(
        &self,
        wanted: impl Fn(&Table, &Snapshot) -> Option<TimeSet>,
        turn: Duration,
        left: &mut TimeRange,
    ) -> Result<()> {
        let (turn_began, mut windows) = (Instant::now(), 1);
        while turn_began.elapsed() < turn
            && let Some(look) = self.look().await?
            && let Some(wanted) = wanted(&look.aggregate, &look.snapshot)
            && let Snapshot { stamp, catalog } = &look.snapshot
            && let wanted =
                wanted.intersect(&catalog.retained_buckets(&catalog.tables[&self.id], *stamp))
            && let Some(time) = look.first_job(&wanted.intersect(&(*left).into()), windows)
        {
            let (job, began) = (Job { number: rand::random(), time }, Instant::now());
            self.engine
                .cluster()
                .change(Change::Upkeep(Upkeep::Begin(self.id, job.number, time)))
                .await?;
            // Short buckets end faster than jobs do, so the pass must not take in new ones.
            *left =
                left.intersect(TimeRange { first: time.last + 1, ..wanted.hull().unwrap_or(time) });
            Box::pin(self.run(job)).await?;
            windows = if began.elapsed() < QUICK_JOB { MAX_WINDOWS.min(2 * windows) } else { 1 };
        }
        Ok(())
    }

    fn begin(&self) -> Result<Arc<dyn Transaction>> {
        self.engine.cluster().begin(Sender::new(Author(rand::random())), BUFFER_BYTES)
    }

    async fn look(&self) -> Result<Option<Look>> {
        let snapshot = self.engine.cluster().snapshot(None).await?;
        let Snapshot { stamp, catalog } = &snapshot;
        let live = catalog.tables.get(&self.id).filter(|it| it.dropped.is_none());
        let aggregate = live.map(|it| it.table.clone());
        let aggregate = aggregate.filter(|it| it.continuous().is_some_and(|it| it.is_following));
        let raw = aggregate.as_ref().and_then(|it| catalog.raw_table_of(it, *stamp)).cloned();
        Ok(aggregate.zip(raw).map(|(aggregate, raw)| Look { snapshot, aggregate, raw }))
    }

    /// Fails unless a job still has all its buckets.
    async fn look_for(&self, job: Job) -> Result<Look> {
        let is_own = |look: &Look| look.left_to(job) == job.time.into();
        self.look().await?.filter(is_own).ok_or_else(|| {
            ErrorKind::Conflict.error("the buckets have been written or stored by others")
        })
    }

    /// Stores those of a job's buckets that it does not lose meanwhile.
    async fn run(&self, job: Job) -> Result<()> {
        let (mut left, mut tries) = (vec![job.time], 1..COMMIT_TRIES);
        while let Some(time) = left.pop() {
            let part = Job { time, ..job };
            let error = match self.store_or_split(part).await {
                Ok(halves) => {
                    left.extend(halves);
                    continue;
                }
                Err(error) => error,
            };
            let Some(look) = self.look().await? else { return Ok(()) };
            let own = look.left_to(part);
            if own == time.into() && (error.kind != ErrorKind::Conflict || tries.next().is_none()) {
                return Err(error);
            }
            left.extend(own.iter());
        }
        self.engine.cluster().change(Change::Upkeep(Upkeep::Finish(self.id, job.number))).await
    }

    /// Replaces the stored rows of a job's buckets in one commit. If they are too many, it returns their two halves instead.
    async fn store_or_split(&self, job: Job) -> Result<Vec<TimeRange>> {
        let look = self.look_for(job).await?;
        if let Some((rows, hull)) = self.count(&look, job.time, None).await?
            && let cut = look.grid().bucket(hull.last).first
            && rows > COMMIT_ROWS
            && hull.first < cut
        {
            let last = look.grid().bucket(hull.first.midpoint(cut - 1)).last;
            return Ok(vec![
                TimeRange { first: last + 1, ..job.time },
                TimeRange { last, ..job.time },
            ]);
        }
        let transaction = &*self.begin()?;
        let rows = Deletion { time: job.time, ..Deletion::default() };
        let (old, count) = transaction.count_to_delete(&look.snapshot, self.id, rows).await?;
        if count > 0 {
            transaction.delete(self.id, old).await?;
        }
        if !look.holdings().partly_kept().intersect(&job.time.into()).is_empty() {
            self.store_piece(transaction, &look, AggregatePart::Kept(job.time), None).await?;
        }
        self.in_pieces(transaction, job).await?;
        if !transaction.is_empty() {
            let change = Some(Change::Upkeep(Upkeep::Expect(self.id, job.number, job.time)));
            transaction.commit(Commit { change, ..Commit::default() }).await?;
        }
        Ok(Vec::new())
    }

    /// Computes the groups of a job's buckets, a few at a time, and adds them to a transaction.
    async fn in_pieces(&self, transaction: &dyn Transaction, job: Job) -> Result<()> {
        let look = self.look_for(job).await?;
        let key = look.key_to_cut_by();
        let census = self.census(&look, job.time, key).await?;
        let (mut left, mut at_once) = (&census[..], 1);
        while !left.is_empty() {
            let some = left.split_off(..at_once.min(left.len())).expect("there are as many");
            let times = TimeSet::from_iter(some.iter().map(|it| it.1)).hull().unwrap_or(job.time);
            let values = key.map(|key| (key, [&some[0].0, &some[some.len() - 1].0]));
            let most = self.pieces_of(transaction, job, times, values).await?;
            at_once = (at_once * PIECE_ROWS / most).clamp(1, 16 * at_once);
        }
        Ok(())
    }

    /// The values of a key among the raw rows of some time, in order, each with the times of its rows. Without a key, there is one for all.
    async fn census(
        &self,
        look: &Look,
        time: TimeRange,
        key: Option<GroupKey>,
    ) -> Result<Vec<(ScalarValue, TimeRange)>> {
        let raw = &look.raw.table_as_of(look.snapshot.stamp);
        let (table, at) = (sql_name(raw), column_name(raw, raw.time));
        let (value, by) = match key.and_then(|it| it.tag) {
            Some(tag) => (column_name(raw, tag), "GROUP BY 1 ORDER BY 1"),
            None => ("0".into(), ""),
        };
        let sql = format!(
            "SELECT {value}, min({at}), max({at}) FROM {table} WHERE {at} BETWEEN $1 AND $2 {by}"
        );
        let answer = self.engine.run(&Query::new(&sql), ends_of(time), &look.settings()).await?;
        let value = |row: Vec<ScalarValue>| {
            use ScalarValue::TimestampMicrosecond as Time;
            let [value, Time(first, _), Time(last, _)] = &row[..] else { return None };
            Some((value.clone(), TimeRange { first: (*first)?, last: (*last)? }))
        };
        Ok(rows_of(answer).await?.into_iter().filter_map(value).collect())
    }

    /// Adds the groups of the raw rows of some time, and returns how many the largest piece had, or 1.
    async fn pieces_of(
        &self,
        transaction: &dyn Transaction,
        job: Job,
        time: TimeRange,
        values: Values<'_>,
    ) -> Result<usize> {
        let grid = self.look_for(job).await?.grid().clone();
        let (mut left, mut most) = (vec![time], 1);
        while let Some(mut time) = left.pop() {
            let mut length =
                (grid.bucket(time.first).length() as i64).saturating_mul(PIECE_BUCKETS);
            let mut is_piece = true;
            if (time.last - time.first) / MANY_PIECES > length {
                let look = self.look_for(job).await?;
                let Some((rows, hull)) = self.count(&look, time, values).await? else { continue };
                (time, is_piece) = (hull, rows <= PIECE_ROWS);
                length = time.last - grid.bucket(time.first).first + 1;
                length -= if is_piece { 0 } else { length / 2 };
            }
            let first = grid.bucket(time.first).first;
            let last = grid.bucket(first.saturating_add(length - 1).min(time.last)).last;
            left.extend((last < time.last).then(|| TimeRange { first: last + 1, ..time }));
            match is_piece {
                true => {
                    let look = self.look_for(job).await?;
                    let part = AggregatePart::Computed(TimeRange { first, last });
                    most = most.max(self.store_piece(transaction, &look, part, values).await?);
                }
                false => left.push(TimeRange { first, last }),
            }
        }
        Ok(most)
    }

    /// The number and the times of some raw rows, if there are any.
    async fn count(
        &self,
        look: &Look,
        time: TimeRange,
        values: Values<'_>,
    ) -> Result<Option<(usize, TimeRange)>> {
        use ScalarValue::{Int64, TimestampMicrosecond as Time};
        let raw = &look.raw.table_as_of(look.snapshot.stamp);
        let (table, at) = (sql_name(raw), column_name(raw, raw.time));
        let mut sql = format!(
            "SELECT count(*), min({at}), max({at}) FROM {table} WHERE {at} BETWEEN $1 AND $2"
        );
        let mut parameters = ends_of(time);
        if let Some((GroupKey { tag: Some(tag), .. }, values)) = values {
            sql += &format!(" AND {} BETWEEN $3 AND $4", column_name(raw, tag));
            parameters.extend(values.map(ScalarValue::clone));
        }
        let answer = self.engine.run(&Query::new(&sql), parameters, &look.settings()).await?;
        Ok(match rows_of(answer).await?.concat()[..] {
            [Int64(Some(rows)), Time(Some(first), _), Time(Some(last), _)] => {
                Some((rows as usize, TimeRange { first, last }))
            }
            _ => None,
        })
    }

    /// Stores those groups of a part whose key lies between two values, and returns how many there are.
    async fn store_piece(
        &self,
        transaction: &dyn Transaction,
        look: &Look,
        part: AggregatePart,
        values: Values<'_>,
    ) -> Result<usize> {
        let table = &look.snapshot.catalog.tables[&self.id].table_as_of(look.snapshot.stamp);
        let keys = table.continuous().iter().flat_map(|it| it.keys.clone()).collect::<Vec<_>>();
        // A tag is never null, and has at most 4 KiB.
        let hidden = keys.iter().filter(|it| it.tag.is_none()).map(|key| {
            let text = format!("CAST({} AS text)", column_name(table, key.column));
            let hash = format!(r"encode(sha256(replace({text}, '\', '\\')::bytea), 'hex')");
            format!(", CASE WHEN octet_length({text}) >= {MAX_TAG_BYTES} THEN {hash} ELSE coalesce('=' || {text}, '') END")
        });
        let mut sql = format!("SELECT *{} FROM {}", String::from_iter(hidden), sql_name(table));
        let mut parameters = Vec::new();
        if let Some((key, values)) = values {
            sql += &format!(" WHERE {} BETWEEN $1 AND $2", column_name(table, key.column));
            parameters.extend(values.map(ScalarValue::clone));
        }
        let aggregate_part = Some((self.id, part));
        let settings = Settings { aggregate_part, ..look.settings() };
        let answer = self.engine.run(&Query::new(&sql), parameters, &settings).await?;
        let target = (&look.snapshot, self.id, table);
        store_buckets(transaction, self.loads.reservation(), target, answer).await
    }
}

impl Look {
    fn holdings(&self) -> &Holdings {
        &self.aggregate.continuous().expect("only aggregates are looked at").holdings
    }

    fn grid(&self) -> &Buckets {
        &self.holdings().grid
    }

    /// Those of a job's buckets that it still has.
    fn left_to(&self, job: Job) -> TimeSet {
        self.holdings().given_to(job.number).intersect(&job.time.into())
    }

    /// The first range of some buckets, as far as so many windows of the raw table reach.
    fn first_job(&self, buckets: &TimeSet, windows: usize) -> Option<TimeRange> {
        let time = buckets.iter().next()?;
        let ends = self.raw.windows.values().map(|it| self.grid().bucket(it.time.last).last);
        let end = ends.filter(|&end| end >= time.first).take(windows).last()?;
        Some(TimeRange { last: end.min(time.last), ..time })
    }

    fn settings(&self) -> Settings {
        let (snapshot, distribute) = (Some(self.snapshot.id()), Distribute::Off);
        // Nobody will ask for the same again.
        Settings { snapshot, distribute, plan_cache: false, tiles: false, ..Settings::default() }
    }

    /// Best is one by which the raw table is sharded, so that a piece reads few partitions.
    fn key_to_cut_by(&self) -> Option<GroupKey> {
        let keys = &self.aggregate.continuous()?.keys;
        let mut tags = self.raw.table.shard_by.iter().chain(&self.raw.table.tags);
        tags.find_map(|&tag| keys.iter().find(|it| it.tag == Some(tag))).copied()
    }
}

/// The first and the last time, as parameters.
pub(super) fn ends_of(time: TimeRange) -> Vec<ScalarValue> {
    let value = |it| ScalarValue::TimestampMicrosecond(Some(it), Some("+00:00".into()));
    vec![value(time.first), value(time.last)]
}

/// A table's name, as a query writes it.
pub(crate) fn sql_name(table: &Table) -> String {
    format!("{}.{}", quote_name(table.schema()), quote_name(table.own_name()))
}

pub(super) fn column_name(table: &Table, at: usize) -> String {
    quote_name(&table.declared_at(at).expect("the columns of a key are never dropped").name)
        .to_string()
}

/// All of a short answer.
pub(crate) async fn rows_of(mut answer: Answer) -> Result<Vec<Vec<ScalarValue>>> {
    let mut rows = Vec::new();
    while let Some(batch) = answer.batches.try_next().await? {
        for row in 0..batch.num_rows() {
            let values = batch.columns().iter().map(|it| ScalarValue::try_from_array(it, row));
            rows.push(values.collect::<Result<_, _>>().map_err(from_datafusion)?);
        }
    }
    Ok(rows)
}

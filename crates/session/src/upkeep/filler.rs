//! Computes and stores buckets of one continuous aggregate.
//!
//! A *job* has the catalog give it some buckets, and stores its query's rows a piece at a time. Each piece may have a
//! snapshot of its own, since a write in between takes its bucket from the job.
//!
//! The stored rows are all that an aggregate has if it is parted from its table. So a job writes over them, and
//! after each piece [deletes](super::sweep) just the groups that have gone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_catalog::{Change, TableEntry, Upkeep};
use trefoil_cluster::{Answer, Counted, Distribute, Settings, Snapshot, recency};
use trefoil_model::{
    AggregatePart, Buckets, Deletion, Error, ErrorKind, GroupKey, MAX_TAG_BYTES, Result, Table,
    TableId, TimeRange, TimeSet,
};
use trefoil_query::Engine;
use trefoil_scalar::quote_name;
use trefoil_sql::Query;
use trefoil_sql::failure::from_datafusion;

use super::sweep::Unswept;
use crate::Budget;
use crate::write::{StoredKeys, store_buckets};

/// A job takes more of the raw table's windows than the last, if that was quicker than this.
const QUICK_JOB: Duration = Duration::from_secs(1);
const MAX_WINDOWS: usize = 64;
/// About how many rows a piece should have, and the most buckets that it may.
const PIECE_ROWS: usize = 64 << 10;
const PIECE_BUCKETS: i64 = 4096;
const JOB_TRIES: usize = 8;
/// A time that would take more pieces has its raw rows counted first, since most may be empty.
const MANY_PIECES: i64 = 16;

/// The first and the last value of a key.
pub(super) type Values<'a> = Option<(GroupKey, [&'a ScalarValue; 2])>;

/// Works on one aggregate.
pub(crate) struct Filler {
    pub(super) engine: Arc<Engine>,
    loads: Budget,
    pub(super) id: TableId,
}

/// What is done with the groups of each piece.
pub(super) enum Work<'a> {
    /// Stores them where there are no rows.
    Store(Job),
    /// Stores them in the place of the rows that there are, and adds their number to this.
    Replace(Job, &'a mut u64),
}

#[derive(Clone, Copy)]
pub(super) struct Job {
    number: u64,
    time: TimeRange,
}

/// A fresh snapshot, with the aggregate and its raw table in it.
pub(super) struct Look {
    pub snapshot: Snapshot,
    pub aggregate: Arc<Table>,
    raw: Arc<TableEntry>,
}

impl Filler {
    pub fn new(engine: &Arc<Engine>, loads: &Budget, id: TableId) -> Self {
        Self { engine: engine.clone(), loads: loads.clone(), id }
    }

    /// Stores the buckets of some time that have ended, but for those that others write or store meanwhile.
    pub async fn fill_now(&self, time: TimeRange) -> Result<()> {
        // Those that another job has are left to the last, by when it has probably finished.
        for takes_over in [false, true] {
            let wanted = |aggregate: &Table, snapshot: &Snapshot| {
                let holdings = &aggregate.continuous()?.holdings;
                let ended = TimeRange { last: time.last.min(snapshot.now()), ..time };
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
            let mut tries = 1..JOB_TRIES;
            while let Err(error) = Box::pin(self.run(job)).await
                && error != taken_over()
                && self.look_for(job).await.err() != Some(taken_over())
            {
                // A late row that opens one of its buckets fails a write that is under way.
                if error.kind == ErrorKind::Conflict && tries.next().is_some() {
                    continue;
                }
                match self.look().await {
                    Ok(Some(look)) if look.left_to(job).is_empty() => break,
                    _ => return Err(error),
                }
            }
            windows = if began.elapsed() < QUICK_JOB { MAX_WINDOWS.min(2 * windows) } else { 1 };
        }
        Ok(())
    }

    pub(super) async fn look(&self) -> Result<Option<Look>> {
        let snapshot = self.engine.cluster().snapshot(None).await?;
        let Snapshot { stamp, catalog } = &snapshot;
        let live = catalog.tables.get(&self.id).filter(|it| it.dropped.is_none());
        let aggregate = live.map(|it| it.table.clone());
        let aggregate = aggregate.filter(|it| it.continuous().is_some_and(|it| it.is_following));
        let raw = aggregate.as_ref().and_then(|it| catalog.raw_table_of(it, *stamp)).cloned();
        Ok(aggregate.zip(raw).map(|(aggregate, raw)| Look { snapshot, aggregate, raw }))
    }

    /// What is worked out at a later snapshot would pass for the work of a job that has taken over by then.
    async fn look_for(&self, job: Job) -> Result<Look> {
        let is_own = |look: &Look| {
            let aggregate = look.aggregate.continuous();
            aggregate.is_some_and(|it| it.holdings.may_go_on(job.number, job.time))
        };
        self.look().await?.filter(is_own).ok_or_else(taken_over)
    }

    async fn run(&self, job: Job) -> Result<()> {
        let mut left = vec![job.time];
        while let Some(time) = left.pop() {
            left.extend(self.replace(Job { time, ..job }).await?.iter());
        }
        self.engine.cluster().change(Change::Upkeep(Upkeep::Finish(self.id, job.number))).await
    }

    /// Stores a job's buckets, and returns those of its own that may still have rows of a group that has gone.
    async fn replace(&self, job: Job) -> Result<TimeSet> {
        let cluster = self.engine.cluster();
        let mut old = self.stored(&self.look_for(job).await?, job).await?;
        if old.total() > 0 && old.mends.is_empty() {
            let mut written = 0;
            self.in_pieces(&mut Work::Replace(job, &mut written), job.time).await?;
            let look = self.look_for(job).await?;
            // Other jobs may have written to the buckets that it has lost, so the count would show nothing.
            let own = look.left_to(job);
            if own != job.time.into() {
                return Ok(own);
            }
            old = self.stored(&look, job).await?;
            if old.total() == written {
                return Ok(TimeSet::default());
            }
        }
        cluster.delete(old).await?;
        self.in_pieces(&mut Work::Store(job), job.time).await?;
        Ok(TimeSet::default())
    }

    async fn stored(&self, look: &Look, job: Job) -> Result<Counted> {
        let rows = Deletion { time: job.time, ..Deletion::default() };
        self.engine.cluster().count_to_delete(&look.snapshot, self.id, rows).await
    }

    async fn look_at(&self, work: &Work<'_>) -> Result<Look> {
        match *work {
            Work::Store(job) | Work::Replace(job, _) => self.look_for(job).await,
        }
    }

    /// Computes the groups of some buckets, a few at a time.
    pub(super) async fn in_pieces(&self, work: &mut Work<'_>, time: TimeRange) -> Result<()> {
        let look = self.look_at(work).await?;
        let key = look.key_to_cut_by();
        let census = self.census(&look, time, key).await?;
        if census.is_empty() {
            return self.sweep_rest(work, &mut Unswept { time, values: None }).await;
        }
        let (mut left, mut at_once, mut above) = (&census[..], 1, None);
        while !left.is_empty() {
            let some = left.split_off(..at_once.min(left.len())).expect("there are as many");
            let times = TimeSet::from_iter(some.iter().map(|it| it.1)).hull().unwrap_or(time);
            let values = key.map(|key| (key, [&some[0].0, &some[some.len() - 1].0]));
            let reach = (!left.is_empty()).then_some(&some[some.len() - 1].0);
            let unswept = &mut Unswept { time, values: key.map(|key| (key, [above, reach])) };
            let most = self.pieces_of(work, times, values, unswept).await?;
            self.sweep_rest(work, unswept).await?;
            above = reach;
            at_once = (at_once * PIECE_ROWS / most).clamp(1, 16 * at_once);
        }
        Ok(())
    }

    /// Deletes the stored rows that come after the last piece.
    async fn sweep_rest(&self, work: &Work<'_>, rest: &mut Unswept<'_>) -> Result<()> {
        let TimeRange { first, last } = rest.time;
        if !matches!(work, Work::Replace(..)) || first > last {
            return Ok(());
        }
        Box::pin(self.sweep(&self.look_at(work).await?, (rest, last), &StoredKeys::default())).await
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

    /// Works on the groups of the raw rows of some time, and returns how many the largest piece had, or 1.
    async fn pieces_of(
        &self,
        work: &mut Work<'_>,
        time: TimeRange,
        values: Values<'_>,
        unswept: &mut Unswept<'_>,
    ) -> Result<usize> {
        let grid = self.look_at(work).await?.grid().clone();
        let (mut left, mut most) = (vec![time], 1);
        while let Some(mut time) = left.pop() {
            let mut length =
                (grid.bucket(time.first).length() as i64).saturating_mul(PIECE_BUCKETS);
            let mut is_piece = true;
            if (time.last - time.first) / MANY_PIECES > length {
                let Some((rows, hull)) = self.count(work, time, values).await? else { continue };
                (time, is_piece) = (hull, rows <= PIECE_ROWS);
                length = time.last - grid.bucket(time.first).first + 1;
                length -= if is_piece { 0 } else { length / 2 };
            }
            let first = grid.bucket(time.first).first;
            let last = grid.bucket(first.saturating_add(length - 1).min(time.last)).last;
            left.extend((last < time.last).then(|| TimeRange { first: last + 1, ..time }));
            match is_piece {
                true => {
                    let (look, time) = (self.look_at(work).await?, TimeRange { first, last });
                    most = most.max(match work {
                        Work::Store(_) => self.store_piece(&look, time, values, None).await?,
                        Work::Replace(_, written) => {
                            let keys = &mut StoredKeys::default();
                            let rows = self.store_piece(&look, time, values, Some(keys)).await?;
                            Box::pin(self.sweep(&look, (unswept, last), keys)).await?;
                            **written += rows as u64;
                            rows
                        }
                    });
                }
                false => left.push(TimeRange { first, last }),
            }
        }
        Ok(most)
    }

    /// The number and the times of some raw rows, if there are any.
    async fn count(
        &self,
        work: &Work<'_>,
        time: TimeRange,
        values: Values<'_>,
    ) -> Result<Option<(usize, TimeRange)>> {
        use ScalarValue::{Int64, TimestampMicrosecond as Time};
        let look = self.look_at(work).await?;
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

    /// Stores the groups of some buckets whose key lies between two values, and returns how many there are.
    async fn store_piece(
        &self,
        look: &Look,
        time: TimeRange,
        values: Values<'_>,
        saved: Option<&mut StoredKeys>,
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
        let aggregate_part = Some((self.id, AggregatePart::Computed(time)));
        let settings = Settings { aggregate_part, ..look.settings() };
        let answer = self.engine.run(&Query::new(&sql), parameters, &settings).await?;
        let target = (&look.snapshot, self.id, table);
        store_buckets(&**self.engine.cluster(), self.loads.reservation(), target, answer, saved)
            .await
    }
}

impl Look {
    pub fn grid(&self) -> &Buckets {
        &self.aggregate.continuous().expect("only aggregates are looked at").holdings.grid
    }

    /// Those of a job's buckets that it still has.
    fn left_to(&self, job: Job) -> TimeSet {
        let own = self.aggregate.continuous().map(|it| it.holdings.given_to(job.number));
        own.unwrap_or_default().intersect(&job.time.into())
    }

    /// The first range of some buckets, as far as so many windows of the raw table reach.
    pub fn first_job(&self, buckets: &TimeSet, windows: usize) -> Option<TimeRange> {
        let time = buckets.iter().next()?;
        let ends = self.raw.windows.values().map(|it| self.grid().bucket(it.time.last).last);
        let end = ends.filter(|&end| end >= time.first).take(windows).last()?;
        Some(TimeRange { last: end.min(time.last), ..time })
    }

    pub fn settings(&self) -> Settings {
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

fn taken_over() -> Error {
    ErrorKind::Conflict.error("the buckets have been written or stored by others")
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

//! Makes final buckets live again, if other windows than the ones that they came from have their rows.
//!
//! That is so when a table has been made anew and loaded with the old one's rows. The catalog cannot tell it from a
//! table that has one stray row there. So the buckets are computed, and must give every row that is stored for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use parking_lot::Mutex;
use trefoil_catalog::{Catalog, Change, Upkeep};
use trefoil_cluster::Settings;
use trefoil_model::{AggregatePart, Result, Stamp, TableId, TimeRange, TimeSet};
use trefoil_sql::Query;

use super::filler::{Filler, Look, Values, Work, column_name, ends_of, rows_of, sql_name};

/// Once an aggregate's buckets form so many ranges, a window adds only a few. The catalog holds them all, and so does each plan.
const MAX_RANGES: usize = 80;
const FEW_RANGES: usize = 8;
const BUCKETS_AT_ONCE: usize = 1000;

/// All that a comparison rests on. Final buckets take no rows, so one that has failed needs no second try until this changes.
#[derive(PartialEq)]
pub(super) struct Candidates {
    switched: Stamp,
    buckets: TimeSet,
    windows: TimeSet,
}

impl Candidates {
    /// Those of a table, if it is an aggregate and has any.
    pub fn of(catalog: &Catalog, id: TableId) -> Option<Self> {
        let aggregate = catalog.tables.get(&id)?.table.continuous()?;
        let buckets = Some(catalog.replaced_buckets(id)).filter(|it| !it.is_empty())?;
        let windows = catalog.tables.get(&aggregate.source?)?.windows.values().map(|it| it.time);
        let windows = buckets.intersect(&windows.collect());
        Some(Self { switched: aggregate.switched, buckets, windows })
    }

    pub fn may_have_rows(&self) -> bool {
        !self.windows.is_empty()
    }
}

/// Those of each aggregate that this node has last compared. The lock is held during a comparison.
static TRIED: Mutex<BTreeMap<TableId, Arc<tokio::sync::Mutex<Option<Candidates>>>>> =
    Mutex::new(BTreeMap::new());

pub(super) fn forget_dropped(catalog: &Catalog) {
    TRIED.lock().retain(|id, _| catalog.tables.contains_key(id));
}

impl Filler {
    /// [Revives](Self::revive) buckets, unless this node has tried just the same.
    pub(super) async fn revive_once(&self) -> Result<()> {
        let tried = TRIED.lock().entry(self.id).or_default().clone();
        let mut tried = tried.lock().await;
        let candidates = Candidates::of(&self.engine.cluster().catalog(), self.id);
        if candidates.is_some() && candidates != *tried {
            self.revive().await?;
            *tried = candidates;
        }
        Ok(())
    }

    /// Tries all the buckets that [may be revived](trefoil_catalog::Catalog::replaced_buckets), a window at a time.
    pub async fn revive(&self) -> Result<()> {
        let mut left = TimeRange::default();
        while let Some(look) = self.look().await?
            && let replaced =
                look.snapshot.catalog.replaced_buckets(self.id).intersect(&left.into())
            && let Some(all) = replaced.hull()
            && let replaced =
                replaced.intersect(&look.first_job(&all.into(), 1).unwrap_or(all).into())
            && let Some(time) = replaced.hull()
        {
            let used =
                look.aggregate.continuous().map_or(0, |it| it.holdings.finals().iter().len());
            let most = MAX_RANGES.saturating_sub(used).max(FEW_RANGES);
            let kept = self.irreplaceable(&look, time).await?.coarsened(most, |_| true);
            let buckets = replaced.without(&kept);
            if !buckets.is_empty() {
                let step = Upkeep::Revive(self.id, look.snapshot.stamp, buckets);
                self.engine.cluster().change(Change::Upkeep(step)).await?;
            }
            left.first = time.last + 1;
        }
        Ok(())
    }

    /// The buckets of some time that have a stored row which the raw rows do not give.
    pub(super) async fn irreplaceable(&self, look: &Look, time: TimeRange) -> Result<TimeSet> {
        let table = &look.aggregate;
        let (name, start) = (sql_name(table), column_name(table, table.time));
        let counts = Query::new(&format!(
            "SELECT {start}, count(*) FROM {name} WHERE {start} BETWEEN $1 AND $2 GROUP BY 1 ORDER BY 1 LIMIT {BUCKETS_AT_ONCE}"
        ));
        let (mut left, mut kept) = (time, TimeSet::default());
        while !left.is_empty() {
            let Some(look) = self.look().await? else { return Ok(time.into()) };
            let answer = self.engine.run(&counts, ends_of(left), &self.with_trash(&look)).await?;
            let mut unmet =
                BTreeMap::from_iter(rows_of(answer).await?.iter().map(|it| counted(it)));
            let last = unmet
                .keys()
                .nth(BUCKETS_AT_ONCE - 1)
                .map_or(left.last, |&it| look.grid().bucket(it).last);
            Box::pin(self.in_pieces(&mut Work::Compare(&mut unmet), TimeRange { last, ..left }))
                .await?;
            let unmet = unmet.into_iter().filter(|it| it.1 != 0).map(|it| look.grid().bucket(it.0));
            kept = kept.iter().chain(unmet).collect();
            let Some(next) = last.checked_add(1) else { break };
            left.first = next;
        }
        Ok(kept)
    }

    /// Returns how many groups the piece has.
    pub(super) async fn compare_piece(
        &self,
        look: &Look,
        time: TimeRange,
        values: Values<'_>,
        unmet: &mut BTreeMap<i64, i64>,
    ) -> Result<usize> {
        let table = &look.aggregate;
        let (name, start) = (sql_name(table), column_name(table, table.time));
        let (mut columns, mut keys) = (String::new(), String::new());
        for (at, _) in table.declared() {
            // Not every type can be grouped by.
            let cast = if table.converted(at).is_some() { "::text" } else { "" };
            columns += &format!(", {}{cast} AS c{at}", column_name(table, at));
            keys += &format!(", c{at}");
        }
        let (mut parameters, mut is_own) = (ends_of(time), "true".to_owned());
        if let Some((key, values)) = values {
            is_own = format!("{} BETWEEN $3 AND $4", column_name(table, key.column));
            parameters.extend(values.map(ScalarValue::clone));
        }
        // The part applies to the first mention of the aggregate alone.
        let sql = format!(
            "SELECT bucket, count(*) FILTER (WHERE sides = 3), count(*) FROM (SELECT bucket, min(side) + max(side) AS sides FROM \
             (SELECT 1 AS side, {start} AS bucket{columns} FROM {name} WHERE {is_own} UNION ALL \
             SELECT 2, {start}{columns} FROM {name} WHERE {is_own} AND {start} BETWEEN $1 AND $2) AS found \
             GROUP BY bucket{keys}) AS groups GROUP BY bucket"
        );
        let aggregate_part = Some((self.id, AggregatePart::Computed(time)));
        let settings = Settings { aggregate_part, ..self.with_trash(look) };
        let (answer, mut groups) =
            (self.engine.run(&Query::new(&sql), parameters, &settings).await?, 0);
        for row in rows_of(answer).await? {
            let (bucket, met) = counted(&row);
            unmet.entry(bucket).and_modify(|it| *it -= met);
            groups += if let ScalarValue::Int64(Some(all)) = row[2] { all as usize } else { 0 };
        }
        Ok(groups)
    }

    /// The aggregate's own windows may come back from the trash, with their rows.
    fn with_trash(&self, look: &Look) -> Settings {
        Settings { with_expired: Some(self.id), ..look.settings() }
    }
}

/// The start of a bucket, and a count.
fn counted(row: &[ScalarValue]) -> (i64, i64) {
    match *row {
        [
            ScalarValue::TimestampMicrosecond(Some(start), _),
            ScalarValue::Int64(Some(count)),
            ..,
        ] => (start, count),
        _ => unreachable!("the queries begin with these"),
    }
}

//! Makes final buckets live again, if other windows than the ones that they came from have their rows.
//!
//! That is so when a table has been made anew and loaded with the old one's rows. The catalog cannot tell it from a
//! table that has one stray row there. So the buckets are computed, and must give every row that is stored for them.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use parking_lot::Mutex;
use trefoil_catalog::{Catalog, Change, Upkeep};
use trefoil_cluster::Settings;
use trefoil_model::{AggregatePart, Result, Stamp, TableId, TimeRange, TimeSet};
use trefoil_sql::Query;

use super::filler::{Filler, Look, column_name, ends_of, rows_of, sql_name};

/// The buckets that stay final among those of one window form at most so many ranges, since a query pays for each.
const MAX_RANGES: usize = 8;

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

/// Those of each aggregate that this node has last compared.
static TRIED: Mutex<BTreeMap<TableId, Candidates>> = Mutex::new(BTreeMap::new());

pub(super) fn forget_dropped(catalog: &Catalog) {
    TRIED.lock().retain(|id, _| catalog.tables.contains_key(id));
}

impl Filler {
    /// [Revives](Self::revive) buckets, unless this node has tried just the same.
    pub(super) async fn revive_once(&self) -> Result<()> {
        let candidates = Candidates::of(&self.engine.cluster().catalog(), self.id);
        if let Some(new) = candidates.filter(|it| TRIED.lock().get(&self.id) != Some(it)) {
            self.revive().await?;
            TRIED.lock().insert(self.id, new);
        }
        Ok(())
    }

    /// Tries all the buckets that [may be revived](trefoil_catalog::Catalog::replaced_buckets), a window at a time.
    pub async fn revive(&self) -> Result<()> {
        let mut left = TimeRange::default();
        while let Some(look) = self.look().await?
            && let replaced =
                look.snapshot.catalog.replaced_buckets(self.id).intersect(&left.into())
            && let Some(time) = look.first_job(&replaced, 1).or(replaced.iter().next())
        {
            let kept = self.irreplaceable(&look, time).await?.coarsened(MAX_RANGES, |_| true);
            let buckets = TimeSet::from(time).without(&kept);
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
        let (mut texts, mut keys) = (String::new(), String::new());
        for (at, _) in table.declared() {
            texts += &format!(", CAST({} AS text) AS c{at}", column_name(table, at));
            keys += &format!(", c{at}");
        }
        // The part applies to the first mention of the aggregate alone.
        let sql = format!(
            "SELECT DISTINCT bucket FROM (SELECT false AS is_stored, {start} AS bucket{texts} FROM {name} \
             UNION ALL SELECT true, {start}{texts} FROM {name} WHERE {start} BETWEEN $1 AND $2) AS found \
             GROUP BY bucket{keys} HAVING bool_and(is_stored)"
        );
        let aggregate_part = Some((self.id, AggregatePart::Computed(time)));
        let settings = Settings { aggregate_part, ..look.settings() };
        let answer = self.engine.run(&Query::new(&sql), ends_of(time), &settings).await?;
        let bucket = |row: Vec<ScalarValue>| match row[..] {
            [ScalarValue::TimestampMicrosecond(Some(start), _)] => look.grid().bucket(start),
            _ => time,
        };
        Ok(rows_of(answer).await?.into_iter().map(bucket).collect())
    }
}

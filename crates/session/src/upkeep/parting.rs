//! Brings an aggregate's stored buckets up to date before it is parted from its table.
//!
//! Afterwards they are all that it has, and what the next table's rows are [held against](super::revival).

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use trefoil_catalog::{Catalog, Redefinition};
use trefoil_model::{Result, Table, TableId, TimeRange, TimeSet};

use super::Filler;
use crate::Session;

/// A table must be dropped even if it is huge, or cannot be read.
const PATIENCE: Duration = Duration::from_secs(20);
const WINDOWS_AT_ONCE: usize = 8;

/// The aggregates that would no longer follow the same table after these changes.
pub(crate) fn parted_by(catalog: &Catalog, changes: &[Redefinition]) -> Vec<TableId> {
    let mut aggregates =
        Vec::from_iter(catalog.tables.values().filter(|it| outdated(&it.table).is_some()));
    if !aggregates.is_empty() {
        let after = catalog.with_uncommitted(changes, catalog.changed);
        let raw = |catalog: &Catalog, id, stamp| {
            let entry = catalog.tables.get(&id).filter(|it| it.name_at(stamp).is_some())?;
            Some(catalog.raw_table_of(&entry.table, stamp)?.id)
        };
        aggregates.retain(|it| {
            raw(catalog, it.id, catalog.changed) != raw(&after, it.id, catalog.changed)
        });
    }
    aggregates.iter().map(|it| it.id).collect()
}

/// The buckets that an aggregate can store again and has yet to, if there are any.
fn outdated(table: &Table) -> Option<TimeSet> {
    let holdings = &table.continuous().filter(|it| it.is_following)?.holdings;
    let buckets = holdings.to_renew_in(&TimeSet::all()).without(&holdings.finals());
    Some(buckets).filter(|it| !it.is_empty())
}

impl Session {
    /// Buckets that it fails to store stay as they last were.
    pub(crate) async fn renew_buckets(&self, aggregates: Vec<TableId>) {
        let deadline = Instant::now() + PATIENCE;
        for id in aggregates {
            if let Err(error) = Filler::new(&self.engine, &self.loads, id).renew(deadline).await {
                tracing::warn!("an aggregate leaves its table with outdated buckets: {error}");
            }
        }
    }
}

impl Filler {
    async fn renew(&self, deadline: Instant) -> Result<()> {
        let (mut left, mut windows, mut outcome) = (TimeRange::default(), 1, Ok(()));
        while let Some(look) = self.look().await?
            && let Some(buckets) = outdated(&look.aggregate)
            && let Some(time) = look.first_job(&buckets.intersect(&left.into()), windows)
        {
            // A job is not cut short, and may delete the stored rows, so it must be known to work in time.
            let trial = timeout_at(deadline, self.irreplaceable(&look, time)).await;
            let late =
                |_| trefoil_model::ErrorKind::Unavailable.error("they take too long to compute");
            match trial.map_err(late)? {
                Ok(_) => self.fill(|it, _| outdated(it), Duration::MAX, &mut { time }).await?,
                Err(error) => outcome = Err(error),
            }
            (left.first, windows) = (time.last + 1, WINDOWS_AT_ONCE.min(2 * windows));
        }
        outcome
    }
}

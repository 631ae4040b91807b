//! Finds where a write falls, for the [continuous aggregates](trefoil_model::Holdings) that must hear of it first.

use trefoil_catalog::{Catalog, Change, Footprint, Partition, Upkeep};
use trefoil_model::{
    ErrorKind, Expectation, OnConflict, Parts, Result, Stamp, TableId, TimeRange, TimeSet,
};

use super::lead::{LARGE_WRITE, Payload};
use crate::catalog::client::CatalogClient;
use crate::runtime::threads::blocking;

/// Enough for corrections that come with fresh rows not to seem to touch all that lies between them.
const MAX_RANGES: usize = 64;

impl Payload {
    /// It looks at the rows only if the table has a use for that. All of the window is right as well.
    pub(super) async fn footprint(&self, partition: &Partition, catalog: &Catalog) -> Footprint {
        let finals = || catalog.frozen_times(partition.table);
        let found = match self {
            // The commit has the footprints of staged parts.
            Self::Install(_) | Self::Stage(..) => Some(Footprint::default()),
            Self::Delete(delete) => Some(Footprint {
                times: delete.rows.time.intersect(partition.time).into(),
                read: Some(delete.counted.0),
                deletes: true,
            }),
            Self::Rows(..) if !catalog.watches_writes(partition.table) => None,
            Self::Rows(_, parts) if parts.size() < LARGE_WRITE => of_rows(parts, &finals()),
            Self::Rows(_, parts) => {
                let (parts, finals) = (parts.clone(), finals());
                blocking(move || of_rows(&parts, &finals)).await
            }
        };
        found.unwrap_or_else(|| Footprint { times: partition.time.into(), ..Footprint::default() })
    }

    /// Fails unless the aggregates of its table let it have this stamp, by a catalog that has every change below that.
    pub(super) async fn check_buckets(
        &self,
        catalog: &Catalog,
        table: TableId,
        mut footprint: Footprint,
        stamp: Stamp,
    ) -> Result<()> {
        if let Self::Rows(_, parts) = self
            && !footprint.deletes
            && !footprint.times.intersect(&catalog.frozen_times(table)).is_empty()
        {
            check_groups(catalog, table, parts).await?;
            footprint.read = Some(catalog.changed);
        }
        catalog.check_footprint(table, &footprint, stamp)
    }
}

impl CatalogClient {
    pub(super) async fn reopen_buckets(&self, table: TableId, times: TimeSet) -> Result<()> {
        let outcome = self.change(Change::Upkeep(Upkeep::Reopen(table, times))).await;
        // Whatever has become of that, the write has not been logged.
        outcome.map_err(|error| ErrorKind::Unavailable.error(error.message))
    }
}

/// Fails if one of these rows is in a group that an aggregate of their table has frozen.
pub(crate) async fn check_groups(catalog: &Catalog, table: TableId, parts: &Parts) -> Result<()> {
    let (frozen, is_small, parts) =
        (catalog.frozen(table), parts.size() < LARGE_WRITE, parts.clone());
    let check = move || {
        parts.iter().try_for_each(|part| {
            let unreadable = || ErrorKind::Internal.error("the keys of some rows do not decode");
            let (keys, rule, _) = part.keys_and_rule().ok_or_else(unreadable)?;
            frozen.iter().try_for_each(|it| it.check(&keys, &rule))
        })
    };
    if is_small { check() } else { blocking(check).await }
}

/// Covers some times and `more` in few ranges, without filling a gap that has any of the `finals`.
pub(crate) fn joined(
    times: &TimeSet,
    more: impl Iterator<Item = TimeRange>,
    finals: &TimeSet,
) -> TimeSet {
    let may_fill = |gap| finals.is_empty() || TimeSet::from(gap).intersect(finals).is_empty();
    TimeSet::from_iter(times.iter().chain(more)).coarsened(MAX_RANGES, may_fill)
}

/// It must not seem to touch the `finals` that lie between its rows.
fn of_rows(parts: &Parts, finals: &TimeSet) -> Option<Footprint> {
    let mut all = Footprint { deletes: true, ..Footprint::default() };
    for part in parts.iter() {
        let (mut times, rule) = part.times_and_rule()?;
        times.dedup();
        let times = times.into_iter().map(|time| TimeRange { first: time, last: time });
        all.times = joined(&all.times, times, finals);
        all.deletes &= matches!(rule, OnConflict::DeleteAsRead(_));
        if let Some(Expectation::AsRead(stamp)) = rule.expectation() {
            all.read = Some(stamp);
        }
    }
    Some(all)
}

//! `ALTER MATERIALIZED VIEW ... COMPUTE FROM`: a user says which table gives an aggregate's buckets, and from when on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, GroupKey, Result, Stamp, Table, TableId, TimeRange, TimeSet, View};

use crate::{Catalog, table_was_dropped};

/// Has a continuous aggregate compute its buckets from raw rows, even final ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recomputation {
    /// A time in the first such bucket.
    pub from: i64,
    /// For an aggregate that has no live table, its new query with that query's keys.
    pub query: Option<(View, Vec<GroupKey>)>,
}

impl Catalog {
    pub(crate) fn check_recomputation(
        &self,
        stamp: Stamp,
        id: TableId,
        Recomputation { from, query }: &Recomputation,
    ) -> Result<()> {
        let entry = self.tables.get(&id).filter(|it| it.dropped.is_none());
        let aggregate = &entry.ok_or_else(table_was_dropped)?.table;
        let (name, refusal) = (&aggregate.name, ErrorKind::NotPopulated);
        let raw = match (self.raw_table_of(aggregate, stamp), query) {
            (Some(raw), None) => raw,
            (None, Some((view, _))) => {
                let source = view.sources.first();
                source
                    .and_then(|it| self.table_at(&it.table, stamp))
                    .ok_or_else(table_was_dropped)?
            }
            (Some(raw), Some(_)) => {
                let message =
                    format!("\"{name}\" follows \"{}\", and keeps its query", raw.table.name);
                return Err(refusal.error(message).with_hint("Leave out AS and the query."));
            }
            (None, None) => {
                let hint = "Add AS and a query of the table that it is to follow.";
                return Err(refusal.error(format!("\"{name}\" has no table")).with_hint(hint));
            }
        };
        let holdings = &aggregate.continuous().ok_or_else(table_was_dropped)?.holdings;
        let last = self.accepted_times(&raw.table, stamp).first - 1;
        let expired = TimeSet::from(TimeRange { first: holdings.grid.bucket(*from).first, last });
        let at_stake = if query.is_some() { holdings.last_stored() } else { holdings.frozen() };
        if raw.table.retention.is_none() || expired.intersect(&at_stake).is_empty() {
            return Ok(());
        }
        let raw = &raw.table.name;
        Err(ErrorKind::TimeOutOfRange
            .error(format!(
                "stored buckets of \"{name}\" from that time on are past the retention of \"{raw}\""
            ))
            .with_hint("They would be lost. Name a later time, or raise the retention first."))
    }

    pub(crate) fn recompute(
        &mut self,
        stamp: Stamp,
        id: TableId,
        Recomputation { from, query }: &Recomputation,
    ) -> Result<()> {
        let entry = Arc::make_mut(self.table_mut(id)?);
        let mut table = Table::clone(&entry.table);
        let aggregate = table.continuous_mut().ok_or_else(table_was_dropped)?;
        let (finals, holdings) = (aggregate.holdings.finals(), &mut aggregate.holdings);
        if let Some((_, keys)) = query {
            // Its former table may be in the trash.
            holdings.lose_windows(stamp, id, &TimeSet::default(), &TimeSet::default());
            holdings.forget_purged(stamp, |_| TimeSet::default());
            (aggregate.keys, aggregate.is_following) = (keys.clone(), false);
        }
        holdings.recompute_from(stamp, *from);
        if let Some(((view, _), own)) = query.as_ref().zip(table.query_mut()) {
            own.clone_from(view);
        }
        entry.redefine(stamp, table);
        self.note_thawing(id, &finals);
        Ok(())
    }
}

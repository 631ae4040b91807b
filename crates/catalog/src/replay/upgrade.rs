//! Converts views, aggregates and the trash as format 18 begins.

use std::sync::Arc;

use trefoil_model::{Stamp, TableId};

use crate::{Catalog, TableEntry};

impl Catalog {
    /// Runs once, when all the changes of earlier formats have been replayed.
    pub(crate) fn upgrade_views(&mut self, stamp: Stamp) {
        self.tie_views(stamp);
        let raw_tables = self.tables.values().map(|it| (it.id, self.table_to_follow(it)));
        for (id, raw) in Vec::from_iter(raw_tables) {
            let entry = Arc::make_mut(self.tables.get_mut(&id).expect("it has just been found"));
            // Nothing has recorded all the statements that they have missed.
            entry.outdate_windows(|_| true);
            if entry.restoring.is_some() || entry.table.query().is_none() {
                continue;
            }
            let is_of_format_15 = entry.lineage.upgraded.is_some();
            if let Some(aggregate) = Arc::make_mut(&mut entry.table).continuous_mut() {
                entry.lineage.ties = raw.map(|raw| (0, raw)).into_iter().collect();
                // 0.2.0 could keep a bucket that its rows no longer give, and forgot that a reopened one was stored.
                if is_of_format_15 && raw.is_some() {
                    aggregate.holdings.outdate_live(stamp);
                }
            }
            let ties = entry.lineage.ties.clone();
            entry.untie(stamp, |at| !ties.contains_key(&at));
        }
        self.name_sources(stamp);
    }

    /// An aggregate's table, unless the aggregate has stopped following it, and has missed an expiry or a dropped column.
    fn table_to_follow(&self, entry: &TableEntry) -> Option<TableId> {
        let (aggregate, source) =
            (entry.table.continuous()?, entry.table.query()?.sources.first()?);
        let raw = self.tables.get(&aggregate.source?)?;
        let can_resume = raw.trash.changed <= aggregate.switched
            && raw.table.columns.starts_with(&source.stored)
            && !source.used.iter().any(|&at| raw.table.hides(at));
        (aggregate.is_following || can_resume).then_some(raw.id)
    }
}

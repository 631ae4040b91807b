//! Stored figures that a release before format 20 may have computed wrongly.
//!
//! As that format begins, every node computes them rightly. Live buckets are then computed again, and the rest is named in warnings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trefoil_model::{Problem, Severity, Stamp, View};

use crate::{Catalog, TableEntry};

/// The functions of which one call could be wrong.
const ALONE: &str = "greatest least bool_and bool_or every bit_and bit_or bit_xor approx_distinct";
/// Those of which two calls did not pair their elements.
const IN_PAIRS: &str = "array_agg string_agg nth_value";
/// Nothing can mend a final bucket, so its warning must end by itself.
const WARNING_LASTS: Duration = Duration::from_secs(30 * 86_400);

impl Catalog {
    /// Runs once, as format 20 begins.
    pub(crate) fn doubt_stored_figures(&mut self, stamp: Stamp) {
        let doubted = self.tables.values().filter(|it| self.may_be_miscomputed(it, stamp));
        for id in Vec::from_iter(doubted.map(|it| it.id)) {
            let entry = Arc::make_mut(self.tables.get_mut(&id).expect("it has just been found"));
            let is_mended = Arc::make_mut(&mut entry.table).continuous_mut().is_some_and(|it| {
                let live = it.holdings.live();
                if it.is_following {
                    it.holdings.reopen(stamp, &live);
                }
                it.is_following && it.holdings.frozen().is_empty()
            });
            entry.lineage.doubted = (!is_mended).then_some(stamp);
        }
    }

    /// Whether it has stored the answer of a query that calls such a function, be it in another view.
    fn may_be_miscomputed(&self, entry: &TableEntry, stamp: Stamp) -> bool {
        let own = entry.table.materialized().filter(|it| it.is_populated).map(|it| &it.view);
        let (mut left, mut seen) = (Vec::from_iter(own), BTreeSet::new());
        while let Some(View { text, sources, .. }) = left.pop() {
            if count_calls(text, ALONE) > 0 || count_calls(text, IN_PAIRS) > 1 {
                return true;
            }
            let names = sources.iter().map(|it| &it.table).filter(|it| seen.insert(*it));
            left.extend(names.filter_map(|it| self.table_at(it, stamp)?.table.query()));
        }
        false
    }

    /// A warning for each materialized view that may still hold such figures.
    pub fn doubted_figure_problems(&self) -> impl Iterator<Item = Problem> {
        let message = |entry: &Arc<TableEntry>| {
            let (name, since) = (&entry.table.name, entry.lineage.doubted?);
            let (rows, advice) = match entry.table.continuous() {
                Some(_) if self.changed > since.plus(WARNING_LASTS) => return None,
                Some(_) => {
                    ("final and kept buckets", "compare them with any copy of their raw rows")
                }
                None => ("rows", "refresh it"),
            };
            Some(format!(
                "the {rows} that \"{name}\" stored before the upgrade may be wrong, since its query calls a function that the changelog lists: {advice}"
            ))
        };
        let messages = self.tables_at(self.changed).filter_map(message);
        messages.map(|it| Severity::Warning.problem("doubted_figures", it))
    }
}

/// Counts too many where a literal looks like a call, or a comment follows such a word.
fn count_calls(sql: &str, names: &str) -> usize {
    let sql = sql.to_ascii_lowercase();
    let is_call = |(at, name): &(usize, &str)| {
        let after = sql[at + name.len()..].trim_start_matches('"').trim_start();
        !sql[..*at].ends_with(|it: char| it.is_alphanumeric() || it == '_')
            && ["(", "/*", "--"].iter().any(|it| after.starts_with(it))
    };
    names.split(' ').flat_map(|it| sql.match_indices(it)).filter(is_call).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_count() {
        for (sql, count) in [
            ("avg(GREATEST (value, 0)), pg_catalog.\"bool_or\"(ok), least/**/(a, b)", 3),
            ("min(value) AS least, max(value) AS greatest, at_least(2), every_day(time)", 0),
        ] {
            assert_eq!(count_calls(sql, ALONE), count, "{sql}");
        }
    }
}

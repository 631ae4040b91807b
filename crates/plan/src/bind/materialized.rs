//! Materialized views. A plain one is read like a table. A continuous aggregate is the union of the buckets that it
//! [holds](trefoil_model::Holdings), and of its query on the raw rows of the others.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, lit};
use trefoil_catalog::TableEntry;
use trefoil_model::{AggregatePart, ErrorKind, Materialized, TimeRange, TimeSet};
use trefoil_sql::failure::into_datafusion;

use super::stored::Stored;
use super::{Binder, Relation, filter};

/// Beyond so many, ranges of time share their scans and their conditions.
const FEW_RANGES: usize = 16;

impl Binder<'_> {
    /// The rows of a materialized view, with the columns at these positions under these names.
    pub(super) fn materialized(
        &mut self,
        name: &str,
        (entry, materialized): (&Arc<TableEntry>, &Materialized),
        shown: &[(usize, String)],
    ) -> Result<Stored> {
        let snapshot = self.planner.snapshot.expect("the view was found in it");
        let raw_table = snapshot.catalog.raw_table_of(&entry.table, snapshot.stamp);
        let part = self.aggregate_part.take_if(|it| it.0 == entry.id).map(|it| it.1);
        // A refresh reads none of its rows.
        if !matches!(part, Some(AggregatePart::Computed(_))) {
            self.planner.clearance.check_not_withheld(entry).map_err(into_datafusion)?;
        }
        let none = TimeSet::default();
        let (stored, computed) =
            match (part, materialized.continuous.as_ref().map(|it| &it.holdings)) {
                (Some(AggregatePart::STORED), _) => (TimeSet::all(), none),
                (Some(AggregatePart::Computed(time)), _) => (none, time.into()),
                (_, None) if materialized.is_populated => (TimeSet::all(), none),
                (_, None) => {
                    let message = format!(
                        "materialized view \"{}\" has not been populated",
                        entry.table.name
                    );
                    let error = ErrorKind::NotPopulated.error(message);
                    return Err(into_datafusion(error.with_hint("Run REFRESH MATERIALIZED VIEW.")));
                }
                (Some(AggregatePart::Deletable), Some(holdings)) => (holdings.deletable(), none),
                (part, Some(holdings)) => {
                    let (stored, computed) =
                        match raw_table.map(|it| self.planner.own_writes(it.id)) {
                            Some(Some(own)) => holdings.stored_and_computed_with(&own.times),
                            Some(None) => holdings.stored_and_computed(),
                            None => (holdings.last_stored(), none),
                        };
                    (
                        stored.without(&part.map(|_| holdings.deletable()).unwrap_or_default()),
                        computed,
                    )
                }
            };

        let mut branches = Vec::new();
        if computed.is_empty() || !stored.is_empty() {
            let rows = self.declared(name, entry.clone(), shown.into())?;
            let rows = self.only_at(rows, &stored)?;
            if computed.is_empty() {
                // What a query may leave out of its `GROUP BY` must not depend on what is stored.
                return Ok(Stored { key: Vec::new(), ..rows });
            }
            branches.push(rows.relation);
        }
        let around = self.typer.conventions;
        if materialized.continuous.is_some() {
            self.typer.conventions.date_order = materialized.view.date_order;
        }
        for time in computed.coarsened(FEW_RANGES, |_| true).iter() {
            self.raw_time =
                materialized.continuous.as_ref().map(|_| computed.intersect(&time.into()));
            let rows = self.view_as(&entry.table, &materialized.view, shown, 0)?;
            branches.push(Relation { order: Vec::new(), ..rows });
        }
        self.typer.conventions = around;
        self.union_all(branches).map(Stored::without_key)
    }

    /// A table's rows of some times.
    pub(super) fn only_at(&self, mut rows: Stored, times: &TimeSet) -> Result<Stored> {
        let time = &rows.identity[0].expr;
        let DataType::Timestamp(_, zone) = self.type_of(time)? else {
            unreachable!("a stored key begins with the time");
        };
        let at = |micros| lit(ScalarValue::TimestampMicrosecond(Some(micros), zone.clone()));
        let outside =
            |gap: TimeRange| time.clone().lt(at(gap.first)).or(time.clone().gt(at(gap.last)));
        let mut conditions: Vec<Expr> = match times.iter().len() <= FEW_RANGES {
            true => times.gaps().map(outside).collect(),
            false => vec![is_among(time, &Vec::from_iter(times.iter()), &at)],
        };
        match times.hull() {
            None => conditions.push(lit(false)),
            Some(TimeRange { first, last }) => {
                conditions.extend((first > i64::MIN).then(|| time.clone().gt_eq(at(first))));
                conditions.extend((last < i64::MAX).then(|| time.clone().lt_eq(at(last))));
            }
        }
        rows.relation.plan = filter(rows.relation.plan, conditions)?;
        Ok(rows)
    }
}

/// Searches some ranges, which are in order, for a time that is not before the first.
fn is_among(time: &Expr, ranges: &[TimeRange], at: &impl Fn(i64) -> Expr) -> Expr {
    let (earlier, later) = ranges.split_at(ranges.len() / 2);
    if earlier.is_empty() {
        return time.clone().lt_eq(at(later[0].last));
    }
    let [then, otherwise] = [earlier, later].map(|it| Box::new(is_among(time, it, at)));
    let is_earlier = Box::new(time.clone().lt(at(later[0].first)));
    Expr::Case(Case::new(None, vec![(is_earlier, then)], Some(otherwise)))
}

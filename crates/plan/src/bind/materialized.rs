//! Materialized views. A plain one is read like a table. A continuous aggregate is the union of the buckets that it
//! [holds](trefoil_model::Holdings), and of its query on the raw rows of the others. Its kept groups
//! are read as they are stored, in whichever bucket.

use std::collections::BTreeMap;
use std::ops::Not;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, lit};
use trefoil_catalog::TableEntry;
use trefoil_model::{
    AggregatePart, Continuous, ErrorKind, Materialized, Table, TagSet, TimeRange, TimeSet,
};
use trefoil_sql::failure::into_datafusion;

use super::stored::Stored;
use super::{Binder, Relation, filter};
use crate::scope::{balanced, in_set};

/// Beyond so many, ranges of time share their scans and their conditions.
const FEW_RANGES: usize = 16;

/// Series, by the values of the tags at some positions, each with some times.
type Series = Vec<(BTreeMap<usize, TagSet>, TimeSet)>;

/// A table's rows of some times, with those of some series and without those of others.
#[derive(Default)]
pub(super) struct Selection {
    times: TimeSet,
    with: Series,
    without: Series,
}

/// The groups that an aggregate keeps at some times, by its own columns.
fn kept_at(aggregate: Option<&Continuous>, times: &TimeSet) -> Series {
    let all = aggregate.into_iter().flat_map(|it| it.holdings.kept_groups());
    let some = all.map(|(groups, buckets)| (groups, buckets.intersect(times)));
    some.filter(|it| !it.1.is_empty())
        .map(|(groups, buckets)| (groups.0.clone(), buckets))
        .collect()
}

/// The raw rows from which an aggregate computes the buckets of some times.
fn raw_rows(aggregate: &Continuous, times: TimeSet) -> Selection {
    let raw = |(column, values)| {
        Some((aggregate.keys.iter().find(|it| it.column == column)?.tag?, values))
    };
    let without = kept_at(Some(aggregate), &times).into_iter();
    let without =
        without.map(|(keys, buckets)| (keys.into_iter().filter_map(raw).collect(), buckets));
    Selection { without: without.collect(), times, ..Selection::default() }
}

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
        let part = part.as_ref();
        // A refresh reads none of its rows.
        if !matches!(part, Some(AggregatePart::Computed(_))) {
            self.planner.clearance.check_not_withheld(entry).map_err(into_datafusion)?;
        }
        let none = TimeSet::default();
        let (stored, computed) =
            match (part, materialized.continuous.as_ref().map(|it| &it.holdings)) {
                (Some(&AggregatePart::STORED), _) => (TimeSet::all(), none),
                (Some(&(AggregatePart::Computed(time) | AggregatePart::OfSeries(time, _))), _) => {
                    (none, time.into())
                }
                (Some(AggregatePart::Kept(_)), _) => (none.clone(), none),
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

        let aggregate = materialized.continuous.as_ref();
        let (with, without) = match part {
            None | Some(AggregatePart::Deletable) => {
                (kept_at(aggregate, &TimeSet::all().without(&stored)), Series::new())
            }
            Some(&AggregatePart::Kept(time)) => (kept_at(aggregate, &time.into()), Series::new()),
            Some(AggregatePart::Live) => (Series::new(), kept_at(aggregate, &stored)),
            Some(AggregatePart::Computed(_) | AggregatePart::OfSeries(..)) => Default::default(),
        };

        let mut branches = Vec::new();
        if computed.is_empty() || !stored.is_empty() || !with.is_empty() {
            let rows = self.declared(name, entry.clone(), shown.into())?;
            let rows =
                self.selected(&entry.table, rows, &Selection { times: stored, with, without })?;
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
        // Only these need a condition on tags, which replicas may not be able to aggregate under.
        let mixed = aggregate.map(|it| it.holdings.partly_kept()).unwrap_or_default();
        let parts = [computed.without(&mixed), computed.intersect(&mixed)];
        for times in parts.iter().flat_map(in_few_scans) {
            self.raw_rows = match part {
                Some(AggregatePart::OfSeries(_, tags)) => {
                    Some(Selection { with: vec![(tags.clone(), times)], ..Selection::default() })
                }
                _ => aggregate.map(|it| raw_rows(it, times)),
            };
            let rows = self.view_as(&entry.table, &materialized.view, shown, 0)?;
            branches.push(Relation { order: Vec::new(), ..rows });
        }
        self.typer.conventions = around;
        self.union_all(branches).map(Stored::without_key)
    }

    /// Some of a table's rows.
    pub(super) fn selected(
        &self,
        table: &Table,
        mut rows: Stored,
        Selection { times, with, without }: &Selection,
    ) -> Result<Stored> {
        let time = &rows.identity[0].expr;
        let DataType::Timestamp(_, zone) = self.type_of(time)? else {
            unreachable!("a stored key begins with the time");
        };
        let at = |micros| lit(ScalarValue::TimestampMicrosecond(Some(micros), zone.clone()));
        let of_tag = |(&column, values): (&usize, &TagSet)| {
            let tag =
                table.tags.iter().position(|&it| it == column).expect("groups are kept by tags");
            in_set(rows.identity[1 + tag].expr.clone(), &table.columns[column].ty.arrow(), values)
        };
        let any_of = |series: &Series| {
            let each = series.iter().map(|(tags, times)| {
                let all = tags.iter().map(of_tag).chain(is_within(time, times, &at));
                balanced(all.collect(), Expr::and, true)
            });
            balanced(each.collect(), Expr::or, false)
        };
        let mut conditions =
            is_within(time, &with.iter().fold(times.clone(), |all, it| all.union(&it.1)), &at);
        if !with.is_empty() {
            conditions
                .push(balanced(is_within(time, times, &at), Expr::and, true).or(any_of(with)));
        }
        conditions.extend((!without.is_empty()).then(|| any_of(without).not()));
        rows.relation.plan = filter(rows.relation.plan, conditions)?;
        Ok(rows)
    }
}

/// Cuts some times into a few sets, each of which lies apart from the others.
fn in_few_scans(times: &TimeSet) -> Vec<TimeSet> {
    times.coarsened(FEW_RANGES, |_| true).iter().map(|it| times.intersect(&it.into())).collect()
}

/// The conditions under which a time is one of some.
fn is_within(time: &Expr, times: &TimeSet, at: &impl Fn(i64) -> Expr) -> Vec<Expr> {
    let outside = |gap: TimeRange| time.clone().lt(at(gap.first)).or(time.clone().gt(at(gap.last)));
    let mut conditions: Vec<Expr> = match times.iter().len() <= FEW_RANGES {
        true => times.gaps().map(outside).collect(),
        false => vec![is_among(time, &Vec::from_iter(times.iter()), at)],
    };
    match times.hull() {
        None => conditions.push(lit(false)),
        Some(TimeRange { first, last }) => {
            conditions.extend((first > i64::MIN).then(|| time.clone().gt_eq(at(first))));
            conditions.extend((last < i64::MAX).then(|| time.clone().lt_eq(at(last))));
        }
    }
    conditions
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

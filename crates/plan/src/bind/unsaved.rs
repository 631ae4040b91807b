//! A table as the transaction sees it whose [changes](Unsaved) to it have yet to be saved.
//!
//! Those come to one row for each key that they touch. The stored rows with such keys are left out, and these take
//! their place, completed from them in the columns that no change has set.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::{cast, interleave};
use arrow::datatypes::Schema;
use datafusion::catalog::MemTable;
use datafusion::common::{Column, JoinType, Result, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource, lit, when};
use trefoil_cluster::Unsaved;
use trefoil_model::{ColumnRole, Deletion, EncodedRows, OnConflict, Rows, Table, Tag};
use trefoil_sql::failure::into_datafusion;

use super::{Binder, Relation, filter, project};
use crate::provenance::CHANGED;

/// The part and the row that a value comes from. Without one it is null.
type Origin = Option<(usize, usize)>;

/// For each of a row's values, its origin, and whether it replaces a stored one. A deleted row has none.
type Net = Option<Vec<(Origin, bool)>>;

impl Binder<'_> {
    /// Like [`Self::scan`].
    pub(super) fn scan_with(
        &mut self,
        name: &str,
        (table, source): (&Table, Arc<dyn TableSource>),
        unsaved: &Unsaved,
    ) -> Result<Relation> {
        let schema = source.schema();
        let named = |columns: Vec<Expr>| {
            Vec::from_iter(
                columns.into_iter().zip(schema.fields()).map(|(it, field)| it.alias(field.name())),
            )
        };
        let stored = |this: &mut Self| {
            let plan = this.scan(&format!("{name}#stored"), source.clone())?.plan;
            match &unsaved.series {
                Some(series) => only(!covers(series, table, &plan)?, table, plan),
                None => Ok(plan),
            }
        };
        let by_key = |left: LogicalPlan, right: LogicalPlan, kind| {
            let key = |plan: &LogicalPlan| {
                let all = plan.schema().columns();
                Vec::from_iter([table.time].iter().chain(&table.tags).map(|&at| all[at].clone()))
            };
            let keys = (key(&left), key(&right));
            LogicalPlanBuilder::from(left).join(right, kind, keys, None)?.build()
        };
        let mut plan = stored(self)?;
        if !unsaved.parts.is_empty() {
            let (batch, is_whole) = net_rows(table, &schema, &unsaved.parts)?;
            let rows =
                provider_as_source(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?));
            let own = |this: &mut Self| {
                this.scan(&format!("{name}#unsaved"), rows.clone()).map(|it| it.plan)
            };
            let joined = by_key(plan, own(self)?, JoinType::Left)?;
            let exists = joined.schema().columns().pop().expect("that is the last column");
            let untouched = only(Expr::from(exists).is_null(), table, joined)?;
            let columns = Vec::from_iter(untouched.schema().columns().into_iter().map(Expr::from));
            let untouched = project(untouched, named(columns))?;

            let (changed, width) = (own(self)?, schema.fields().len());
            let mut columns =
                Vec::from_iter(changed.schema().columns().into_iter().map(Expr::from));
            let mut changed = filter(changed, columns.pop())?;
            let are_set = columns.split_off(width);
            if !is_whole {
                let stored = stored(self)?;
                let old = Vec::from_iter(stored.schema().columns().into_iter().map(Expr::from));
                changed = by_key(changed, stored, JoinType::Left)?;
                for (&at, is_set) in table.values.iter().zip(are_set) {
                    let is_new = is_set.or(old[table.time].clone().is_null());
                    columns[at] = when(is_new, columns[at].clone()).otherwise(old[at].clone())?;
                }
            }
            plan = LogicalPlanBuilder::from(untouched)
                .union(project(changed, named(columns))?)?
                .build()?;
        }
        let qualifier = self.new_qualifier(&format!("{name}{CHANGED}"));
        let plan = LogicalPlanBuilder::from(plan).alias(qualifier)?.build()?;
        Ok(Relation { columns: self.declare_all(&plan), plan, order: Vec::new() })
    }
}

/// The table's columns, with which a plan begins, of the rows that meet a condition. The optimiser may test the others
/// first, so their values are made null: a deleted row must not fail a query.
fn only(condition: Expr, table: &Table, plan: LogicalPlan) -> Result<LogicalPlan> {
    let guarded = |(at, column): (usize, Column)| match table.role(at) {
        ColumnRole::Value(_) => Ok(when(condition.clone(), column.clone().into())
            .end()?
            .alias_qualified(column.relation, column.name)),
        _ => Ok(column.into()),
    };
    let columns = plan.schema().columns().into_iter().take(table.columns.len());
    let columns = columns.enumerate().map(guarded).collect::<Result<_>>()?;
    project(filter(plan, [condition])?, columns)
}

/// The condition for a row of a scan to be among those of a deletion.
fn covers(deletion: &Deletion, table: &Table, scan: &LogicalPlan) -> Result<Expr> {
    let within = |at: usize, first: Bound<&Tag>, last: Bound<&Tag>| -> Result<Expr> {
        let (qualifier, field) = scan.schema().qualified_field(at);
        let column = || Expr::from(Column::from((qualifier, field)));
        let value = |tag| scalar(tag).cast_to(field.data_type()).map(lit);
        let above = match first {
            Bound::Included(tag) => column().gt_eq(value(tag)?),
            Bound::Excluded(tag) => column().gt(value(tag)?),
            Bound::Unbounded => lit(true),
        };
        Ok(match last {
            Bound::Included(tag) => above.and(column().lt_eq(value(tag)?)),
            Bound::Excluded(tag) => above.and(column().lt(value(tag)?)),
            Bound::Unbounded => above,
        })
    };
    let end = |time, open| {
        if time == open { Bound::Unbounded } else { Bound::Included(Tag::Integer(time)) }
    };
    let (first, last) = (end(deletion.time.first, i64::MIN), end(deletion.time.last, i64::MAX));
    let mut all = within(table.time, first.as_ref(), last.as_ref())?;
    for (&at, set) in &deletion.tags {
        let mut any = lit(false);
        for (first, last) in &set.0 {
            any = any.or(within(at, first.as_ref(), last.as_ref())?);
        }
        all = all.and(any);
    }
    Ok(all)
}

fn scalar(tag: &Tag) -> ScalarValue {
    match tag {
        Tag::Integer(integer) => (*integer).into(),
        Tag::Text(text) => (**text).into(),
    }
}

/// What some parts come to for each key, in the order of the keys.
fn net(table: &Table, parts: &[Rows]) -> BTreeMap<(i64, Vec<Tag>), Net> {
    let mut all = BTreeMap::<_, Net>::new();
    for (part, rows) in parts.iter().enumerate() {
        for place @ (burst, row) in rows.keys.rows() {
            let tags = (0..table.tags.len()).map(|tag| rows.keys.tag(tag, place).clone());
            let key = (rows.keys.times[burst], Vec::from_iter(tags));
            let before = all.get(&key);
            let cell = |value: usize| {
                let origin =
                    rows.values.get(value).filter(|it| it.is_valid(row)).map(|_| (part, row));
                match (before, rows.on_conflict.of(value).keeps(false, origin.is_none())) {
                    (Some(Some(earlier)), true) => earlier[value],
                    (None, true) => (origin, false),
                    (Some(None), _) | (_, false) => (origin, true),
                }
            };
            let deletes = matches!(rows.on_conflict, OnConflict::DeleteAsRead(_));
            let after = (!deletes).then(|| (0..table.values.len()).map(cell).collect());
            all.insert(key, after);
        }
    }
    all
}

/// The same as a batch. It has the table's columns, then whether each value is set, and last whether the row exists.
/// Also says whether all values are set.
fn net_rows(table: &Table, schema: &Schema, parts: &[EncodedRows]) -> Result<(RecordBatch, bool)> {
    let parts: trefoil_model::Result<Vec<_>> = parts.iter().map(EncodedRows::decode).collect();
    let parts = parts.map_err(into_datafusion)?;
    let net = net(table, &parts);
    let cells =
        |value: usize| net.values().map(move |it| it.as_ref().map_or((None, true), |it| it[value]));
    let mut columns = Vec::<ArrayRef>::new();
    for (at, field) in schema.fields().iter().enumerate() {
        let array = match table.role(at) {
            ColumnRole::Time => Arc::new(Int64Array::from_iter_values(net.keys().map(|it| it.0))),
            ColumnRole::Tag(tag) => {
                ScalarValue::iter_to_array(net.keys().map(|it| scalar(&it.1[tag])))?
            }
            ColumnRole::Value(value) => {
                let null = new_null_array(&table.columns[at].ty.arrow(), 1);
                let arrays = parts.iter().map(|it| it.values.get(value).unwrap_or(&null));
                let arrays = Vec::from_iter(arrays.chain([&null]).map(|it| &**it));
                interleave(
                    &arrays,
                    &Vec::from_iter(cells(value).map(|it| it.0.unwrap_or((parts.len(), 0)))),
                )?
            }
        };
        columns.push(cast(&array, field.data_type())?);
    }
    let mut is_whole = true;
    for value in 0..table.values.len() {
        is_whole &= cells(value).all(|it| it.1);
        columns.push(Arc::new(BooleanArray::from_iter(cells(value).map(|it| Some(it.1)))));
    }
    columns.push(Arc::new(BooleanArray::from_iter(net.values().map(|it| Some(it.is_some())))));
    let fields = columns.into_iter().enumerate().map(|(at, array)| (at.to_string(), array));
    Ok((RecordBatch::try_from_iter(fields)?, is_whole))
}

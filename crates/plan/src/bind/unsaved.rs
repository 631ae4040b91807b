//! A table as the transaction sees it whose [changes](Unsaved) to it have yet to be saved.
//!
//! Those come to one row for each key that they touch. The stored rows with such keys are left out, and these take
//! their place, completed from them in the columns that no change has set.

use std::collections::BTreeMap;
use std::mem::take;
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
use trefoil_model::{
    ColumnRole, Deletion, EncodedRows, OnConflict, Rows, Table, Tag, TimeRange, TimeSet,
};
use trefoil_sql::failure::into_datafusion;

use super::{Binder, Relation, filter, project};
use crate::provenance::CHANGED;

/// A condition compares a tag with up to so many values.
const FEW_TAGS: usize = 32;

/// The part and the row that a value comes from. Without one it is null.
type Origin = Option<(usize, usize)>;

/// What becomes of one of a row's values.
#[derive(Clone, Copy)]
struct Cell {
    /// Its value if it is set, or if no row is stored.
    origin: Origin,
    is_set: bool,
    /// Otherwise, what takes the place of a stored null.
    filler: Origin,
}

impl Cell {
    fn set(origin: Origin) -> Self {
        Self { origin, is_set: true, filler: None }
    }
}

/// A deleted row has no cells.
type Net = Option<Vec<Cell>>;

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
                Some(series) => this.without(name, series, table, plan),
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
            let NetRows { batch, is_whole, fillers } = net_rows(table, &schema, &unsaved.parts)?;
            let rows = source_of(batch)?;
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
            let further = columns.split_off(width);
            if !is_whole {
                let stored = stored(self)?;
                let old = Vec::from_iter(stored.schema().columns().into_iter().map(Expr::from));
                changed = by_key(changed, stored, JoinType::Left)?;
                for (&at, is_set) in table.values.iter().zip(&further) {
                    let is_new = is_set.clone().or(old[table.time].clone().is_null());
                    let mut value = when(is_new, columns[at].clone());
                    if let Some(filler) = fillers.get(&at) {
                        value =
                            value.when(old[at].clone().is_null(), further[filler - width].clone());
                    }
                    columns[at] = value.otherwise(old[at].clone())?;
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

    /// The rows of a scan that a deletion leaves. Its long lists of tags are joined to them.
    fn without(
        &mut self,
        name: &str,
        deletion: &Deletion,
        table: &Table,
        mut plan: LogicalPlan,
    ) -> Result<LogicalPlan> {
        let (mut rest, mut lists) = (deletion.clone(), Vec::new());
        if !rest.listed.is_empty() {
            lists.push((take(&mut rest.listed), Vec::from_iter(take(&mut rest.combinations))));
        }
        for (&at, set) in deletion.tags.iter().filter(|it| it.1.0.len() > FEW_TAGS) {
            if let Some(points) = set.points() {
                lists.push((vec![at], points.into_iter().map(|it| vec![it.clone()]).collect()));
                rest.tags.remove(&at);
            }
        }
        if lists.iter().any(|it| it.1.is_empty()) {
            return Ok(plan);
        }
        let (mut is_covered, scan) = (covers(&rest, table, &plan)?, plan.schema().clone());
        for (tags, combinations) in lists {
            let mut columns = Vec::<ArrayRef>::new();
            for (place, &at) in tags.iter().enumerate() {
                let array =
                    ScalarValue::iter_to_array(combinations.iter().map(|it| scalar(&it[place])))?;
                columns.push(cast(&array, scan.field(at).data_type())?);
            }
            let list = self.scan(&format!("{name}#deleted"), source_of(batch_of(columns)?)?)?.plan;
            let own = Vec::from_iter(tags.iter().map(|&at| Column::from(scan.qualified_field(at))));
            let listed = list.schema().columns();
            is_covered = is_covered.and(Expr::from(listed[0].clone()).is_not_null());
            plan = LogicalPlanBuilder::from(plan)
                .join(list, JoinType::Left, (own, listed), None)?
                .build()?;
        }
        only(!is_covered, table, plan)
    }
}

/// Times among which all the changes lie.
pub(super) fn times_of(unsaved: &Unsaved) -> Result<TimeSet> {
    let mut all = Vec::from_iter(unsaved.series.iter().map(|it| it.time));
    for part in &unsaved.parts {
        let rows = part.decode().map_err(into_datafusion)?;
        all.extend(rows.keys.times.iter().map(|&time| TimeRange { first: time, last: time }));
    }
    Ok(all.into_iter().collect())
}

fn batch_of(columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    let fields = columns.into_iter().enumerate().map(|(at, array)| (at.to_string(), array));
    Ok(RecordBatch::try_from_iter(fields)?)
}

fn source_of(batch: RecordBatch) -> Result<Arc<dyn TableSource>> {
    Ok(provider_as_source(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?)))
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
                let rule = rows.on_conflict.of(value);
                let filler = origin.filter(|_| !rule.keeps(true, false));
                match (before, rule.keeps(false, origin.is_none())) {
                    (Some(Some(earlier)), true) => {
                        let it = earlier[value];
                        Cell { origin: it.origin.or(filler), filler: it.filler.or(filler), ..it }
                    }
                    (None, true) => Cell { origin, is_set: false, filler },
                    (Some(None), _) | (_, false) => Cell::set(origin),
                }
            };
            let deletes = matches!(rows.on_conflict, OnConflict::DeleteAsRead(_));
            let after = (!deletes).then(|| (0..table.values.len()).map(cell).collect());
            all.insert(key, after);
        }
    }
    all
}

/// The same as a batch.
struct NetRows {
    /// It has the table's columns, then whether each value is set, any fillers, and last whether the row exists.
    batch: RecordBatch,
    /// Whether all values are set.
    is_whole: bool,
    /// Where the batch has the fillers for some of the table's columns.
    fillers: BTreeMap<usize, usize>,
}

fn net_rows(table: &Table, schema: &Schema, parts: &[EncodedRows]) -> Result<NetRows> {
    let parts: trefoil_model::Result<Vec<_>> = parts.iter().map(EncodedRows::decode).collect();
    let parts = parts.map_err(into_datafusion)?;
    let net = net(table, &parts);
    let cells = |value: usize| {
        net.values().map(move |it| it.as_ref().map_or(Cell::set(None), |it| it[value]))
    };
    let gather = |value: usize, pick: fn(Cell) -> Origin| {
        let null = new_null_array(&table.columns[table.values[value]].ty.arrow(), 1);
        let arrays = parts.iter().map(|it| it.values.get(value).unwrap_or(&null));
        let arrays = Vec::from_iter(arrays.chain([&null]).map(|it| &**it));
        interleave(
            &arrays,
            &Vec::from_iter(cells(value).map(|it| pick(it).unwrap_or((parts.len(), 0)))),
        )
    };
    let mut columns = Vec::<ArrayRef>::new();
    for (at, field) in schema.fields().iter().enumerate() {
        let array = match table.role(at) {
            ColumnRole::Time => Arc::new(Int64Array::from_iter_values(net.keys().map(|it| it.0))),
            ColumnRole::Tag(tag) => {
                ScalarValue::iter_to_array(net.keys().map(|it| scalar(&it.1[tag])))?
            }
            ColumnRole::Value(value) => gather(value, |it| it.origin)?,
        };
        columns.push(cast(&array, field.data_type())?);
    }
    let mut is_whole = true;
    for value in 0..table.values.len() {
        is_whole &= cells(value).all(|it| it.is_set);
        columns.push(Arc::new(BooleanArray::from_iter(cells(value).map(|it| Some(it.is_set)))));
    }
    let mut fillers = BTreeMap::new();
    for (value, &at) in table.values.iter().enumerate() {
        if cells(value).any(|it| it.filler.is_some()) {
            fillers.insert(at, columns.len());
            columns.push(cast(&gather(value, |it| it.filler)?, schema.field(at).data_type())?);
        }
    }
    columns.push(Arc::new(BooleanArray::from_iter(net.values().map(|it| Some(it.is_some())))));
    Ok(NetRows { batch: batch_of(columns)?, is_whole, fillers })
}

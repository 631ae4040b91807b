//! Leaves an aggregate over a scan to the store, which caches its tiles and uses its summaries.
//!
//! Any aggregate qualifies whose expressions are deterministic and [bounded](trefoil_dialect::bounded). It is
//! taken apart into a [`Grouping`]: its `keys`, its `conditions` and its `functions`, each sorted
//! by what it depends on. It then reads a scan of the groups in place of the rows. Mostly that leaves
//! it nothing to do, and it becomes a projection. A window that only picks the `latest` rows reads
//! such a scan too, and so do an `outer` aggregate over a chart's groups, one over `bands`, one over `joined` rows, and a filter on the `steps` from row to row.

mod bands;
mod calendar;
mod conditions;
pub(crate) mod constants;
mod distinct;
mod functions;
mod grid;
pub mod inline;
mod joined;
mod keys;
mod latest;
mod outer;
pub mod ranking;
pub mod rows;
mod steps;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, TableScan,
};
use trefoil_model::{Function, Grid, Grouping, Measure, Operand, Table, TimeRange, WHOLE_NUMBER};
use trefoil_scan::serve::{Encoded, encode_formula};
use trefoil_scan::states::ZoneStates;

use super::table::{GroupedTable, UserTable};

/// Each is evaluated for every batch of rows, and decoded by every node that is asked.
const MAX_FORMULAS: usize = 128;
/// The store runs formulas on whole batches, perhaps on a panel's thread, and cannot be stopped within
/// one. Those that together make more than this of a row are left to a scan, which takes smaller steps.
const MAX_ROW_BYTES: usize = 3 << 10;

/// The same plan, with each such aggregate left to the store if `admits` its scan.
pub fn rewrite(
    plan: LogicalPlan,
    states: &ZoneStates,
    admits: impl Fn(&UserTable, &TableScan, &Grouping) -> bool,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| {
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some(early) = joined::Early::find(aggregate, states)
            && let Some(table) = UserTable::of(early.path.scan)
            && admits(table, early.path.scan, &early.found.request.grouping)
        {
            return early.plan(aggregate, table).map(Transformed::yes);
        }
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some((scan, found)) = Written::as_one(aggregate)
                .and_then(|it| Some((it.scan, Found::of(it, states)?)))
                .or_else(|| outer::find(aggregate, states))
            && let Some(table) = UserTable::of(scan)
            && admits(table, scan, &found.request.grouping)
        {
            return found.plan(aggregate, table, scan).map(Transformed::yes);
        }
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some(banded) = bands::Banded::find(aggregate, states)
            && let Some(table) = UserTable::of(banded.scan)
            && admits(table, banded.scan, &banded.found.request.grouping)
        {
            return banded.plan(aggregate, table).map(Transformed::yes);
        }
        if let LogicalPlan::Filter(filter) = &node
            && let Some((scan, request, columns)) = latest::find(filter, states)
            && let Some(table) = UserTable::of(scan)
            && admits(table, scan, &request.grouping)
        {
            let (answer, schema) = (request.schema(), scan.projected_schema.clone());
            let input = request.scan(answer, table, scan)?;
            let rows = Projection::try_new_with_schema(named(columns, &schema), input, schema)?;
            return node.transform_up(|below| match below {
                LogicalPlan::TableScan(_) => {
                    Ok(Transformed::yes(LogicalPlan::Projection(rows.clone())))
                }
                other => Ok(Transformed::no(other)),
            });
        }
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some((found, keys)) = steps::Found::counted(aggregate, states)
            && let Some(table) = UserTable::of(found.scan)
            && admits(table, found.scan, &found.request.grouping)
        {
            return found.counts(table, aggregate, keys).map(Transformed::yes);
        }
        if let LogicalPlan::Filter(filter) = &node
            && let Some(found) = steps::Found::listed(filter, states)
            && let Some(table) = UserTable::of(found.scan)
            && admits(table, found.scan, &found.request.grouping)
            && let Some(rows) = found.rows(table)?
        {
            return node.transform_up(|below| match below {
                LogicalPlan::Window(_) => Ok(Transformed::yes(rows.clone())),
                other => Ok(Transformed::no(other)),
            });
        }
        Ok(Transformed::no(node))
    })
}

/// The buckets that an expression over a table's columns tells apart, if it rises with them.
pub(crate) fn grid_of(key: &Expr, source: &UserTable) -> Option<Grid> {
    let table = &source.entry.table;
    grid::Time { name: &table.columns[table.time].name, zone: &source.zone }.grid(key)
}

/// Whether a grouping that was found here is right for rows of these times.
pub fn holds_for(grouping: &Grouping, times: TimeRange) -> bool {
    grouping.grid.is_none() || times.is_empty() || times.intersect(grid::TIMES) == times
}

/// An aggregate, in terms of the columns of the scan that it reads.
struct Written<'a> {
    scan: &'a TableScan,
    keys: Vec<Expr>,
    calls: Vec<Expr>,
}

impl<'a> Written<'a> {
    fn of(aggregate: &'a Aggregate) -> Option<Self> {
        let scan = inline::scan_under(&aggregate.input)?;
        let keys = inline::all(&aggregate.group_expr, &aggregate.input)?;
        let calls = inline::all(&aggregate.aggr_expr, &aggregate.input)?;
        let has_sets = keys.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
        (!has_sets).then_some(Self { scan, keys, calls })
    }

    /// The same, even if the optimiser has made two aggregates of it.
    fn as_one(aggregate: &'a Aggregate) -> Option<Self> {
        distinct::as_written(aggregate).or_else(|| Self::of(aggregate))
    }
}

/// What the store is asked for. Its buckets and tags have the names of the table's own columns.
#[derive(Clone)]
struct Request<'a> {
    source: &'a UserTable,
    table: &'a Table,
    /// The table's columns, with its time in the session's zone.
    rows: Arc<DFSchema>,
    states: &'a ZoneStates,
    grouping: Grouping,
    /// That of each of the grouping's formulas.
    types: Vec<DataType>,
    /// What they all make of a row.
    row_bytes: usize,
    /// Whether its rows are the groups of another request, which have no summaries.
    is_outer: bool,
}

impl<'a> Request<'a> {
    /// For the rows that pass a scan's predicates, unless a replica may not check those.
    fn new(source: &'a UserTable, scan: &TableScan, states: &'a ZoneStates) -> Option<Self> {
        let (table, rows) = (&*source.entry.table, DFSchema::try_from(scan.source.schema()).ok()?);
        let (grouping, types) = Default::default();
        let (rows, row_bytes, is_outer) = (rows.into(), 0, false);
        let mut request =
            Self { source, table, rows, states, grouping, types, row_bytes, is_outer };
        request.grouping.condition = conditions::of_scan(&mut request, &source.residual(scan))?;
        Some(request)
    }

    fn column(&self, expr: &Expr) -> Option<usize> {
        self.table.column(&expr.try_as_col()?.name)
    }

    fn tag(&self, expr: &Expr) -> Option<usize> {
        self.column(expr).filter(|column| self.table.tags.contains(column))
    }

    /// The columns of an expression, in order, if all are tags.
    fn only_tags(&self, expr: &Expr) -> Option<Vec<usize>> {
        let columns = expr.column_refs().into_iter();
        let mut tags: Vec<_> =
            columns.map(|it| self.tag(&it.clone().into())).collect::<Option<_>>()?;
        tags.sort_unstable();
        Some(tags)
    }

    /// The value column that `expr` is, if that is of numbers that have summaries.
    fn number(&self, expr: &Expr) -> Option<usize> {
        let is_number = |column: &usize| self.table.columns[*column].ty.arrow().is_numeric();
        let column = self.column(expr).filter(|_| !self.is_outer);
        column.filter(|column| self.table.values.contains(column) && is_number(column))
    }

    fn type_of(&self, expr: &Expr) -> Option<DataType> {
        expr.get_type(&*self.rows).ok()
    }

    fn group_by(&mut self, tag: usize) {
        position_in(&mut self.grouping.tags, tag);
    }

    /// The position of an expression among the formulas, unless a replica may not run it.
    fn formula(&mut self, expr: &Expr) -> Option<usize> {
        let expr = self.with_constants(expr)?;
        self.plain_formula(&expr)
    }

    /// The same, for one in which no more constants are to be found.
    fn plain_formula(&mut self, expr: &Expr) -> Option<usize> {
        let (own, constants) = (self.rows.fields(), 0..self.grouping.constants.len());
        let constants =
            constants.map(|at| Field::new(constants::name(at), DataType::Float64, true));
        let fields = Vec::from_iter(own.iter().cloned().chain(constants.map(Arc::new)));
        let Encoded { mut formula, ty, row_bytes } =
            encode_formula(expr, &Schema::new(fields), self.states)?;
        let constants = formula.columns.extract_if(.., |it| *it >= own.len());
        formula.constants = constants.map(|it| it - own.len()).collect();
        let at = position_in(&mut self.grouping.formulas, formula);
        if at == self.types.len() {
            self.types.push(ty);
            self.row_bytes += row_bytes;
        }
        (at < MAX_FORMULAS && self.row_bytes <= MAX_ROW_BYTES).then_some(at)
    }

    /// Asks for a measure, and returns its column.
    fn measure(&mut self, measure: Measure) -> Expr {
        Column::from_name(Grouping::measure_name(position_in(&mut self.grouping.measures, measure)))
            .into()
    }

    /// The type of a measure's column.
    fn result_of(&self, measure: Measure) -> DataType {
        let of = match measure.of {
            Operand::Row => &DataType::Int64,
            Operand::Column(column) => self.rows.field(column).data_type(),
            Operand::Formula(at) => &self.types[at],
        };
        match measure.function {
            Function::Count | Function::Distinct => DataType::Int64,
            Function::Sum | Function::SumElseZero if *of == DataType::Int64 => WHOLE_NUMBER,
            Function::Sum | Function::SumElseZero if of.is_integer() => DataType::Int64,
            Function::Sum | Function::Mean | Function::SumElseZero | Function::MeanElseZero => {
                DataType::Float64
            }
            Function::PartOfSum => DataType::LargeBinary,
            _ => of.clone(),
        }
    }

    /// A scan of the answer, to stand in for one of the rows.
    fn scan(
        self,
        schema: SchemaRef,
        rows: &UserTable,
        scan: &TableScan,
    ) -> Result<Arc<LogicalPlan>> {
        let (rows, grouping) = (rows.clone(), Arc::new(self.grouping));
        GroupedTable { rows, grouping, steps: None, best: None, schema }
            .scan_for(scan)?
            .build()
            .map(Arc::new)
    }

    /// The columns of the answer.
    fn schema(&self) -> SchemaRef {
        let Grouping { grid, tags, row_keys, measures, .. } = &self.grouping;
        let time = grid.map(|_| self.table.time);
        let keys = time.iter().chain(tags).map(|&column| (**self.rows.field(column)).clone());
        let row_keys =
            row_keys.iter().map(|&at| Field::new(key_name(at), self.types[at].clone(), true));
        let measures = measures.iter().enumerate().map(|(at, &measure)| {
            let is_count = matches!(measure.function, Function::Count | Function::Distinct);
            Field::new(Grouping::measure_name(at), self.result_of(measure), !is_count)
        });
        Arc::new(Schema::new(keys.chain(row_keys).chain(measures).collect::<Vec<_>>()))
    }
}

/// An aggregate, in terms of the answer to a request.
struct Found<'a> {
    request: Request<'a>,
    /// The columns of the answer.
    schema: SchemaRef,
    keys: Vec<Expr>,
    /// Either all are aggregate functions still, or none is.
    functions: Vec<Expr>,
}

impl<'a> Found<'a> {
    fn of(written: Written<'a>, states: &'a ZoneStates) -> Option<Self> {
        let mut request = Request::new(UserTable::of(written.scan)?, written.scan, states)?;
        let keys = keys::translate(&mut request, written.keys)?;
        let (request, functions) = functions::translate(request, &written.calls)?;
        Some(Self { schema: request.schema(), request, keys, functions })
    }

    /// Whether the answer must still be aggregated.
    fn regroups(&self) -> bool {
        matches!(self.functions.first(), Some(Expr::AggregateFunction(_)))
    }

    fn plan(
        self,
        aggregate: &Aggregate,
        rows: &UserTable,
        scan: &TableScan,
    ) -> Result<LogicalPlan> {
        let (regroups, Self { request, schema, keys, functions }) = (self.regroups(), self);
        let (input, schema) = (request.scan(schema, rows, scan)?, aggregate.schema.clone());
        let key_count = keys.len();
        let mut exprs = named([keys, functions].concat(), &schema);
        Ok(if regroups {
            let functions = exprs.split_off(key_count);
            LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, exprs, functions, schema)?)
        } else {
            LogicalPlan::Projection(Projection::try_new_with_schema(exprs, input, schema)?)
        })
    }
}

/// Expressions, under the names of a schema's columns.
pub(crate) fn named(exprs: Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    let pairs = exprs.into_iter().zip(schema.iter());
    pairs.map(|(expr, (table, field))| expr.alias_qualified(table.cloned(), field.name())).collect()
}

/// Which of an aggregate's columns this is. Once inlined, columns are found by their bare names.
fn position_of(column: &Column, aggregate: &Aggregate) -> Option<usize> {
    let fields = aggregate.schema.fields().iter().enumerate();
    let mut found = fields.filter(|(_, field)| *field.name() == column.name);
    Some(found.next().filter(|_| found.next().is_none())?.0)
}

/// The name of the row key that is the formula at this position. No table's column starts so.
fn key_name(formula: usize) -> String {
    format!("\u{2063}key {formula}")
}

/// Where an item is in a list, to which it is added if it is missing.
fn position_in<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

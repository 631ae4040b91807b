//! Repeats each row for the values of a short set: the axis of a chart, or the buckets that it lacks.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{self, Expr, LogicalPlan, Projection};
use trefoil_dialect::{BUCKETS, POSITIONS, SERIES, bounded};
use trefoil_plan::aggregate_pushdown::inline;
use trefoil_plan::nullable;
use trefoil_scan::route::FEW_GROUPS;

use super::{batch, too_large};

pub(super) struct Unnest {
    columns: Vec<Source>,
    schema: SchemaRef,
}

/// Where a column's values come from.
enum Source {
    /// This column of the input.
    Repeated(usize),
    /// A function of these columns, which gives a list for each row unless that is over so many values.
    Set(fn(&[ArrayRef], usize) -> Result<ArrayRef>, Range<usize>),
    /// A set that the optimiser has worked out.
    Constant(ScalarValue),
    /// The number of each value in its row's set.
    Position,
}

impl Unnest {
    /// The step, and a plan for its input, which has the sets' arguments in place of the sets.
    pub fn of(plan: &logical_expr::Unnest) -> Option<(Self, LogicalPlan)> {
        let all = Vec::from_iter(plan.input.schema().columns().into_iter().map(Expr::Column));
        let (all, schema) = (inline::all(&all, &plan.input)?, nullable(plan.schema.as_arrow()));
        let is_plain = plan.struct_type_columns.is_empty()
            && !plan.options.preserve_nulls()
            && all.len() == schema.fields().len();
        let (mut inputs, mut columns) = (is_plain.then(Vec::new)?, Vec::new());
        for (at, expr) in all.into_iter().enumerate() {
            let first = inputs.len();
            columns.push(match expr {
                _ if plan.list_type_columns.iter().all(|it| it.0 != at) => {
                    inputs.push(expr);
                    Source::Repeated(first)
                }
                _ if !bounded::is_fixed(schema.field(at).data_type()) => return None,
                Expr::Literal(list @ ScalarValue::List(_), _) => Source::Constant(list),
                // The binder gives it all the other sets.
                Expr::ScalarFunction(call) if call.func == *POSITIONS => Source::Position,
                Expr::ScalarFunction(call) => {
                    let function = match &call.func {
                        it if *it == *SERIES => trefoil_dialect::series,
                        it if *it == *BUCKETS => trefoil_dialect::buckets,
                        _ => return None,
                    };
                    inputs.extend(call.args);
                    Source::Set(function, first..inputs.len())
                }
                _ => return None,
            });
        }
        let inputs = inputs.into_iter().enumerate().map(|(at, it)| it.alias(format!("set {at}")));
        let source = Arc::new(inline::source(&plan.input).clone());
        let input = Projection::try_new(inputs.collect(), source).ok()?;
        Some((Self { columns, schema }, LogicalPlan::Projection(input)))
    }

    /// Fails with `needs_worker` if a set fails, the sets of a row differ in length, or the rows are many or
    /// would take more than `room` bytes.
    pub fn run(&self, rows: &RecordBatch, room: usize) -> Result<RecordBatch> {
        let (count, most) = (rows.num_rows(), room / bounded::widest_row(rows).max(1));
        let most = most.min(FEW_GROUPS);
        let set = |source: &Source| match source {
            Source::Set(function, of) => Some(function(&rows.columns()[of.clone()], most).ok()),
            Source::Constant(list) => {
                let is_short = bounded::constant_bytes(list) * count <= most * size_of::<i128>();
                Some(is_short.then(|| list.to_array_of_size(count).ok()).flatten())
            }
            Source::Repeated(_) | Source::Position => None,
        };
        let Some(sets) = self.columns.iter().filter_map(set).collect::<Option<Vec<_>>>() else {
            return too_large();
        };
        let mut sets = sets.iter().map(|it| it.as_list::<i32>());
        let Some(ends) = sets.clone().next().map(|it| it.offsets()) else { return too_large() };
        if sets.clone().any(|it| it.offsets() != ends) {
            return too_large();
        }
        let owners = (0..).zip(ends.lengths()).flat_map(|(row, len)| std::iter::repeat_n(row, len));
        let owners = UInt32Array::from_iter_values(owners);
        let column = |source: &Source| -> Result<ArrayRef> {
            Ok(match source {
                &Source::Repeated(at) => take(rows.column(at), &owners, None)?,
                Source::Position => {
                    let positions = ends.lengths().flat_map(|len| 1..=len as i64);
                    Arc::new(Int64Array::from_iter_values(positions))
                }
                Source::Set(..) | Source::Constant(_) => {
                    let set = sets.next().expect("each has been worked out");
                    set.values().slice(ends[0] as usize, owners.len())
                }
            })
        };
        batch(&self.schema, self.columns.iter().map(column).collect::<Result<_>>()?, owners.len())
    }
}

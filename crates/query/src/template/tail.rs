//! What a panel does to its groups: projections, `HAVING`, regrouping, a sort and a limit, on one batch.
//!
//! DataFusion's operators would have to be planned again for each run, and bring streams, metrics
//! and reservations that cost more than a few hundred rows do. The expressions and kernels here are
//! the ones that they would use.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{
    LexicographicalComparator, SortColumn, SortOptions, filter_record_batch, lexsort_to_indices,
    take_record_batch,
};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, SkipType};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use trefoil_model::Grouping;

use super::regroup::Regroup;
use crate::plan::table::GroupedTable;

pub(super) type Formula = Arc<dyn PhysicalExpr>;

/// A whole plan that reads the groups of one scan.
pub(super) struct Tail {
    pub grouping: Arc<Grouping>,
    /// That of the groups.
    pub schema: SchemaRef,
    steps: Vec<Step>,
}

enum Step {
    /// A column without a formula is `now()`.
    Project(Vec<Option<Formula>>, SchemaRef),
    Filter(Formula),
    Regroup(Regroup),
    Sort(Vec<(Formula, SortOptions)>, Option<usize>),
    Limit {
        skip: usize,
        fetch: usize,
    },
}

impl Tail {
    /// The same as `plan`, if that is only such steps.
    pub fn of(plan: &LogicalPlan, state: &SessionState) -> Option<Self> {
        if let LogicalPlan::TableScan(scan) = plan {
            let GroupedTable { grouping, schema, .. } = GroupedTable::of(scan)?.clone();
            return Some(Self { grouping, schema, steps: Vec::new() });
        }
        let [input] = plan.inputs()[..] else { return None };
        let mut tail = Self::of(input, state)?;
        let props = state.execution_props();
        let formula = |expr: &Expr| {
            create_physical_expr(expr, input.schema(), props, &PhysicalPlanningContext::default())
                .ok()
        };
        tail.steps.push(match plan {
            LogicalPlan::SubqueryAlias(_) => return Some(tail),
            LogicalPlan::Projection(projection) => {
                let column = |expr: &Expr| match expr.clone().unalias_nested().data {
                    Expr::Placeholder(_) => Some(None),
                    _ => formula(expr).map(Some),
                };
                let columns = projection.expr.iter().map(column).collect::<Option<_>>()?;
                Step::Project(columns, nullable(plan.schema()))
            }
            LogicalPlan::Filter(filter) => Step::Filter(formula(&filter.predicate)?),
            LogicalPlan::Aggregate(aggregate) => Step::Regroup(Regroup::of(aggregate, props)?),
            LogicalPlan::Sort(sort) if !sort.expr.is_empty() => {
                let keys = sort.expr.iter().map(|key| {
                    Some((formula(&key.expr)?, SortOptions::new(!key.asc, key.nulls_first)))
                });
                Step::Sort(keys.collect::<Option<_>>()?, sort.fetch)
            }
            LogicalPlan::Limit(limit) => {
                match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
                    (SkipType::Literal(skip), FetchType::Literal(fetch)) => {
                        Step::Limit { skip, fetch: fetch.unwrap_or(usize::MAX) }
                    }
                    _ => return None,
                }
            }
            _ => return None,
        });
        Some(tail)
    }

    /// The answer for these groups, unless it has no rows.
    pub fn run(&self, mut batch: RecordBatch, now: &ScalarValue) -> Result<Option<RecordBatch>> {
        for step in &self.steps {
            if batch.num_rows() > 0 {
                batch = step.run(batch, now)?;
            } else if let Step::Regroup(regroup) = step
                && let Some(nothing) = regroup.empty_input()
            {
                batch = regroup.run(&nothing)?;
            }
        }
        Ok((batch.num_rows() > 0).then_some(batch))
    }
}

/// The planner's opinion of what can be null is not always that of the kernels.
pub(super) fn nullable(schema: &DFSchema) -> SchemaRef {
    let fields = schema.fields().iter().map(|it| (**it).clone().with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<Field>>()))
}

impl Step {
    fn run(&self, batch: RecordBatch, now: &ScalarValue) -> Result<RecordBatch> {
        let rows = batch.num_rows();
        let evaluate = |formula: &Formula| formula.evaluate(&batch)?.into_array_of_size(rows);
        Ok(match self {
            Self::Project(columns, schema) => {
                let column = |formula: &Option<Formula>| -> Result<ArrayRef> {
                    formula.as_ref().map_or_else(|| now.to_array_of_size(rows), evaluate)
                };
                let columns = columns.iter().map(column).collect::<Result<_>>()?;
                let options = RecordBatchOptions::new().with_row_count(Some(rows));
                RecordBatch::try_new_with_options(schema.clone(), columns, &options)?
            }
            Self::Filter(predicate) => match evaluate(predicate)?.as_boolean_opt() {
                Some(passes) => filter_record_batch(&batch, passes)?,
                // It is of the type that holds only nulls.
                None => batch.slice(0, 0),
            },
            Self::Regroup(regroup) => regroup.run(&batch)?,
            Self::Sort(keys, fetch) => {
                let key = |(formula, options): &(Formula, SortOptions)| {
                    Ok(SortColumn { values: evaluate(formula)?, options: Some(*options) })
                };
                let keys = keys.iter().map(key).collect::<Result<Vec<_>>>()?;
                // Groups come in the order of their buckets and tags, which is what most panels want.
                let order = LexicographicalComparator::try_new(&keys)?;
                if batch.num_columns() == 0
                    || (1..rows).all(|row| order.compare(row - 1, row).is_le())
                {
                    batch.slice(0, rows.min(fetch.unwrap_or(rows)))
                } else {
                    take_record_batch(&batch, &lexsort_to_indices(&keys, *fetch)?)?
                }
            }
            Self::Limit { skip, fetch } => {
                batch.slice(rows.min(*skip), rows.saturating_sub(*skip).min(*fetch))
            }
        })
    }
}

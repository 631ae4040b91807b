//! The leaf for an aggregate that the store works out by itself.
//!
//! Each node sends the totals of its partitions, and the gateway merges them into finished groups.
//! That is done before the plan above starts. So if the store declines, because there would be too
//! many groups or a formula has failed, no row has left yet, and the query can still be planned again without its help.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{RecordBatch, RecordBatchOptions, UInt64Array};
use arrow::compute::take_arrays;
use arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result as PlanResult, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use trefoil_model::{Condition, Function, Grouping, Measure, Operand, Result, Table};

use crate::route::batches::compact;
use crate::route::{FEW_GROUPS, Groups, Route, Routing, Steps};
use crate::serve::unordered;

/// Yields the [`Route::groups`], once they have been fetched.
#[derive(Debug)]
pub struct TotalsExec {
    route: Arc<Route>,
    grouping: Arc<Grouping>,
    steps: Option<Steps>,
    properties: Arc<PlanProperties>,
    groups: OnceLock<Groups>,
}

impl TotalsExec {
    /// A leaf that has yet to fetch its groups.
    pub fn new(
        route: Arc<Route>,
        grouping: Arc<Grouping>,
        steps: Option<Steps>,
        schema: SchemaRef,
    ) -> Self {
        Self { route, grouping, steps, properties: unordered(schema, 1), groups: OnceLock::new() }
    }

    /// Fetches for each of a plan's leaves of this kind. Returns how many groups they have in all,
    /// unless the store declines one.
    pub async fn fetch_all(plan: &Arc<dyn ExecutionPlan>) -> Result<Option<usize>> {
        let (mut fetches, mut unseen) = (Vec::new(), vec![plan]);
        while let Some(operator) = unseen.pop() {
            fetches.extend(operator.downcast_ref::<Self>().map(Self::fetch));
            unseen.extend(operator.children());
        }
        Ok(futures::future::try_join_all(fetches).await?.into_iter().sum())
    }

    async fn fetch(&self) -> Result<Option<usize>> {
        let groups = self.route.groups(&self.grouping, (self.steps, None), &self.schema()).await?;
        Ok(groups.map(|groups| self.groups.get_or_init(|| groups).batch.num_rows()))
    }
}

/// Some rows in buffers of their own. A join that keeps slices would count the whole batch for each.
fn part_of(all: &RecordBatch, rows: Range<usize>) -> PlanResult<RecordBatch> {
    if rows.len() == all.num_rows() {
        return Ok(all.clone());
    }
    let places = UInt64Array::from_iter_values(rows.map(|it| it as u64));
    let columns = take_arrays(all.columns(), &places, None)?.iter().map(compact).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
    Ok(RecordBatch::try_new_with_options(all.schema(), columns, &options)?)
}

impl DisplayAs for TotalsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Routing { targets, shortcuts, .. }, grouping) = (&self.route.routing, &self.grouping);
        let (table, partitions) = (&self.route.entry.table, targets.len());
        let mut nodes: Vec<_> = targets.iter().map(|target| target.replicas[0].node.0).collect();
        nodes.sort_unstable();
        nodes.dedup();
        write!(f, "LeafExec: table={}, partitions={partitions}, nodes={nodes:?}", table.name)?;

        let shortcuts = if *shortcuts { "on" } else { "off" };
        write!(f, "\n  | Totals: {}, shortcuts={shortcuts}", describe(table, grouping))?;
        match &grouping.outer {
            Some(outer) => {
                write!(f, "\n  | Of those: {}", describe(&outer.table(table), &outer.grouping))
            }
            None => Ok(()),
        }
    }
}

/// A grouping, as `EXPLAIN` shows it.
fn describe(table: &Table, grouping: &Grouping) -> String {
    let name = |column: usize| table.columns[column].name.clone();
    let formula = |&at: &usize| grouping.formulas[at].text.to_string();
    let condition = |condition: &Condition| {
        let sets = condition.on_values.iter().map(|set| format!("{} in ranges", name(set.column)));
        let limits = condition.on_limits.iter().map(|it| {
            let sign =
                [[">=", ">"], ["<=", "<"]][usize::from(it.is_upper)][usize::from(it.is_strict)];
            format!("{} {sign} constant {}", name(it.column), it.constant)
        });
        let parts = condition.on_tags.iter().map(formula).chain(sets).chain(limits);
        Vec::from_iter(parts.chain(condition.on_rows.iter().map(formula))).join(" AND ")
    };
    let measure = |measure: &Measure| {
        let of = match measure.of {
            Operand::Row => "*".into(),
            Operand::Column(column) => name(column),
            Operand::Formula(at) => formula(&at),
        };
        let is_of_time = measure.of == Operand::Column(table.time);
        let call = match measure.function {
            Function::Count => format!("count({of})"),
            Function::Sum => format!("sum({of})"),
            Function::PartOfSum => format!("part of sum({of})"),
            Function::Mean => format!("avg({of})"),
            Function::SumElseZero => format!("sum({of} ELSE 0)"),
            Function::MeanElseZero => format!("avg({of} ELSE 0)"),
            Function::First if !is_of_time => format!("first({of})"),
            Function::Last if !is_of_time => format!("last({of})"),
            Function::Min | Function::First => format!("min({of})"),
            Function::Max | Function::Last => format!("max({of})"),
            Function::Distinct => format!("count(DISTINCT {of})"),
            Function::Call { .. } => of,
        };
        match measure.only {
            Some(at) => format!("{call} where {}", condition(&grouping.conditions[at])),
            None => call,
        }
    };
    let grid = grouping.grid.map(|grid| format!("every {} s", grid.width as f64 / 1e6));
    let computed = [&grouping.time_keys, &grouping.tag_keys, &grouping.row_keys];
    let keys = grid.into_iter().chain(grouping.tags.iter().copied().map(name));
    let keys = Vec::from_iter(keys.chain(computed.into_iter().flatten().map(formula))).join(", ");
    let measures = Vec::from_iter(grouping.measures.iter().map(measure)).join(", ");
    let constants = Vec::from_iter(grouping.constants.iter().map(|it| formula(&it.formula)));
    let spans = grouping.spans.as_ref().map(|it| match it.wanted {
        trefoil_model::SpanRows::Outside => format!("outside {}", it.all.len()),
        _ => it.all.len().to_string(),
    });
    let others = [
        ("where", condition(&grouping.condition)),
        ("constants", constants.join(", ")),
        ("spans", spans.unwrap_or_default()),
    ];
    let others = others.iter().filter(|it| !it.1.is_empty());
    let others = String::from_iter(others.map(|(name, text)| format!(", {name}=[{text}]")));
    format!("by=[{keys}], measures=[{measures}]{others}")
}

impl ExecutionPlan for TotalsExec {
    fn name(&self) -> &str {
        "TotalsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> PlanResult<TreeNodeRecursion>,
    ) -> PlanResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> PlanResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    /// A guess, which makes this the side of a join to build on.
    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> PlanResult<Arc<Statistics>> {
        let rows = Precision::Inexact(FEW_GROUPS.min(self.route.rows as usize));
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(rows)))
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> PlanResult<SendableRecordBatchStream> {
        let unfetched = || internal_datafusion_err!("a plan was started before its totals came");
        let all = self.groups.get().ok_or_else(unfetched)?.batch.clone();
        let (rows, size) = (all.num_rows(), task.session_config().batch_size());
        let batches = (0..rows).step_by(size).map(move |at| part_of(&all, at..rows.min(at + size)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter(batches))))
    }
}

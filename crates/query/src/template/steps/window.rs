//! Window functions over one batch, which is sorted and then taken a partition at a time.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortOptions, partition};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{self, Expr};
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_planner::create_window_expr;
use trefoil_plan::inputs::MAX_ROWS;
use trefoil_plan::nullable;
use trefoil_scan::operators;
use trefoil_scan::route::FEW_GROUPS;

use super::{SortKeys, evaluate, sorted, too_large};

pub(super) struct Window {
    calls: Vec<Arc<dyn WindowExpr>>,
    /// Those of the partitions, and then those of the order, which all the calls share.
    keys: SortKeys,
    schema: SchemaRef,
    /// An aggregate may take longer for each row the wider its frame is, so it is given fewer.
    most_rows: usize,
}

impl Window {
    pub fn of(window: &logical_expr::Window, props: &ExecutionProps) -> Option<Self> {
        let context = PhysicalPlanningContext::default();
        let call = |call: &Expr| create_window_expr(call, &window.schema, props, &context).ok();
        let calls: Vec<_> = window.window_expr.iter().map(call).collect::<Option<_>>()?;
        let first = calls.first()?;
        let is_alike = |call: &Arc<dyn WindowExpr>| {
            call.partition_by() == first.partition_by() && call.order_by() == first.order_by()
        };
        let partitions = first.partition_by().iter().map(|it| (it.clone(), SortOptions::default()));
        let keys =
            partitions.chain(first.order_by().iter().map(|it| (it.expr.clone(), it.options)));
        let has_aggregate = calls.iter().any(|call| !call.as_any().is::<StandardWindowExpr>());
        calls.iter().all(is_alike).then_some(())?;
        Some(Self {
            keys: keys.collect(),
            schema: nullable(window.schema.as_arrow()),
            most_rows: if has_aggregate { FEW_GROUPS } else { MAX_ROWS },
            calls,
        })
    }

    pub fn run(&self, rows: &RecordBatch, room: usize) -> Result<RecordBatch> {
        match rows.num_rows() {
            0 => return Ok(RecordBatch::new_empty(self.schema.clone())),
            count if count > self.most_rows => return too_large(),
            _ => {}
        }
        let rows = sorted(rows, &self.keys, None)?;
        let keys = self.calls[0].partition_by().iter().map(|key| evaluate(key, &rows));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let mut starts = vec![0];
        match keys.is_empty() {
            true => starts.push(rows.num_rows()),
            false => starts.extend(partition(&keys)?.ranges().into_iter().map(|range| range.end)),
        }
        let hold = |bytes| if bytes <= room { Ok(()) } else { too_large() };
        operators::with_results(&rows, &starts, &self.calls, &self.schema, hold)
    }
}

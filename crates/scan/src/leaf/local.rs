//! Moves joins, windows and whole aggregates to the replicas, where they are *local* to a partition.
//!
//! Each of those brings together only rows that agree in its keys. If some of the table's own columns are among the
//! keys of all of them, then running the plan on any division of the rows by those columns, and uniting the
//! results, is as good as running it on all. If the columns also keep the partitions [`Apart`], those are such a
//! division. A replica divides its rows further, into [pieces](crate::serve::pieces).
//!
//! This works on a finished plan of one lane, so the optimiser has already chosen each join's sides and each sort.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::JoinType;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;

use super::{LeafExec, pushdown};
use crate::barrier::{self, BarrierKind};
use crate::messages::{Local, Side};
use crate::operators::group;
use crate::operators::stand_in::{Plan, over};
use crate::route::{Apart, Route};
use crate::serve::{ScanExec, footprint, fragment};

/// No deeper fragment could be decoded.
const MAX_DEPTH: usize = 32;
const MAX_SCANS: usize = 8;
/// The states of fewer rows cost little to send and merge.
const LEAST_GROUPED_ROWS: u64 = 1 << 17;

/// A plan in which something has been moved.
pub struct Localized {
    /// The plan.
    pub plan: Plan,
    /// About how many rows its leaves read and do not filter, group or limit afterwards.
    pub rows_sent: u64,
}

/// The same plan, with all that is local moved into its leaves, if there is any. `routes` are those of its scans.
pub async fn localize(plan: &Plan, routes: &[Arc<Route>], task: &TaskContext) -> Option<Localized> {
    // Only what is local by some tag is worth a look at the directory.
    let (mut first, mut tags) = (None::<&Route>, BTreeSet::new());
    let note = |plan: &Plan| {
        if let Some(part) = Part::of(plan, routes, 0).filter(|it| it.is_worth_moving) {
            first = first.or(Some(part.scans[0].0));
            tags.extend(part.keys);
        }
        Ok(false)
    };
    plan.exists(note).ok()?;
    let first = first.filter(|it| it.shortcuts)?;
    let is_alike =
        |it: &&Arc<Route>| it.shortcuts && (it.entry.id, it.stamp) == (first.entry.id, first.stamp);
    let routes = Vec::from_iter(routes.iter().filter(is_alike).cloned());
    let apart = first.replicas.clone().apart(&routes, Vec::from_iter(tags)).await;

    let moved = plan.clone().transform_down(|plan| {
        Ok(moved(&plan, &routes, &apart).map_or(Transformed::no(plan), Transformed::yes))
    });
    let plan = moved.ok().filter(|it| it.transformed)?.data.transform_up(push).ok()?.data;
    let mut rows_sent = 0u64;
    let is_unfit = |plan: &Plan| {
        let Some(leaf) = plan.downcast_ref::<LeafExec>() else { return Ok(false) };
        if !reduces(leaf.fragment()) {
            rows_sent = rows_sent.saturating_add(leaf.rows());
        }
        let copy = || fragment::decode(&fragment::encode(leaf.fragment())?, task, &[], 1);
        Ok(leaf.is_local() && copy().is_err())
    };
    (!plan.exists(is_unfit).ok()?).then_some(Localized { plan, rows_sent })
}

/// Whether a fragment filters, groups or limits what its last join or window gives.
fn reduces(plan: &Plan) -> bool {
    let is_filter = plan.is::<FilterExec>() && !plan.children()[0].is::<ScanExec>();
    match plan.children()[..] {
        _ if is_filter || plan.is::<AggregateExec>() || plan.fetch().is_some() => true,
        [input] => !plan.is::<BoundedWindowAggExec>() && reduces(input),
        _ => false,
    }
}

fn moved(plan: &Plan, routes: &[Arc<Route>], apart: &Apart) -> Option<Plan> {
    plan.output_ordering().is_none().then_some(())?;
    let part = Part::of(plan, routes, 0)
        .filter(|it| it.is_worth_moving && !it.is_sorted && apart.by(&it.keys))?;
    let mut numbers = 0..;
    let numbered = part.fragment.transform_up(|plan| {
        let side = plan.is::<ScanExec>().then(|| numbers.next()).flatten();
        Ok(match side {
            Some(side) => Transformed::yes(Arc::new(ScanExec::of_side(plan.schema(), side)) as _),
            None => Transformed::no(plan),
        })
    });
    let fragment = BarrierKind::Pieces.above(numbered.ok()?.data);
    footprint::of(&fragment)?;
    let (routes, sides): (Vec<_>, _) = part.scans.into_iter().unzip();
    let (time, mut tags) = (routes[0].entry.table.time, part.keys);
    let price = routes.iter().map(|it| it.price / it.targets.len().max(1) as u32).sum();
    let local = Local { sides, is_by_time: tags.remove(&time), tags: Vec::from_iter(tags), price };
    let leaf = LeafExec::local(local, part.zone, fragment, &routes);
    leaf.has_partitions().then(|| Arc::new(leaf) as _)
}

/// Moves what can follow a local plan, as it would follow a scan.
fn push(plan: Plan) -> Result<Transformed<Plan>> {
    let is_local = |it: &Plan| it.downcast_ref().is_some_and(LeafExec::is_local);
    if !matches!(plan.children()[..], [input] if is_local(input))
        || plan.is::<FilterExec>() && plan.fetch().is_some()
    {
        return Ok(Transformed::no(plan));
    }
    let pushed = match plan.downcast_ref::<AggregateExec>() {
        Some(aggregate) if aggregate.limit_options().is_some() => None,
        Some(whole) if *whole.mode() == AggregateMode::Single => {
            let partial = pushdown::push(&group::partial_half(whole)?)?;
            partial.map(|partial| group::final_half(whole, partial)).transpose()?
        }
        _ => pushdown::push(&plan)?,
    };
    Ok(pushed.map_or(Transformed::no(plan), Transformed::yes))
}

/// An operator with all that is below it, if some columns divide its work.
struct Part<'a> {
    fragment: Plan,
    /// From left to right.
    scans: Vec<(&'a Route, Side)>,
    zone: Arc<str>,
    /// For each of its columns, that of the table which it is, if any.
    origins: Vec<Option<usize>>,
    /// The table's columns by which it can be divided. There is at least one.
    keys: BTreeSet<usize>,
    /// Whether it has a join, a window or a large aggregate.
    is_worth_moving: bool,
    /// Whether the order of its rows may be relied on. Pieces would lose that.
    is_sorted: bool,
}

impl<'a> Part<'a> {
    fn of(plan: &Plan, routes: &'a [Arc<Route>], depth: usize) -> Option<Self> {
        (depth < MAX_DEPTH && plan.output_partitioning().partition_count() == 1).then_some(())?;
        let below = |input| Self::of(input, routes, depth + 1);
        match plan.children()[..] {
            [input] => below(input)?.under(plan),
            [left, right] => below(left)?.joined(below(right)?, plan),
            _ => {
                let leaf = plan.downcast_ref::<LeafExec>()?;
                let route = routes.iter().find(|route| leaf.is_of(route))?;
                Self::in_leaf(leaf.fragment(), leaf, route)
            }
        }
    }

    fn in_leaf(fragment: &Plan, leaf: &LeafExec, route: &'a Route) -> Option<Self> {
        if let [input] = fragment.children()[..] {
            return Self::in_leaf(input, leaf, route)?.under(fragment);
        }
        let (source, table) = (leaf.source(), &route.entry.table);
        let (filter, columns) = (source.filter.clone(), source.columns.clone());
        fragment.is::<ScanExec>().then(|| Self {
            fragment: fragment.clone(),
            zone: source.zone.clone(),
            origins: columns.iter().copied().map(Some).collect(),
            scans: vec![(route, Side { filter, columns, is_kept: false })],
            keys: table.tags.iter().copied().chain([table.time]).collect(),
            is_worth_moving: false,
            is_sorted: false,
        })
    }

    fn origin(&self, expr: &PhysicalExprRef) -> Option<usize> {
        *self.origins.get(expr.downcast_ref::<Column>()?.index())?
    }

    /// Notes an operator that brings together the rows which agree in these.
    fn keep_keys(&mut self, keys: impl IntoIterator<Item = Option<usize>>) {
        self.keys = &self.keys & &keys.into_iter().flatten().collect();
    }

    fn keep_rows(&mut self) {
        self.scans.iter_mut().for_each(|(_, side)| side.is_kept = true);
    }

    fn pick(&mut self, columns: Option<&[usize]>) {
        if let Some(columns) = columns {
            self.origins = columns.iter().map(|&at| self.origins[at]).collect();
        }
    }

    fn under(mut self, plan: &Plan) -> Option<Self> {
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            self.origins = projection.expr().iter().map(|it| self.origin(&it.expr)).collect();
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            self.pick(filter.projection().as_deref());
        } else if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() {
            for call in window.window_expr() {
                self.keep_keys(Vec::from_iter(
                    call.partition_by().iter().map(|it| self.origin(it)),
                ));
            }
            self.is_worth_moving = true;
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            let keys = aggregate.group_expr();
            (!keys.has_grouping_set() && aggregate.limit_options().is_none()).then_some(())?;
            self.origins = keys.expr().iter().map(|(key, _)| self.origin(key)).collect();
            if *aggregate.mode() != AggregateMode::Partial {
                self.keep_keys(self.origins.clone());
                self.keep_rows();
                self.is_worth_moving |= self.scans[0].0.rows >= LEAST_GROUPED_ROWS;
            }
        } else if plan.is::<SortExec>() {
            self.keep_rows();
            self.is_sorted = true;
        } else if barrier::only_forgets(plan) {
            self.is_sorted = false;
        } else {
            return None;
        }
        self.origins.resize(plan.schema().fields().len(), None);
        let inputs = vec![self.fragment.clone()];
        self.ending_with(plan, inputs)
    }

    fn joined(mut self, mut right: Self, plan: &Plan) -> Option<Self> {
        let join = plan.downcast_ref::<HashJoinExec>()?;
        let shared = |(a, b): &(_, _)| self.origin(a).filter(|&it| Some(it) == right.origin(b));
        self.keep_keys(Vec::from_iter(join.on().iter().map(shared)));
        self.keep_keys(right.keys.iter().copied().map(Some));
        self.keep_rows();
        // A column that may have been made null no longer says which piece its row is in.
        match join.join_type() {
            JoinType::Inner => {}
            JoinType::Left => right.origins.fill(None),
            JoinType::Right => self.origins.fill(None),
            JoinType::Full => {
                self.origins.iter_mut().chain(&mut right.origins).for_each(|it| *it = None)
            }
            _ => return None,
        }
        self.origins.extend(right.origins);
        self.pick(join.projection.as_deref());
        self.scans.extend(right.scans);
        self.is_worth_moving = true;
        let inputs = vec![self.fragment.clone(), right.fragment];
        self.ending_with(plan, inputs)
    }

    fn ending_with(self, plan: &Plan, inputs: Vec<Plan>) -> Option<Self> {
        (plan.fetch().is_none() && !self.keys.is_empty() && self.scans.len() <= MAX_SCANS)
            .then_some(())?;
        Some(Self { fragment: over(plan, inputs).ok()?, ..self })
    }
}

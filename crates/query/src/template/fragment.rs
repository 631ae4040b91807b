//! One generic plan of a template, and how it is compiled for the values of a run.
//!
//! Most of a run's values end up in its scans' filters, and are no part of what is compiled. The
//! others (a threshold on a value, a pattern, the arrays of a lookup) are compiled in, so that the
//! replicas get a fragment with constants. They seldom change from one refresh to the next, and are
//! the [`Variant`] under which the compiled form is cached. What is only applied to finished groups,
//! such as `now() - max(time)`, is filled in by its step at each run.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{Expr, LogicalPlan};
use trefoil_dialect::fill::{Filler, note_placeholders};
use trefoil_dialect::{KeyConstant, bounded};
use trefoil_model::{Table, TagTest};
use trefoil_plan::ends::End;
use trefoil_plan::table::UserTable;
use trefoil_scan::serve::tag_tests;
use trefoil_scan::states::ZoneStates;

use super::reader::Reaches;
use super::steps::{self, Leaf, Steps};
use super::weight::{self, PART_BYTES};

const MAX_NODES: usize = 64;
/// A short query can be folded into a constant of any length.
const MAX_CONSTANT_BYTES: u64 = 1 << 20;
/// About the memory of a plan's node. Each of its columns counts as a part of an expression.
const NODE_BYTES: u64 = 400;

pub(super) struct Fragment {
    /// The constants that could tell of a view's hidden rows, if they were left to fail for those.
    pub must_fold: Vec<Expr>,
    /// No other fragment of this process has had the same.
    id: u64,
    /// Its scans are numbered, and have no predicates.
    pub plan: LogicalPlan,
    pub scans: Vec<Scan>,
    /// The placeholders that are compiled in, other than those of its scans' predicates.
    early: Vec<Placeholder>,
    /// All that it has, but for those of its scans' predicates.
    pub placeholders: Vec<Placeholder>,
    /// Whether it makes a few rows of those of one scan, by an aggregate or a limit.
    pub reduces_one_scan: bool,
    bytes: u64,
}

pub(super) struct Scan {
    pub table: String,
    pub predicates: Vec<Expr>,
}

/// All that a fragment's compiled form depends on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Variant {
    fragment: u64,
    /// For each scan, the predicates that are not ranges of time or sets of tags.
    residuals: Vec<Vec<Expr>>,
    values: Vec<KeyConstant>,
    /// Whether the store is offered the aggregates.
    pub push_aggregates: bool,
    /// Whether its steps are to be [over a copy](Steps::over_a_copy).
    pub is_over_a_copy: bool,
}

pub(super) struct Compiled {
    /// For each scan, the tests that some of its residual predicates have become.
    pub tests: Vec<Vec<TagTest>>,
    pub steps: Steps,
    /// The end of time that it needs of its only scan, if that is all.
    pub end: Option<(End, Box<Reaches>)>,
    /// The least estimate of its scans' rows at which its steps have had too much to do.
    pub too_many_rows: AtomicU64,
}

impl Fragment {
    /// The fragment for an optimised plan, unless that is large.
    pub fn of(plan: LogicalPlan) -> Option<Self> {
        let (mut scans, mut placeholders, mut nodes, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        let (mut constants, must_fold) = (0, trefoil_dialect::calls_to_fill(&plan).ok()?);
        let plan = trefoil_dialect::without_barriers(plan).ok()?.transform_up(|node| {
            nodes += 1;
            bytes += NODE_BYTES + PART_BYTES * node.schema().fields().len() as u64;
            node.apply_expressions(|expr| {
                if !matches!(node, LogicalPlan::TableScan(_)) {
                    note_placeholders(expr, &mut placeholders);
                }
                expr.apply(|part| {
                    bytes += PART_BYTES;
                    constants += part.as_literal().map_or(0, bounded::constant_bytes) as u64;
                    Ok(TreeNodeRecursion::Continue)
                })
            })?;
            let LogicalPlan::TableScan(mut scan) = node else { return Ok(Transformed::no(node)) };
            if let Some(table) = UserTable::of(&scan).map(|it| it.placed(scans.len())) {
                let predicates = unnormalize_cols(std::mem::take(&mut scan.filters));
                scans.push(Scan { table: table.entry.table.name.clone(), predicates });
                scan.source = provider_as_source(Arc::new(table));
            }
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        });
        let is_small = nodes <= MAX_NODES && constants <= MAX_CONSTANT_BYTES;
        let (plan, mut early) = (plan.ok().filter(|_| is_small)?.data, Vec::new());
        // A constant is also written out in its column's name.
        bytes += 2 * constants;
        let mut note = |node: LogicalPlan| {
            node.expressions().iter().for_each(|expr| note_placeholders(expr, &mut early));
            Ok(node)
        };
        map_early(plan.clone(), false, &mut note).ok()?;
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Some(Self {
            must_fold,
            reduces_one_scan: scans.len() == 1 && steps::reduces(&plan),
            id: NEXT_ID.fetch_add(1, Relaxed),
            plan,
            scans,
            early,
            placeholders,
            bytes,
        })
    }

    /// About the memory that it takes. So does each compiled form, beside its constants.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The variant of a run whose scans have these residual predicates.
    pub fn variant(
        &self,
        residuals: Vec<Vec<Expr>>,
        value: impl Fn(&Placeholder) -> Option<ScalarValue>,
        push_aggregates: bool,
    ) -> Option<Variant> {
        let values =
            self.early.iter().map(|it| value(it).map(KeyConstant)).collect::<Option<_>>()?;
        Some(Variant {
            fragment: self.id,
            residuals,
            values,
            push_aggregates,
            is_over_a_copy: false,
        })
    }

    /// The form in which a node runs a variant, if it may.
    pub fn compile(
        &self,
        variant: &Variant,
        tables: &[&Table],
        states: &ZoneStates,
    ) -> Option<Compiled> {
        let split = |(table, predicates): (&&Table, &Vec<Expr>)| {
            tag_tests::split(table, &states.zone, predicates.clone())
        };
        let (tests, residuals): (_, Vec<_>) =
            tables.iter().zip(&variant.residuals).map(split).unzip();
        let value = |placeholder: &Placeholder| {
            Some(variant.values[self.early.iter().position(|it| it == placeholder)?].0.clone())
        };
        let mut filler = Filler::new(&value);
        let plan = map_early(self.plan.clone(), false, &mut |node| match node {
            LogicalPlan::TableScan(mut scan) => {
                let number = UserTable::of(&scan).map_or(0, |table| table.place);
                scan.filters = residuals[number].clone();
                Ok(LogicalPlan::TableScan(scan))
            }
            other => filler.node(other),
        });
        let plan = plan.ok()?;
        let mut steps = match variant.is_over_a_copy {
            true => Steps::over_a_copy(&plan, states),
            false => Steps::of(&plan, states, variant.push_aggregates),
        }?;
        let end =
            End::of(&plan, matches!(&steps.leaves[..], [Leaf::Groups(it)] if it.steps.is_some()));
        if end.is_some_and(|it| it.is_of_rows) && variant.push_aggregates && !variant.is_over_a_copy
        {
            steps = steps.over_rows_as_groups(states).unwrap_or(steps);
        }
        let end = end.map(|end| (end, Box::default()));
        Some(Compiled { tests, steps, end, too_many_rows: u64::MAX.into() })
    }
}

impl Variant {
    /// About the memory of its constants, which a compiled form holds again.
    pub fn bytes(&self) -> u64 {
        let values =
            self.values.iter().map(|it| bounded::constant_bytes(&it.0)).sum::<usize>() as u64;
        2 * (values + self.residuals.iter().map(|it| weight::of_predicates(it)).sum::<u64>())
    }
}

/// Changes each node whose placeholders are compiled in. The others are projections, and filters of
/// groups, that no aggregate or window reads.
fn map_early(
    plan: LogicalPlan,
    is_read: bool,
    change: &mut dyn FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let has_groups = || plan.exists(|node| Ok(matches!(node, LogicalPlan::Aggregate(_))));
    let is_late = match plan {
        LogicalPlan::Projection(_) => !is_read,
        LogicalPlan::Filter(_) => !is_read && has_groups()?,
        _ => false,
    };
    let is_read = match plan {
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => true,
        // The store is left nothing that lies above this.
        LogicalPlan::Unnest(_) => false,
        _ => is_read,
    };
    let plan =
        plan.map_children(|input| map_early(input, is_read, change).map(Transformed::yes))?;
    if is_late { Ok(plan.data) } else { change(plan.data) }
}

//! Finds the parts of an expression that are the same for long stretches of a series, which the store works out once for each.
//!
//! Those are its [constants](Constant), such as the `rated` of `value / rated` once that is a lookup by tags, and its [`Spans`].

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use trefoil_dialect::{ELEMENT, called};
use trefoil_model::{Constant, Grid, SpanRows, Spans};

use super::grid::Time;
use super::{Request, calendar, position_in};
use crate::spans;
use crate::table::UserTable;

/// Constants in buckets narrower than this are left to be worked out for each row.
const MIN_WIDTH: i64 = 10_000_000;

/// The name of the column that a constant is to a formula. No table's column starts so.
pub(super) fn name(at: usize) -> String {
    format!("\u{2063}constant {at}")
}

/// Whether an expression reads no value of a table, and its time only by buckets. If so, gives the grid of those, if any.
pub(crate) fn steadiness(expr: &Expr, source: &UserTable) -> Option<Option<Grid>> {
    let table = &source.entry.table;
    let time = Time { name: &table.columns[table.time].name, zone: &source.zone };
    let (mut buckets, mut is_steady) = (Vec::new(), true);
    let walk = expr.apply(|part| {
        if calendar::grid_beneath(&time, part).is_some() {
            buckets.push(part.clone());
            return Ok(TreeNodeRecursion::Jump);
        }
        let column = part.try_as_col().and_then(|it| table.column(&it.name));
        is_steady &= column.is_none_or(|it| table.tags.contains(&it));
        Ok(TreeNodeRecursion::Continue)
    });
    (walk.is_ok() && is_steady).then_some(())?;
    // As parts of one expression, they must also go by the same clocks.
    match buckets.into_iter().reduce(Expr::eq) {
        Some(all) => calendar::grid_beneath(&time, &all).map(Some),
        None => Some(None),
    }
}

impl Request<'_> {
    /// The position of an expression among the constants, if it is a double that is worth making one.
    pub(super) fn constant(&mut self, expr: &Expr) -> Option<usize> {
        let looks_up = |part: &Expr| {
            Ok(self.tag(part).is_some() || called(part).is_some_and(|it| it.0 == ELEMENT.name()))
        };
        let is_double = !matches!(expr, Expr::AggregateFunction(_))
            && self.type_of(expr) == Some(DataType::Float64);
        (is_double && !self.is_outer && expr.exists(looks_up).ok()?).then_some(())?;
        let grid = steadiness(expr, self.source)?;
        grid.is_none_or(|it| it.width >= MIN_WIDTH).then_some(())?;
        let constant = Constant { formula: self.plain_formula(expr)?, grid };
        Some(position_in(&mut self.grouping.constants, constant))
    }

    /// An expression with columns for its constants, if it reads a value.
    pub(super) fn with_constants(&mut self, expr: &Expr) -> Option<Expr> {
        let mut columns =
            expr.column_refs().into_iter().filter_map(|it| self.table.column(&it.name));
        if !columns.any(|it| self.table.values.contains(&it)) {
            return Some(expr.clone());
        }
        let replaced = expr.clone().transform_down(|part| {
            Ok(match self.constant(&part) {
                Some(at) => Transformed::yes(Column::from_name(name(at)).into()),
                None => Transformed::no(part),
            })
        });
        Some(replaced.ok()?.data)
    }

    /// The grouping's spans, if an expression finds the start of a row's span among them. It gets them if it has none.
    pub(super) fn spans(&mut self, expr: &Expr) -> Option<&mut Spans> {
        let (owner, all) = spans::listed_in(expr, self.table)?;
        (!self.is_outer && self.only_tags(owner).is_some()).then_some(())?;
        let owner = self.plain_formula(owner)?;
        let new = || Arc::new(Spans { owner, all: all.clone(), key: None, wanted: SpanRows::All });
        let spans = Arc::make_mut(self.grouping.spans.get_or_insert_with(new));
        (spans.owner == owner && spans.all == all).then_some(spans)
    }
}

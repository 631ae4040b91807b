//! Looks up the columns of a small side that meet the large side's values, as `price` does in `sum(value * price)`.
//!
//! The join stays, and decides which rows count and how often. But the expression then reads only the large side, so the
//! store can work it out below the join. That takes each key to have one value of such a column, however many rows it has.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Projection};
use trefoil_dialect::{ELEMENT, POSITION, bounded};

use super::path::with_sides;
use super::{Rewriter, Rewrites, Sides, filter, is_plain_key, select};
use crate::inputs::{Input, Purpose, Repeats, array_of, reference};

impl Rewriter<'_> {
    /// The same join, with lookups for the small side's [mixed](super::uses::Uses::mixed) columns, if it has any.
    pub(super) fn with_lookups(&mut self, sides: &Sides) -> Result<Option<LogicalPlan>> {
        let Sides { join, small, large, keys, kind } = sides;
        let mut mixed = small.schema().columns();
        mixed.retain(|column| self.uses.mixed.contains(column));
        let columns =
            keys.iter().map(|it| it.1.clone()).chain(mixed.iter().cloned().map(Expr::from));
        let columns = Vec::from_iter(columns);
        let types =
            columns.iter().map(|it| it.get_type(small.schema())).collect::<Result<Vec<_>>>()?;
        let is_time =
            |key: &Expr| matches!(key.get_type(large.schema()), Ok(DataType::Timestamp(..)));
        let qualifies = self.allowed >= Rewrites::Constants
            && (*kind == JoinType::Inner || *kind == JoinType::Left && join.filter.is_none())
            && join.null_equality == NullEquality::NullEqualsNothing
            && !(keys.is_empty() || mixed.is_empty())
            && keys.iter().all(|it| is_plain_key(it.0, large) || is_time(it.0))
            && types.iter().all(bounded::is_plain);
        if !qualifies {
            return Ok(None);
        }
        if let Some(without_join) = self.as_lookup(sides)? {
            return Ok(Some(without_join));
        }
        let purpose = Purpose::Lookup { keys: keys.len(), repeats: Repeats::Alike };
        let input = self.add(Input { plan: select(small, columns)?, purpose });
        let array = |at: usize| reference(input, at, array_of(&types[at]));
        let own_keys = keys.iter().map(|it| it.0.clone());
        let position = POSITION.call(own_keys.chain((0..keys.len()).map(array)).collect());
        let value = |column: Column| match mixed.iter().position(|it| *it == column) {
            Some(at) => {
                let value = ELEMENT.call(vec![position.clone(), array(keys.len() + at)]);
                let value = value.cast_to(&types[keys.len() + at], large.schema())?;
                Ok(value.alias_qualified(column.relation, column.name))
            }
            None => Ok(column.into()),
        };
        let values = join.schema.columns().into_iter().map(value).collect::<Result<_>>()?;

        let reads_mixed = |part: &Expr| part.column_refs().into_iter().any(|it| mixed.contains(it));
        let (above, own): (Vec<_>, Vec<_>) =
            join.filter.iter().flat_map(split_conjunction).cloned().partition(reads_mixed);
        let bare = Join { filter: conjunction(own), ..(*join).clone() };
        let sides = Sides::of(&bare, std::ptr::eq(*small, &join.left));
        let joined = match self.by_spans(&sides)? {
            Some(joined) => joined,
            None => {
                let rows = self.pruned(&sides, true)?.unwrap_or_else(|| Arc::clone(large));
                LogicalPlan::Join(with_sides(&bare, sides.with_large(rows))?)
            }
        };
        let plan = Arc::new(LogicalPlan::Projection(Projection::try_new(values, joined.into())?));
        let plan = conjunction(above).map_or(Ok(plan.clone()), |it| filter(&plan, it))?;
        Ok(Some(Arc::unwrap_or_clone(plan)))
    }
}

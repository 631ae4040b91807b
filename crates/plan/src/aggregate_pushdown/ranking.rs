//! Finds `ORDER BY measure LIMIT n` over the store's groups, of which each partition may then send only its best.

use datafusion::logical_expr::{Expr, Sort};
use trefoil_dialect::CANONICAL;
use trefoil_store::Best;

use super::inline;
use crate::table::GroupedTable;

/// The groups that a sort needs of those that it reads.
pub fn best(sort: &Sort) -> Option<Best> {
    let (groups, table) = (sort.fetch?, GroupedTable::of(inline::scan_under(&sort.input)?)?);
    let grouping =
        Some(&table.grouping).filter(|it| it.outer.is_none() && table.steps.is_none())?;
    let position = |key: &Expr| {
        let key = match inline::all(std::slice::from_ref(key), &sort.input)?.pop()? {
            Expr::ScalarFunction(mut call) if call.func == *CANONICAL => call.args.pop()?,
            other => other,
        };
        table.schema.index_of(&key.try_as_col()?.name).ok()
    };
    let ((first, ties), keys) =
        (sort.expr.split_first()?, table.schema.fields().len() - grouping.measures.len());
    let ties = ties.iter().take(keys).map(|key| position(&key.expr).filter(|_| key.asc));
    Some(Best {
        groups,
        measure: position(&first.expr)?.checked_sub(keys)?,
        is_descending: !first.asc,
        nulls_first: first.nulls_first,
        then_by_tags: ties.eq((0..keys).map(Some)),
    })
}

//! Reads the spans that a [range join](crate::joins) has left in a plan, once its placeholders have been filled.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{TimestampMicrosecondType, UInt32Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use trefoil_dialect::{POSITION, SPAN, array_in, called};
use trefoil_model::{Table, TimeRange};
use trefoil_scan::leaf::Excerpts;

use crate::filter::tag;

/// If an expression finds the start of the span that a table's row is in: what gives the row's owner, and each span with its owner.
pub(crate) fn listed_in<'a>(
    expr: &'a Expr,
    table: &Table,
) -> Option<(&'a Expr, Vec<(u32, TimeRange)>)> {
    let (name, [owner, time, owners, firsts, lasts]) = called(expr)? else { return None };
    (name == SPAN.name() && table.column(&time.try_as_col()?.name) == Some(table.time))
        .then_some(())?;
    let (owners, firsts, lasts) = (array_in(owners)?, array_in(firsts)?, array_in(lasts)?);
    let [firsts, lasts] =
        [&firsts, &lasts].map(|it| it.as_primitive::<TimestampMicrosecondType>().values());
    let times = firsts.iter().zip(lasts).map(|(&first, &last)| TimeRange { first, last });
    Some((owner, owners.as_primitive::<UInt32Type>().values().iter().copied().zip(times).collect()))
}

/// The excerpts that hold all the rows which pass a scan's residual predicates, if one asks for rows to be in spans.
pub fn excerpts(table: &Table, residual: &[Expr]) -> Option<Arc<Excerpts>> {
    let (owner, spans) = residual.iter().find_map(|predicate| match predicate {
        Expr::IsNotNull(start) => listed_in(start, table),
        _ => None,
    })?;
    let arguments = match called(owner) {
        Some((name, arguments)) if name == POSITION.name() => arguments,
        _ => owner.as_literal().map(|_| &[])?,
    };
    let (keys, lists) = arguments.split_at(arguments.len() / 2);
    let column =
        |key: &Expr| table.column(&key.try_as_col()?.name).filter(|it| table.tags.contains(it));
    let columns: Vec<_> = keys.iter().map(column).collect::<Option<_>>()?;
    // With a tag among the keys twice, two owners could have the same series.
    (1..columns.len()).all(|at| !columns[..at].contains(&columns[at])).then_some(())?;
    let lists: Vec<_> = lists.iter().map(array_in).collect::<Option<_>>()?;
    let own = |spans: &[(u32, TimeRange)]| {
        let value =
            |list: &ArrayRef| tag(&ScalarValue::try_from_array(list, spans[0].0 as usize).ok()?);
        Some((
            lists.iter().map(value).collect::<Option<_>>()?,
            spans.iter().map(|it| it.1).collect(),
        ))
    };
    let owners = spans.chunk_by(|a, b| a.0 == b.0).map(own).collect::<Option<_>>()?;
    Some(Arc::new(Excerpts::new(columns, owners)))
}

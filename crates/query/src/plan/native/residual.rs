//! Predicates that do not fit the filter, but can be checked on the store's groups instead of its rows.
//!
//! All the rows of a group have the same tags, so any predicate on those that it is grouped by, such
//! as `sensor ~ 'temp'`, passes all of them or none. And measures pass over nulls anyway, so
//! `value IS NOT NULL` only changes what is counted, and drops the groups that have no value.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, lit};
use trefoil_model::Measure;

use super::Request;
use super::functions::{number, only_tags};

/// Has a request that is otherwise complete check `predicates`, if it can.
pub(super) fn absorb<'a>(mut request: Request<'a>, predicates: &[Expr]) -> Option<Request<'a>> {
    for predicate in predicates.iter().flat_map(split_conjunction) {
        if let Expr::IsNotNull(value) = predicate
            && let Some(value) = number(&request, value)
        {
            require_value(&mut request, value)?;
            continue;
        }
        let tags = only_tags(&request, predicate)?;
        let are_keys = !tags.is_empty() && tags.iter().all(|it| request.grouping.tags.contains(it));
        (are_keys && !predicate.is_volatile()).then(|| request.checks.push(predicate.clone()))?;
    }
    Some(request)
}

fn require_value(request: &mut Request, value: usize) -> Option<()> {
    use Measure::{Count, Max, Mean, Min, Rows, Sum};
    for measure in &mut request.grouping.measures {
        match *measure {
            Rows => *measure = Count(value),
            Count(of) | Sum(of) | Mean(of) | Min(of) | Max(of) if of == value => {}
            _ => return None,
        }
    }
    // Grouped by nothing, there is one row even of no rows.
    if request.grouping.grid.is_some() || !request.grouping.tags.is_empty() {
        let count = request.measure(Count(value));
        request.checks.push(count.gt(lit(0i64)));
    }
    Some(())
}

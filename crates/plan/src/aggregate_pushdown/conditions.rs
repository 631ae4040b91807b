//! Sorts the parts of a `WHERE` or a `FILTER` by what they depend on.
//!
//! A part on tags is worked out once for each series. One that compares a value with constants becomes
//! a set of keys, which the least and greatest value of a summary can often settle. The rest is worked
//! out for each row.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use trefoil_dialect::CANONICAL;
use trefoil_model::{Condition, Limit, SpanRows, ValueSet};
use trefoil_store::ranks_equal_to;

use super::Request;

/// The longest list of constants that is made a set.
const MAX_LISTED: usize = 256;

/// Ranges of keys, in order and apart.
type Keys = Vec<[i64; 2]>;

/// The condition that all these predicates are true, unless a replica may not check one.
pub(super) fn of(request: &mut Request, predicates: &[Expr]) -> Option<Condition> {
    let (mut on_tags, mut on_values, mut on_rows) =
        (Vec::new(), Vec::<ValueSet>::new(), Vec::new());
    let mut on_limits = Vec::new();
    for predicate in predicates.iter().flat_map(split_conjunction) {
        if let Some(limit) = limit(request, predicate) {
            on_limits.push(limit);
            continue;
        }
        let set = match predicate {
            Expr::IsNotNull(value) => request.number(value).map(|it| (it, complement(Vec::new()))),
            other => value_set(request, other),
        };
        match set {
            Some((column, keys)) => match on_values.iter_mut().find(|set| set.column == column) {
                Some(set) => set.keys = intersection(std::mem::take(&mut set.keys), keys),
                None => on_values.push(ValueSet { column, keys }),
            },
            None if request.only_tags(predicate).is_some() => on_tags.push(predicate.clone()),
            None => on_rows.push(predicate.clone()),
        }
    }
    let mut formula = |parts: Vec<Expr>| match conjunction(parts) {
        Some(all) => request.formula(&all).map(Some),
        None => Some(None),
    };
    Some(Condition { on_tags: formula(on_tags)?, on_values, on_limits, on_rows: formula(on_rows)? })
}

/// The same for a scan's own predicates, which may also ask for rows to be within spans, or outside them.
pub(super) fn of_scan(request: &mut Request, predicates: &[Expr]) -> Option<Condition> {
    let mut predicates = Vec::from_iter(predicates.iter().flat_map(split_conjunction).cloned());
    predicates.retain(|predicate| {
        let (start, wanted) = match predicate {
            Expr::IsNotNull(start) => (start, SpanRows::Inside),
            Expr::IsNull(start) => (start, SpanRows::Outside),
            _ => return true,
        };
        let spans = request.spans(start).filter(|it| [SpanRows::All, wanted].contains(&it.wanted));
        spans.map(|spans| spans.wanted = wanted).is_none()
    });
    of(request, &predicates)
}

/// The limit that a predicate is, if it compares a column of floats with a constant of the series.
fn limit(request: &mut Request, predicate: &Expr) -> Option<Limit> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) = predicate
    else {
        return None;
    };
    let column = |value: &Expr| match value {
        Expr::ScalarFunction(call) if call.func == *CANONICAL => request
            .number(super::functions::unwidened(request, &call.args[0]))
            .filter(|&it| request.table.columns[it].ty.arrow().is_floating()),
        _ => None,
    };
    let (column, op, other) = match column(left) {
        Some(column) => (column, *op, right),
        None => (column(right)?, op.swap()?, left),
    };
    let constant = request.constant(other)?;
    Some(Limit {
        column,
        constant,
        is_upper: matches!(op, Lt | LtEq),
        is_strict: matches!(op, Gt | Lt),
    })
}

/// A column and some keys, if the predicate is true for just those, false for all others, and null
/// for a null.
fn value_set(request: &Request, predicate: &Expr) -> Option<(usize, Keys)> {
    let negated_if = |negated: bool, keys| if negated { complement(keys) } else { keys };
    match predicate {
        Expr::Not(inner) => {
            value_set(request, inner).map(|(column, keys)| (column, complement(keys)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let ((column, a), (other, b)) = (value_set(request, left)?, value_set(request, right)?);
            let keys =
                if *op == Operator::And { intersection(a, b) } else { union([a, b].concat()) };
            (column == other).then_some((column, keys))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            let (column, [least, greatest]) = keys_equal_to(request, left, right)?;
            let (keys, negated) = match op {
                Operator::Eq | Operator::NotEq => ([least, greatest], *op == Operator::NotEq),
                Operator::GtEq | Operator::Lt => ([least, i64::MAX], *op == Operator::Lt),
                Operator::LtEq | Operator::Gt => ([i64::MIN, greatest], *op == Operator::Gt),
                _ => return None,
            };
            Some((column, negated_if(negated, vec![keys])))
        }
        Expr::Between(between) => {
            let (column, [least, _]) = keys_equal_to(request, &between.expr, &between.low)?;
            let (_, [_, greatest]) = keys_equal_to(request, &between.expr, &between.high)?;
            let keys = Vec::from_iter((least <= greatest).then_some([least, greatest]));
            Some((column, negated_if(between.negated, keys)))
        }
        Expr::InList(list) if list.list.len() <= MAX_LISTED => {
            let each = list.list.iter().map(|item| keys_equal_to(request, &list.expr, item));
            let (columns, keys): (Vec<usize>, Keys) = each.collect::<Option<_>>()?;
            Some((*columns.first()?, negated_if(list.negated, union(keys))))
        }
        _ => None,
    }
}

/// The column that `value` is, and the least and the greatest key that it has where it equals a constant.
fn keys_equal_to(request: &Request, value: &Expr, constant: &Expr) -> Option<(usize, [i64; 2])> {
    // A float is always made canonical first, so that it is compared by PostgreSQL's rules.
    let (is_canonical, value) = match value {
        Expr::ScalarFunction(call) if call.func == *CANONICAL => (true, &call.args[0]),
        other => (false, other),
    };
    let column = request.number(super::functions::unwidened(request, value))?;
    let is_float = request.table.columns[column].ty.arrow().is_floating();
    let float = match *constant.as_literal().filter(|_| is_float == is_canonical)? {
        ScalarValue::Float64(Some(float)) if is_float => float,
        ScalarValue::Float32(Some(float)) if is_float => float.into(),
        ref integer if !is_float && integer.data_type().is_signed_integer() => {
            let ScalarValue::Int64(Some(key)) = integer.cast_to(&DataType::Int64).ok()? else {
                return None;
            };
            return Some((column, [key, key]));
        }
        _ => return None,
    };
    Some((column, ranks_equal_to(float)))
}

/// Of ranges in any order.
fn union(mut keys: Keys) -> Keys {
    keys.sort_unstable();
    keys.dedup_by(|next, kept| {
        let meets = next[0] <= kept[1].saturating_add(1);
        kept[1] = if meets { kept[1].max(next[1]) } else { kept[1] };
        meets
    });
    keys
}

fn complement(keys: Keys) -> Keys {
    let starts = [Some(i64::MIN)].into_iter().chain(keys.iter().map(|it| it[1].checked_add(1)));
    let ends = keys.iter().map(|it| it[0].checked_sub(1)).chain([Some(i64::MAX)]);
    starts.zip(ends).filter_map(|(start, end)| Some([start?, end?])).collect()
}

fn intersection(a: Keys, b: Keys) -> Keys {
    complement(union([complement(a), complement(b)].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_of_keys_combine_up_to_the_ends_of_the_integers() {
        let (min, max) = (i64::MIN, i64::MAX);
        assert_eq!(complement(Vec::new()), [[min, max]]);
        assert_eq!(complement(vec![[min, 3], [7, max]]), [[4, 6]]);
        assert_eq!(union(vec![[5, max], [1, 2], [3, 3], [9, 9]]), [[1, 3], [5, max]]);
        assert_eq!(intersection(vec![[min, 3], [7, 9]], vec![[2, 7]]), [[2, 3], [7, 7]]);
        assert_eq!(intersection(vec![[1, 2]], vec![[3, 4]]), Keys::new());
    }
}

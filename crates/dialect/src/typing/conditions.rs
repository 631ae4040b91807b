//! Comparisons, and the expressions that are made of them.

use std::collections::HashSet;

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Like, Operator, binary_expr, cast, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;
use trefoil_sql::failure::into_datafusion;

use super::{Label, Names, Padding, Typed, Typer, builtin, error, refusal, types_of};

/// The comparison that an operator is, if it is one.
pub(super) fn comparison(name: &str) -> Option<Operator> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let all = [("=", Eq), ("<>", NotEq), ("<", Lt), ("<=", LtEq), (">", Gt), (">=", GtEq)];
    all.into_iter().find(|it| it.0 == name).map(|it| it.1)
}

/// Joins tests in a balanced tree, since a list can be far longer than an expression may be deep.
fn joined(mut tests: Vec<Expr>, operator: Operator) -> Expr {
    if tests.len() < 2 {
        return tests.pop().unwrap_or(lit(operator == Operator::And));
    }
    let second_half = tests.split_off(tests.len() / 2);
    binary_expr(joined(tests, operator), operator, joined(second_half, operator))
}

/// The columns that an expression uses, those of the queries around it included.
fn columns_in(expr: &Expr) -> HashSet<&Column> {
    let mut columns = HashSet::new();
    let _ = expr.apply(|part| {
        if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = part {
            columns.insert(column);
        }
        Ok(TreeNodeRecursion::Continue)
    });
    columns
}

/// A `CASE` of conditions and their results.
pub(super) fn first_of(branches: impl IntoIterator<Item = (Expr, Expr)>, otherwise: Expr) -> Expr {
    let branches = Vec::from_iter(branches);
    // The optimiser repeats the conditions of a `CASE`, and so would draw twice, unless it has an operand.
    let operand = branches.iter().any(|(when, _)| when.is_volatile()).then(|| lit(true));
    case_of(operand, branches, otherwise)
}

fn case_of(operand: Option<Expr>, branches: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    let branches = branches.into_iter().map(|(when, then)| (when.into(), then.into())).collect();
    let is_null = otherwise.as_literal().is_some_and(ScalarValue::is_null);
    Expr::Case(Case::new(operand.map(Box::new), branches, (!is_null).then(|| otherwise.into())))
}

/// A `CASE` of this type that equals none of another type.
///
/// DataFusion takes a `timestamp` constant for the `timestamptz` of the same microseconds, and would compute just one
/// of two `CASE`s that differ only so. A `CASE` of `timestamp`s therefore chooses among their microseconds.
pub(super) fn of_type(case: Expr, ty: Type) -> Expr {
    match case {
        Expr::Case(mut case) if ty == Type::Timestamp => {
            let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
            for result in results.chain(&mut case.else_expr) {
                **result = cast(std::mem::take(&mut **result), DataType::Int64);
            }
            cast(Expr::Case(case), ty.arrow(&"".into()))
        }
        other => other,
    }
}

/// A `CASE` whose tests all equate one value such as `random()` with another. It is drawn only once.
fn drawing_once(branches: impl Iterator<Item = (Expr, Expr)>, otherwise: Expr) -> Result<Expr> {
    let (mut operand, mut values) = (None, Vec::new());
    for (test, result) in branches {
        match test {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                if *operand.get_or_insert_with(|| (*left).clone()) == *left =>
            {
                values.push((*right, result));
            }
            _ => {
                let what =
                    "a volatile function such as random() in a CASE over values of several types";
                return Err(refusal(what, "Cast them to one type."));
            }
        }
    }
    Ok(case_of(operand, values, otherwise))
}

/// A `CASE` of booleans whose branches run only on the rows that reach them. The optimiser would turn
/// it into `AND`s and `OR`s, which run on all rows, so it is made a `CASE` of integers.
fn lazily(branches: impl IntoIterator<Item = (Expr, Expr)>, otherwise: Expr) -> Expr {
    let branches = branches.into_iter().map(|(when, then)| (when, cast(then, DataType::Int32)));
    cast(first_of(branches, cast(otherwise, DataType::Int32)), DataType::Boolean)
}

/// The last test of a `CASE` that [`lazily`] made, if it lies behind only these guards.
fn unguarded<'a>(test: &'a Expr, guards: &[(Expr, Expr)]) -> Option<&'a Expr> {
    let Expr::Cast(outer) = test else { return None };
    let Expr::Case(case) = &*outer.expr else { return None };
    let Expr::Cast(inner) = case.else_expr.as_deref()? else { return None };
    let is_guard = |(when, then): &(Box<Expr>, Box<Expr>)| {
        guards.iter().any(|it| it.0 == **when && cast(it.1.clone(), DataType::Int32) == **then)
    };
    case.when_then_expr.iter().all(is_guard).then_some(&inner.expr)
}

impl Typer<'_> {
    pub(super) fn compare(&self, left: Typed, operator: Operator, right: Typed) -> Result<Expr> {
        let name = match operator {
            Operator::IsDistinctFrom | Operator::IsNotDistinctFrom => "=".into(),
            Operator::NotEq => "<>".into(),
            other => other.to_string(),
        };
        let padded = (left.padding(), right.padding());
        let (left, right) = (self.unpadded(left, padded.1)?, self.unpadded(right, padded.0)?);
        let labels = (left.label, right.label);
        let (left, right) = (self.beside(left, labels.1)?, self.beside(right, labels.0)?);
        let types = (left.ty, right.ty);
        let (left, right) = (self.widened(left, types.1)?, self.widened(right, types.0)?);
        let (call, mut operands) = self.resolve(&name, vec![left, right])?;
        if call.arguments[0].element().is_some() {
            // Arrow orders the elements of arrays otherwise.
            let takes_nulls =
                matches!(operator, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom);
            let name = if takes_nulls { "compare_with_nulls" } else { "compare" };
            operands = vec![self.installed(name)?.call(operands), lit(0i32)];
        }
        let (right, left) = (operands.swap_remove(1), operands.swap_remove(0));
        Ok(binary_expr(left, operator, right))
    }

    /// A time that is compared with a wider kind of time, as that kind. Unlike a cast, this cannot fail.
    fn widened(&self, value: Typed, other: Type) -> Result<Typed> {
        match (value.ty, other) {
            (Type::Date, Type::Timestamp) => self.call("as_timestamp", vec![value]),
            (Type::Date | Type::Timestamp, Type::Timestamptz) => {
                self.call("as_timestamptz", vec![value])
            }
            _ => Ok(value),
        }
    }

    /// Rows are equal if all their fields are, and are ordered by the first fields that differ.
    pub(super) fn compare_rows(
        &self,
        left: Vec<Typed>,
        operator: Operator,
        right: Vec<Typed>,
    ) -> Result<Expr> {
        use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
        if left.len() != right.len() || left.is_empty() {
            return Err(error(ErrorKind::Syntax, "unequal number of entries in row expressions"));
        } else if left.len() > 100 {
            return Err(refusal("a row of over 100 fields", "Compare them one by one."));
        }
        let mut pairs = left.into_iter().zip(right);
        if let Eq | IsNotDistinctFrom | NotEq | IsDistinctFrom = operator {
            let tests = pairs.map(|(left, right)| self.compare(left, operator, right));
            let connective = if matches!(operator, Eq | IsNotDistinctFrom) { And } else { Or };
            return Ok(joined(tests.collect::<Result<_>>()?, connective));
        }
        let last = pairs.next_back().map(|(left, right)| self.compare(left, operator, right));
        let (strict, loose) = if matches!(operator, Lt | LtEq) { (Lt, LtEq) } else { (Gt, GtEq) };
        // Written so, the first field alone gives a bound, which can prune.
        pairs.try_rfold(last.transpose()?.unwrap_or_default(), |rest, (left, right)| {
            let is_beyond = self.compare(self.copy(&left)?, strict, self.copy(&right)?)?;
            Ok(self.compare(left, loose, right)?.and(is_beyond.or(rest)))
        })
    }

    fn copy_row(&self, row: &[Typed]) -> Result<Vec<Typed>> {
        row.iter().map(|field| self.copy(field)).collect()
    }

    pub(super) fn between(
        &self,
        value: Vec<Typed>,
        low: Vec<Typed>,
        high: Vec<Typed>,
    ) -> Result<Expr> {
        let from = self.compare_rows(self.copy_row(&value)?, Operator::GtEq, low)?;
        Ok(from.and(self.compare_rows(value, Operator::LtEq, high)?))
    }

    /// `x IN (...)`. The constants of a list take the type that they have in common with `x`.
    pub(super) fn in_rows(
        &self,
        mut value: Vec<Typed>,
        mut rows: Vec<Vec<Typed>>,
        is_negated: bool,
    ) -> Result<Expr> {
        let is_constant = |row: &Vec<Typed>| row.len() == 1 && !row[0].expr.any_column_refs();
        if value.iter().chain(rows.iter().flatten()).any(|it| it.label == Some(Label::Name)) {
            let constants = rows.iter().filter(|row| is_constant(row)).flatten();
            let all = Vec::from_iter(value.iter().chain(constants).cloned());
            if value.len() == 1 && all.len() > 2 && self.label_among(&all)? == Some(Label::Name) {
                for row in rows.iter_mut().filter(|row| is_constant(row)) {
                    let item = self.marked(row.remove(0), Some(Label::Name))?;
                    row.push(item);
                }
            }
        }
        let constants = rows.iter().filter(|row| is_constant(row)).flatten();
        let fit_doubles = value.iter().all(|it| it.ty.is_integer())
            && constants.clone().all(|it| it.may_be_double || it.ty == Type::Int4);
        let types = types_of(value.iter().chain(constants), fit_doubles);
        let common = trefoil_scalar::common_type("IN", types).ok();
        let is_list = value.len() == 1
            && value.iter().chain(rows.iter().flatten()).all(|it| it.label.is_none())
            && rows.iter().filter(|row| is_constant(row)).count() > 1;
        let common = common.filter(|ty| is_list && ty.element().is_none());
        let (constants, others): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|row| common.is_some() && is_constant(row));
        let equal = |row| self.compare_rows(self.copy_row(&value)?, Operator::Eq, row);
        let mut tests = others.into_iter().map(equal).collect::<Result<Vec<_>>>()?;
        if let Some(common) = common {
            let items = constants.into_iter().flatten().map(|item| self.cast(item, common));
            let list = self.in_list(value.swap_remove(0), common, items.collect::<Result<_>>()?)?;
            tests.insert(0, list);
        }
        Ok(match joined(tests, Operator::Or) {
            Expr::InList(list) => list.expr.in_list(list.list, is_negated),
            any if is_negated => !any,
            any => any,
        })
    }

    /// Whether a value equals one of some items, which all have the type `ty`.
    fn in_list(&self, value: Typed, ty: Type, items: Vec<Typed>) -> Result<Expr> {
        let call = trefoil_scalar::resolve("=", &[value.ty, ty]).map_err(into_datafusion)?;
        if (value.ty, ty) == (Type::Int8, Type::Decimal) {
            self.needs_exact_decimals.set(true);
        }
        let items = items.into_iter().map(|item| Ok(self.cast(item, call.arguments[1])?.expr));
        let value = self.widened(value, ty)?;
        Ok(self.cast(value, call.arguments[0])?.expr.in_list(items.collect::<Result<_>>()?, false))
    }

    /// `x op ANY (array)` or `x op ALL (array)`, as `quantifier` says.
    pub(super) fn quantified(
        &self,
        quantifier: &str,
        value: Typed,
        operator: &str,
        mut array: Typed,
    ) -> Result<Expr> {
        value.check_is_text()?;
        let is_comparison = comparison(operator).is_some();
        let has_types = is_comparison && array.ty != Type::Unknown;
        let value = if has_types { self.unpadded(value, array.padding())? } else { value };
        let is_unread = array.ty == Type::Unknown || array.inferred_text().is_some();
        match value.label.filter(|_| is_comparison && is_unread) {
            Some(Label::Name) => array = self.cast_to_label(array, Label::Names)?,
            Some(label) => return Err(label.in_an_array()),
            None => {}
        }
        let of_elements = array.label.take_if(|it| *it == Label::Names).map(|_| Label::Name);
        let value = self.beside(value, of_elements)?;
        let element = match array.ty {
            Type::Array(element) => *element,
            Type::Unknown => Type::Unknown,
            _ if super::blanks::is_parameter(&array.expr) && array.ty.is_string() => Type::Unknown,
            _ => {
                return Err(error(
                    ErrorKind::InvalidQuery,
                    "op ANY/ALL (array) requires array on right side",
                ));
            }
        };
        let call =
            trefoil_scalar::resolve(operator, &[value.ty, element]).map_err(into_datafusion)?;
        if call.result != Type::Bool
            || !(call.function.is_comparison() || operator.contains('~'))
            || value.ty.element().is_some()
        {
            return Err(refusal(
                &format!("ANY or ALL with this {operator}"),
                "Use EXISTS over unnest().",
            ));
        }
        let ty = call.arguments[1];
        let is_list = matches!((quantifier, operator), ("any", "=") | ("all", "<>"));
        let items = match (builtin::called(&array.expr), is_list) {
            (Some(("array", items)), true) => {
                let cast = |item: &Expr| Ok(self.cast(Typed::new(item.clone(), element), ty)?.expr);
                items.iter().map(cast).collect::<Result<_>>()?
            }
            _ => {
                array = self.cast(array, ty.array())?;
                match array.expr.as_literal() {
                    Some(ScalarValue::List(list)) if is_list && list.is_valid(0) => {
                        let items = list.value(0);
                        let item = |at| ScalarValue::try_from_array(&items, at).map(lit);
                        (0..items.len()).map(item).collect::<Result<_>>()?
                    }
                    _ => Vec::new(),
                }
            }
        };
        let value = self.cast(self.widened(value, ty)?, ty)?;
        if !items.is_empty() {
            return Ok(value.expr.in_list(items, quantifier == "all"));
        }
        let value = self.mind_collation_of_all(operator, value, &array)?;
        Ok(self.call(quantifier, vec![value, array, Typed::unknown(operator)])?.expr)
    }

    /// `operator` is `~~`, with `!` before it for `NOT LIKE` and `*` after it for `ILIKE`.
    pub(super) fn like(
        &self,
        value: Typed,
        operator: &str,
        pattern: Typed,
        escape: Typed,
    ) -> Result<Expr> {
        let (call, mut operands) = self.resolve(operator, vec![value, pattern])?;
        let pattern = Typed::new(operands.swap_remove(1), Type::Text);
        let pattern = self.call("like_escape", vec![pattern, escape])?.expr;
        let value = operands.swap_remove(0);
        // Arrow ignores case by other rules: `İ` is no `i` to it, and `µ` is a `μ`.
        if operator.ends_with('*') {
            return self.apply(call.function, &call.arguments, vec![value, pattern]);
        }
        let is_negated = operator.starts_with('!');
        Ok(Expr::Like(Like::new(is_negated, value.into(), pattern.into(), None, false)))
    }

    /// `(start, end) OVERLAPS (start, end)`, where an end may be given as a length.
    pub(super) fn overlaps(&self, left: Vec<Typed>, right: Vec<Typed>) -> Result<Expr> {
        let mut ends = Vec::new();
        for period in [left, right] {
            let wrong = |_| error(ErrorKind::Syntax, "each side of OVERLAPS has two values");
            let [mut start, mut end] = <[Typed; 2]>::try_from(period).map_err(wrong)?;
            if end.ty == Type::Interval {
                let ty = ends.first().map_or(Type::Timestamptz, |it: &Typed| it.ty);
                if start.ty == Type::Unknown {
                    start = self.cast(start, ty)?;
                }
                end = self.call("+", vec![self.copy(&start)?, end])?;
            }
            ends.extend([start, end]);
        }
        Ok(self.call("overlaps", ends)?.expr)
    }

    /// `left AND right` or `left OR right`.
    ///
    /// People write `n <> 0 AND x / n > 1`, which works in PostgreSQL because it stops at the first
    /// test that decides. DataFusion runs both tests on whole batches. So a right side that can fail
    /// is put in a `CASE`, behind the earlier tests of its columns.
    pub(super) fn connect(
        &self,
        left: Expr,
        operator: Operator,
        mut right: Expr,
        can_fail: bool,
    ) -> Result<Expr> {
        if can_fail {
            let (columns, decisive) = (columns_in(&right), operator == Operator::Or);
            let decides = if decisive { Expr::is_true } else { Expr::is_false };
            let mut guards = Vec::new();
            for test in split_binary(&left, operator) {
                // An earlier test that has guards of its own gets them from this list too.
                let test = unguarded(test, &guards).unwrap_or(test);
                if !test.is_volatile() && !columns_in(test).is_disjoint(&columns) {
                    guards.push((
                        decides(self.copy(&Typed::new(test.clone(), Type::Bool))?.expr),
                        lit(decisive),
                    ));
                }
            }
            if !guards.is_empty() {
                right = lazily(guards, right);
            }
        }
        Ok(binary_expr(left, operator, right))
    }

    pub(super) fn case(
        &self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
        names: Names,
    ) -> Result<Typed> {
        let (bind, hazards) = (|syntax| self.bind(syntax, names), self.hazards.get());
        let operand = operand.map(bind).transpose()?;
        let label = operand.as_ref().and_then(|it| it.label);
        let padding = Padding::among(operand.as_slice());
        let operand = operand.map(|it| self.unified("CASE", vec![it])).transpose()?;
        let test = |branch: &ast::CaseWhen| match &operand {
            Some(operand) => self.compare(
                Typed { label, padding, ..self.copy(&operand[0])? },
                Operator::Eq,
                self.bind(&branch.condition, names)?,
            ),
            None => self.condition(self.bind(&branch.condition, names)?, "CASE/WHEN"),
        };
        let tests = branches.iter().map(test).collect::<Result<Vec<_>>>()?;
        let null = ast::Expr::value(ast::Value::Null);
        let results =
            [otherwise.unwrap_or(&null)].into_iter().chain(branches.iter().map(|it| &it.result));
        let results = results.map(|it| self.bind(it, names)).collect::<Result<Vec<_>>>()?;
        let padding = Padding::among(&results);
        let (label, mut results) = (self.label_among(&results)?, self.unified("CASE", results)?);
        let Typed { expr: otherwise, ty, .. } = results.remove(0);
        // DataFusion walks a result once for its type and once more for its nulls, which would double
        // the time for each `CASE` within it. A cast tells it the type.
        let result = |it: Typed| match it.expr.exists(|part| Ok(matches!(part, Expr::Case(_)))) {
            Ok(false) => it.expr,
            _ => cast(it.expr, self.arrow(ty)),
        };
        let branches = tests.into_iter().zip(results.into_iter().map(result));
        let typed =
            |case| self.marked(Typed { padding, ..Typed::new(of_type(case, ty), ty) }, label);
        if let Some([operand]) = operand.as_deref()
            && operand.expr.is_volatile()
        {
            return typed(drawing_once(branches, otherwise)?);
        }
        let is_lazy = ty == Type::Bool && self.hazards.get() > hazards;
        let case =
            if is_lazy { lazily(branches, otherwise) } else { first_of(branches, otherwise) };
        typed(case)
    }
}

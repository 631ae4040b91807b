//! Expressions, other than calls of functions.

use std::cmp::Ordering;

use sqlparser::ast::{
    AccessExpr, BinaryOperator, CaseWhen, CastKind, DataType, Expr, Query, Subscript,
    TrimWhereField, UnaryOperator, Value as Literal, ValueWithSpan,
};
use trefoil_model::{ErrorKind, NAME_BYTES, Result, cut_name};
use trefoil_scalar::Type;

use super::convert::shown;
use super::{Binder, Origin, Plan, Scalar};
use crate::reach::{folded, relation_name};
use crate::types::{Alias, Collation, Ty, TypeName};
use crate::{Value, unsupported};

/// An operator as PostgreSQL's catalog spells it, also if it was written `OPERATOR(pg_catalog.~)`.
pub(super) fn operator_name(operator: &BinaryOperator) -> String {
    let name = match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    };
    if name == "!=" { "<>".into() } else { name }
}

fn comparison(operator: &str) -> Option<fn(Ordering) -> bool> {
    Some(match operator {
        "=" => Ordering::is_eq,
        "<>" => Ordering::is_ne,
        "<" => Ordering::is_lt,
        "<=" => Ordering::is_le,
        ">" => Ordering::is_gt,
        ">=" => Ordering::is_ge,
        _ => return None,
    })
}

/// `OR` of some truths if `decisive` is true, and `AND` of them if it is false.
fn fold(decisive: bool, truths: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut result = Value::Bool(!decisive);
    for truth in truths {
        match truth? {
            Value::Null => result = Value::Null,
            truth if truth.bool() == decisive => return Ok(truth),
            _ => {}
        }
    }
    Ok(result)
}

fn connect(decisive: bool, conditions: Vec<Scalar>) -> Scalar {
    Scalar::new(Type::Bool, move |env| fold(decisive, conditions.iter().map(|it| it.eval(env))))
}

/// A literal as PostgreSQL cuts it, if it is compared with a constant name that is no longer, such as a
/// parameter. That has been cut even if a table has the longer name.
fn cut_beside(scalar: &Scalar, other: &Scalar) -> Scalar {
    match (&scalar.origin, &other.origin) {
        (Origin::Constant(literal @ Value::Text(_)), Origin::Constant(name @ Value::Text(_)))
            if scalar.ty.is_unknown()
                && other.ty.alias == Some(Alias::Name)
                && name.text().len() <= NAME_BYTES =>
        {
            Scalar::constant(scalar.ty, cut_name(literal.text()).to_owned().into())
        }
        _ => scalar.clone(),
    }
}

fn negate_if(negated: bool, condition: Scalar) -> Scalar {
    if negated {
        condition.map(Type::Bool, |truth, _| Ok((!truth.bool()).into()))
    } else {
        condition
    }
}

impl Binder {
    pub(super) fn expr(&mut self, expr: &Expr) -> Result<Scalar> {
        if self.scope().may_hoist && self.scope().group_by.contains(expr) {
            return self.row_by_row(|binder| binder.expr(expr));
        }
        match expr {
            Expr::Nested(inner) => self.expr(inner),
            Expr::Identifier(name) => match &*folded(name) {
                keyword @ ("current_schema" | "current_role") if name.quote_style.is_none() => {
                    self.function(keyword, Vec::new())
                }
                name => self.column(None, name),
            },
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [.., table, name] => self.column(Some(&folded(table)), &folded(name)),
                _ => Err(unsupported(expr)),
            },
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            Expr::Value(literal) => self.literal(&literal.value),
            Expr::TypedString(typed) => {
                let text = self.literal(&typed.value.value)?;
                self.cast_as(text, &typed.data_type)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } => {
                let scalar = self.expr(expr)?;
                self.cast_as(scalar, data_type)
            }
            Expr::Collate { expr, collation } => {
                let collation = match &*relation_name(collation).1 {
                    "default" => Collation::ExplicitDefault,
                    "C" | "POSIX" => Collation::ExplicitC,
                    _ => return Err(unsupported(format_args!("the collation {collation}"))),
                };
                let scalar = self.expr(expr)?;
                Ok(Scalar { ty: Ty { collation, ..scalar.ty }, ..scalar })
            }
            Expr::Function(call) => self.call(call),
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Array(array) => {
                let items = self.exprs(&array.elem)?;
                let (ty, items) = self.unify("ARRAY", items)?;
                Ok(Scalar::new(array_of(ty)?, move |env| Ok(env.row(&items)?.into())))
            }
            Expr::Subquery(query) => self.only_value(query),
            Expr::Exists { subquery, negated } => {
                let (rows, negated) = (self.subquery(subquery)?.rows, *negated);
                Ok(Scalar::new(
                    Type::Bool,
                    move |env| Ok((rows(env)?.is_empty() == negated).into()),
                ))
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right } => {
                let sides = vec![self.condition(left)?, self.condition(right)?];
                Ok(connect(*op == BinaryOperator::Or, sides))
            }
            Expr::BinaryOp { left, op, right } => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                self.operator(left, &operator_name(op), right)
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                Ok(negate_if(true, self.condition(expr)?))
            }
            Expr::UnaryOp { op, expr } => self.special_call(&op.to_string(), [&**expr]),
            Expr::Position { expr, r#in } => self.special_call("strpos", [&**r#in, expr]),
            Expr::Substring { expr, substring_from: Some(from), substring_for, .. } => self
                .special_call(
                    "substring",
                    [&**expr, from].into_iter().chain(substring_for.as_deref()),
                ),
            Expr::Substring { expr, substring_from: None, substring_for: Some(length), .. } => {
                let one = Expr::value(Literal::Number("1".into(), false));
                self.special_call("substring", [&**expr, &one, length])
            }
            Expr::Extract { field, expr, .. } => {
                let field =
                    Expr::value(Literal::SingleQuotedString(field.to_string().to_lowercase()));
                self.special_call("extract", [&field, &**expr])
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                let characters =
                    trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.special_call(name, [&**expr].into_iter().chain(characters))
            }
            _ => self.predicate(expr),
        }
    }

    /// The expressions that have a syntax of their own and give a boolean.
    fn predicate(&mut self, whole: &Expr) -> Result<Scalar> {
        let (condition, negated) = match whole {
            Expr::IsNull(expr) | Expr::IsNotNull(expr) => {
                let scalar = self.expr(expr)?;
                let is_null =
                    Scalar::new(Type::Bool, move |env| Ok(scalar.eval(env)?.is_null().into()));
                (is_null, matches!(whole, Expr::IsNotNull(_)))
            }
            Expr::IsTrue(expr)
            | Expr::IsNotTrue(expr)
            | Expr::IsFalse(expr)
            | Expr::IsNotFalse(expr) => {
                let wanted = Value::Bool(matches!(whole, Expr::IsTrue(_) | Expr::IsNotTrue(_)));
                let truth = self.condition(expr)?;
                let is =
                    Scalar::new(Type::Bool, move |env| Ok((truth.eval(env)? == wanted).into()));
                (is, matches!(whole, Expr::IsNotTrue(_) | Expr::IsNotFalse(_)))
            }
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                let [left, right] = self.comparable(left, right)?;
                let is_same = Scalar::new(Type::Bool, move |env| {
                    Ok(left.eval(env)?.compare(&right.eval(env)?).is_eq().into())
                });
                (is_same, matches!(whole, Expr::IsDistinctFrom(..)))
            }
            Expr::InList { expr, list, negated } => {
                let left = self.expr(expr)?;
                let items = self.list_beside(left.ty, list)?;
                let tests = items.into_iter().map(|item| self.operator(left.clone(), "=", item));
                (connect(true, tests.collect::<Result<_>>()?), *negated)
            }
            Expr::InSubquery { expr, subquery, negated } => {
                let (left, items) = (self.expr(expr)?, self.array_from(subquery)?);
                (self.quantified(left, "=", items, true)?, *negated)
            }
            Expr::AnyOp { left, compare_op, right, .. }
            | Expr::AllOp { left, compare_op, right } => {
                let left = self.expr(left)?;
                let items = match &**right {
                    Expr::Subquery(query) => self.array_from(query)?,
                    array => self.expr(array)?,
                };
                let is_any = matches!(whole, Expr::AnyOp { .. });
                (self.quantified(left, &operator_name(compare_op), items, is_any)?, false)
            }
            Expr::Between { expr, negated, low, high } => {
                let (middle, low, high) = (self.expr(expr)?, self.expr(low)?, self.expr(high)?);
                let ends = vec![
                    self.operator(middle.clone(), ">=", low)?,
                    self.operator(middle, "<=", high)?,
                ];
                (connect(false, ends), *negated)
            }
            Expr::Like { negated: false, any: true, expr, pattern, escape_char: None } => {
                let (text, patterns) = (self.expr(expr)?, self.expr(pattern)?);
                (self.quantified(text, "~~", patterns, true)?, false)
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char } => {
                (self.matches(expr, "~~", pattern, escape_char)?, *negated)
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                (self.matches(expr, "~~*", pattern, escape_char)?, *negated)
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                (self.matches(expr, "~", pattern, escape_char)?, *negated)
            }
            _ => return Err(unsupported(whole)),
        };
        Ok(negate_if(negated, condition))
    }

    pub(super) fn exprs<'a>(
        &mut self,
        all: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Vec<Scalar>> {
        all.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub(super) fn condition(&mut self, expr: &Expr) -> Result<Scalar> {
        let scalar = self.expr(expr)?;
        self.coerce(scalar, Type::Bool)
    }

    fn special_call<'a>(
        &mut self,
        name: &str,
        all: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Scalar> {
        let arguments = self.exprs(all)?;
        self.function(name, arguments)
    }

    fn literal(&mut self, literal: &Literal) -> Result<Scalar> {
        match literal {
            Literal::Null => Ok(Scalar::constant(Type::Unknown, Value::Null)),
            Literal::Boolean(truth) => Ok(Scalar::constant(Type::Bool, (*truth).into())),
            Literal::Number(digits, _) => {
                let ty = match digits.parse::<i64>() {
                    Ok(number) if i32::try_from(number).is_ok() => Type::Int4,
                    Ok(_) => Type::Int8,
                    Err(_) => Type::Numeric,
                };
                self.cast(Scalar::constant(Type::Unknown, digits.as_str().into()), ty)
            }
            Literal::Placeholder(written) => self.parameter(written),
            Literal::HexStringLiteral(_) | Literal::SingleQuotedByteStringLiteral(_) => {
                Err(unsupported(literal))
            }
            _ => {
                let text = literal.clone().into_string().ok_or_else(|| unsupported(literal))?;
                Ok(Scalar::constant(Type::Unknown, text.into()))
            }
        }
    }

    fn parameter(&mut self, written: &str) -> Result<Scalar> {
        let missing = || ErrorKind::InvalidQuery.error(format!("there is no parameter {written}"));
        let number = written.strip_prefix('$').and_then(|digits| digits.parse::<u16>().ok());
        let index =
            usize::from(number.and_then(|number| number.checked_sub(1)).ok_or_else(missing)?);
        if self.is_preparing && index >= self.parameters.len() {
            self.parameters.resize(index + 1, Default::default());
        }
        let parameter = self.parameters.get(index).ok_or_else(missing)?;
        let value = parameter.value.clone().unwrap_or(Value::Null);
        let scalar = Scalar::constant(parameter.ty.unwrap_or(Type::Unknown), value);
        let scalar = Scalar { declared: Some(parameter.declared), ..scalar };
        let is_open = self.is_preparing && parameter.ty.is_none();
        Ok(if is_open { Scalar { origin: Origin::Parameter(index), ..scalar } } else { scalar })
    }

    fn cast_as(&mut self, scalar: Scalar, written: &DataType) -> Result<Scalar> {
        let scalar = Scalar { declared: None, ..scalar };
        // A length would cut text short, and `char` alone has the length 1.
        let name = TypeName::parse(&written.to_string());
        let name = name.filter(|name| !name.is_modified && name.entry.name != "bpchar");
        match (name, written) {
            (Some(name), _) if name.is_array && scalar.ty.lower_bound() == 0 => {
                let mut array = self.cast(scalar, name.ty())?;
                array.ty.alias.get_or_insert(Alias::FromZero);
                Ok(array)
            }
            (Some(name), _) => self.cast(scalar, name.ty()),
            (None, DataType::Char(None)) => {
                let text = self.cast(scalar, Type::Text)?;
                self.function("left", vec![text, Scalar::constant(Type::Int4, Value::Int(1))])
            }
            _ => Err(unsupported(format_args!("the type {written}"))),
        }
    }

    /// The list of `IN`. Beside a name, PostgreSQL makes names of the items that read no column, if there are several.
    fn list_beside(&mut self, left: Ty, list: &[Expr]) -> Result<Vec<Scalar>> {
        let (mut items, mut fixed) = (Vec::new(), Vec::new());
        for (at, item) in list.iter().enumerate() {
            let reads = self.reads.len();
            items.push(self.expr(item)?);
            fixed.extend((self.reads.len() == reads).then_some(at));
        }
        if left.alias == Some(Alias::Name) && left.base.is_string() && fixed.len() > 1 {
            for at in fixed {
                if items[at].ty.base.is_string() || items[at].ty.is_unknown() {
                    items[at] = self.cast(items[at].clone(), left)?;
                }
            }
        }
        Ok(items)
    }

    /// Two scalars, converted so that their values can be compared.
    pub(super) fn comparable(&mut self, left: Scalar, right: Scalar) -> Result<[Scalar; 2]> {
        let has_name = [left.ty.alias, right.ty.alias].contains(&Some(Alias::Name));
        let (left, right) = (left.with_declared_type(has_name), right.with_declared_type(has_name));
        let (one, other) = (left.ty, right.ty);
        if (one.is_integral() && other.is_integral())
            || (one.base.is_string() && other.base.is_string())
        {
            return Ok([left, right]);
        }
        let ty = super::convert::common("comparison", [one, other].into_iter())?;
        let (left, right) = (cut_beside(&left, &right), cut_beside(&right, &left));
        Ok([self.cast(left, ty)?, self.cast(right, ty)?])
    }

    pub(super) fn operator(&mut self, left: Scalar, name: &str, right: Scalar) -> Result<Scalar> {
        let Some(accepts) = comparison(name) else { return self.function(name, vec![left, right]) };
        let [left, right] = self.comparable(left, right)?;
        Ok(left.map(Type::Bool, move |left, env| {
            Ok(right.eval(env)?.non_null().map(|right| accepts(left.compare(right))).into())
        }))
    }

    /// `left operator ANY (items)`, or `ALL`.
    fn quantified(
        &mut self,
        left: Scalar,
        operator: &str,
        items: Scalar,
        is_any: bool,
    ) -> Result<Scalar> {
        let items = match left.ty {
            // An untyped parameter is an array of names here, though it was described as one of texts.
            ty if ty.alias == Some(Alias::Name)
                && items.declared == Some(Type::Unknown)
                && items.ty.base == Type::Text.array()
                && comparison(operator).is_some() =>
            {
                self.cast(items, array_of(ty)?)?
            }
            _ if !items.ty.is_unknown() => items,
            // A pattern is a text, even beside a name.
            ty if ty.is_unknown() || ty.base.is_string() && comparison(operator).is_none() => {
                self.cast(items, Type::Text.array())?
            }
            ty => self.cast(items, array_of(ty)?)?,
        };
        let cursor = self.new_cursor();
        let test =
            self.operator(left, operator, Scalar::column(element_of(items.ty)?, cursor, 0))?;
        Ok(items.map(Type::Bool, move |items, env| {
            let truths = items.items().iter().map(|item| {
                env.set(cursor, [item.clone()].into());
                test.eval(env)
            });
            fold(is_any, truths)
        }))
    }

    /// `LIKE` and its kin, as the operators that they stand for.
    fn matches(
        &mut self,
        text: &Expr,
        operator: &str,
        pattern: &Expr,
        escape: &Option<ValueWithSpan>,
    ) -> Result<Scalar> {
        let (text, mut pattern) = (self.expr(text)?, vec![self.expr(pattern)?]);
        pattern.extend(escape.as_ref().map(|escape| self.literal(&escape.value)).transpose()?);
        let pattern = match (operator, escape) {
            ("~", _) => {
                pattern.resize(2, Scalar::constant(Type::Text, "\\".into()));
                self.function("similar_to_escape", pattern)?
            }
            (_, Some(_)) => self.function("like_escape", pattern)?,
            (_, None) => pattern.remove(0),
        };
        self.operator(text, operator, pattern)
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        arms: &[CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Scalar> {
        let operand = operand.map(|operand| self.expr(operand)).transpose()?;
        let condition = |arm: &CaseWhen| match &operand {
            Some(operand) => {
                let candidate = self.expr(&arm.condition)?;
                self.operator(operand.clone(), "=", candidate)
            }
            None => self.condition(&arm.condition),
        };
        let conditions: Vec<_> = arms.iter().map(condition).collect::<Result<_>>()?;
        let mut results = self.exprs(arms.iter().map(|arm| &arm.result).chain(otherwise))?;
        // `ELSE` has the first say in the type.
        let elses = results.len() - arms.len();
        results.rotate_right(elses);
        let (ty, mut results) = self.unify("CASE", results)?;
        results.rotate_left(elses);
        Ok(Scalar::new(ty, move |env| {
            for (at, result) in results.iter().enumerate() {
                if conditions.get(at).map_or(Ok(true), |condition| condition.is_true(env))? {
                    return result.eval(env);
                }
            }
            Ok(Value::Null)
        }))
    }

    /// Subscripts and fields. The parser also puts the rest of a qualified name among these.
    fn access(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Scalar> {
        let field = |step: &AccessExpr| match step {
            AccessExpr::Dot(Expr::Identifier(name)) => Some(name.clone()),
            _ => None,
        };
        let (mut scalar, rest) = match root {
            Expr::Identifier(first) if field(&chain[0]).is_some() => {
                let parts: Vec<_> =
                    [first.clone()].into_iter().chain(chain.iter().map_while(field)).collect();
                let rest = &chain[parts.len() - 1..];
                (self.expr(&Expr::CompoundIdentifier(parts))?, rest)
            }
            _ => (self.expr(root)?, chain),
        };
        for step in rest {
            let ty = scalar.ty;
            scalar = match (step, field(step).as_ref().map(folded).as_deref()) {
                (AccessExpr::Subscript(Subscript::Index { index }), _) => {
                    let index = self.expr(index)?;
                    let index = self.coerce(index, Type::Int8)?;
                    scalar.map(element_of(ty)?, move |array, env| {
                        let at = index
                            .eval(env)?
                            .non_null()
                            .map(|it| it.int().saturating_sub(ty.lower_bound()));
                        Ok(at
                            .and_then(|at| array.items().get(usize::try_from(at).ok()?).cloned())
                            .into())
                    })
                }
                (
                    AccessExpr::Subscript(Subscript::Slice {
                        lower_bound: Some(first),
                        upper_bound: Some(last),
                        stride: None,
                    }),
                    _,
                ) => {
                    let shift = Scalar::constant(Type::Int4, Value::Int(1 - ty.lower_bound()));
                    let mut given = vec![scalar];
                    for bound in self.exprs([first, last])? {
                        given.push(self.operator(bound, "+", shift.clone())?);
                    }
                    self.function("subscript", given)?
                }
                (_, Some(name @ ("x" | "n"))) if ty.alias == Some(Alias::Numbered) => {
                    let (at, ty) = if name == "x" { (0, ty.base.element()) } else { (1, None) };
                    scalar
                        .map(ty.unwrap_or(Type::Int4), move |pair, _| Ok(pair.items()[at].clone()))
                }
                _ => return Err(unsupported(format_args!("{step} of {}", shown(ty)))),
            };
        }
        Ok(scalar)
    }

    fn single_column(&mut self, query: &Query) -> Result<(Ty, Plan)> {
        let plan = self.subquery(query)?;
        match &plan.columns[..] {
            [column] => Ok((column.ty.implicit(), plan)),
            _ => Err(ErrorKind::Syntax.error("subquery must return only one column")),
        }
    }

    fn only_value(&mut self, query: &Query) -> Result<Scalar> {
        let (ty, plan) = self.single_column(query)?;
        Ok(Scalar::new(ty, move |env| match &(plan.rows)(env)?[..] {
            [] => Ok(Value::Null),
            [row] => Ok(row[0].clone()),
            _ => Err(ErrorKind::Cardinality
                .error("a subquery that is used as a value returned more than one row")),
        }))
    }

    /// `ARRAY(SELECT ...)`.
    pub(super) fn array_from(&mut self, query: &Query) -> Result<Scalar> {
        let (ty, plan) = self.single_column(query)?;
        Ok(Scalar::new(array_of(ty)?, move |env| {
            let rows = (plan.rows)(env)?;
            env.spend(rows.len())?;
            Ok(rows.iter().map(|row| row[0].clone()).collect::<Vec<_>>().into())
        }))
    }
}

pub(super) fn array_of(element: Ty) -> Result<Ty> {
    match element.base.element() {
        Some(_) => Err(unsupported("an array of arrays")),
        None => Ok(element.array()),
    }
}

pub(super) fn element_of(array: Ty) -> Result<Ty> {
    let message = || format!("an array is needed, and this is {}", shown(array));
    array.element().ok_or_else(|| ErrorKind::DatatypeMismatch.error(message()))
}

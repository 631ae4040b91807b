//! The forms that a scalar expression can have. Any other that the parser knows is refused.

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator};
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;
use trefoil_scalar::text::excerpt;
use trefoil_sql::blank::as_double;

use super::type_names::Target;
use super::{Label, Names, Typed, Typer, error, folded, refusal};

fn unsupported(syntax: &str) -> datafusion::common::DataFusionError {
    refusal(syntax, "docs/sql.md lists the types, operators and functions that there are.")
}

fn without_brackets(syntax: &ast::Expr) -> &ast::Expr {
    match syntax {
        ast::Expr::Nested(inner) => without_brackets(inner),
        other => other,
    }
}

/// The digits of a number with the other sign. A literal's sign is part of it, and decides its type.
fn negated_number(syntax: &ast::Expr) -> Option<String> {
    let digits = match without_brackets(syntax) {
        ast::Expr::Value(ast::ValueWithSpan {
            value: ast::Value::Number(digits, false), ..
        }) => digits.clone(),
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => negated_number(expr)?,
        _ => return None,
    };
    Some(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), String::from))
}

/// The name of an operator, also if it is written as `OPERATOR(pg_catalog.~)`.
fn operator_name(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    }
    .replace("!=", "<>")
}

impl Typer<'_> {
    /// Types an expression that has no aggregates, window functions or subqueries.
    pub fn bind(&self, syntax: &ast::Expr, names: Names) -> Result<Typed> {
        self.collation.follow(|| self.node(syntax, names))
    }

    fn node(&self, syntax: &ast::Expr, names: Names) -> Result<Typed> {
        use ast::Expr as E;
        let bind = |syntax: &ast::Expr| self.bind(syntax, names);
        let call = |name: &str, arguments: &[Option<&ast::Expr>]| {
            self.function(
                name,
                arguments.iter().flatten().map(|it| bind(it)).collect::<Result<_>>()?,
            )
        };
        match syntax {
            E::Identifier(name) => {
                names(name).inspect(|it| self.collation.note(self.collation.might_be_in(&it.expr)))
            }
            E::Nested(inner) => bind(inner),
            E::Value(value) => self.value(&value.value),
            E::UnaryOp { op, expr } => self.unary(op, expr, names),
            E::BinaryOp { left, op, right } => self.binary(left, op, right, names),
            E::Function(function) => self.written_call(function, names),
            E::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref(), names)
            }

            E::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array,
                format: None,
            } => {
                let target =
                    Target::named(&format!("{data_type}{}", if *array { "[]" } else { "" }))?;
                match without_brackets(expr) {
                    E::Array(array) if target.ty.element().is_some() => {
                        self.convert(self.array(&array.elem, target.ty.element(), names)?, &target)
                    }
                    _ => self.convert(bind(expr)?, &target),
                }
            }
            E::TypedString(literal) => self.convert(
                self.value(&literal.value.value)?,
                &Target::named(&literal.data_type.to_string())?,
            ),
            E::Interval(interval) => {
                self.convert(bind(&interval.value)?, &Target::of_interval(interval)?)
            }
            E::Collate { expr, collation } => {
                let name = collation.0.last().and_then(|part| part.as_ident()).map(folded);
                match name.as_deref() {
                    Some(name @ ("C" | "POSIX" | "default" | "ucs_basic")) => {
                        bind(expr).inspect(|_| self.collation.note(name != "default"))
                    }
                    _ => Err(refusal(
                        "this collation",
                        "Text compares by its bytes: leave COLLATE out.",
                    )),
                }
            }

            E::Array(array) => self.array(&array.elem, None, names),
            E::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
                [] => bind(root),
                [ast::AccessExpr::Subscript(ast::Subscript::Index { index })] => {
                    self.subscript(bind(root)?, vec![bind(index)?])
                }
                [
                    ast::AccessExpr::Subscript(ast::Subscript::Slice {
                        lower_bound,
                        upper_bound,
                        stride: None,
                    }),
                ] => {
                    let bound = |bound: &Option<ast::Expr>, default: i32| {
                        bound
                            .as_ref()
                            .map_or_else(|| Ok(Typed::new(lit(default), Type::Int4)), bind)
                    };
                    self.subscript(
                        bind(root)?,
                        vec![bound(lower_bound, 1)?, bound(upper_bound, i32::MAX)?],
                    )
                }
                _ => Err(refusal("a field, or a second subscript,", "Arrays have one dimension.")),
            },

            E::AtTimeZone { timestamp, time_zone } => {
                call("timezone", &[Some(time_zone), Some(timestamp)])
            }
            E::Extract { field, expr, syntax: _ } => {
                let field = field.to_string().trim_matches(['\'', '"']).to_lowercase();
                self.call("extract", vec![Typed::unknown(&field), bind(expr)?])
            }
            E::Ceil {
                expr,
                field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime),
            } => call("ceil", &[Some(expr)]),
            E::Floor {
                expr,
                field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime),
            } => call("floor", &[Some(expr)]),
            E::Position { expr, r#in } => call("strpos", &[Some(r#in), Some(expr)]),
            // The grammar has made a call of `text SIMILAR pattern ESCAPE character`.
            E::Substring { expr, substring_from: None, substring_for: None, .. }
                if super::calls::arguments_of("substring", expr).is_some() =>
            {
                bind(expr)
            }
            E::Substring { expr, substring_from, substring_for, shorthand, special: _ } => {
                let one = E::value(ast::Value::Number("1".into(), false));
                let from = substring_from.as_deref().or(substring_for.as_ref().map(|_| &one));
                call(
                    if *shorthand { "substr" } else { "substring" },
                    &[Some(expr), from, substring_for.as_deref()],
                )
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => call(
                "overlay",
                &[Some(expr), Some(overlay_what), Some(overlay_from), overlay_for.as_deref()],
            ),
            E::Tuple(_) => Err(refusal("a row as a value", "Use its fields one by one.")),
            other => Ok(Typed::new(self.predicate(other, names)?, Type::Bool)),
        }
    }

    /// The forms that give a boolean, other than operators.
    fn predicate(&self, syntax: &ast::Expr, names: Names) -> Result<Expr> {
        use ast::Expr as E;
        let bind = |syntax: &ast::Expr| self.bind(syntax, names);
        let truth = |syntax: &ast::Expr| self.condition(bind(syntax)?, "IS");
        let row = |syntax: &ast::Expr| self.row(syntax, names);
        let each = |syntax: &ast::Expr, test: fn(Expr) -> Expr| {
            let tests = row(syntax)?.into_iter().map(|field| test(field.expr));
            Result::<Expr>::Ok(tests.reduce(Expr::and).unwrap_or(lit(true)))
        };
        let (test, is_negated) = match syntax {
            E::IsNull(value) => (each(value, Expr::is_null)?, false),
            E::IsNotNull(value) => (each(value, Expr::is_not_null)?, false),
            E::IsTrue(value) => (truth(value)?.is_true(), false),
            E::IsNotTrue(value) => (truth(value)?.is_not_true(), false),
            E::IsFalse(value) => (truth(value)?.is_false(), false),
            E::IsNotFalse(value) => (truth(value)?.is_not_false(), false),
            E::IsUnknown(value) => (truth(value)?.is_null(), false),
            E::IsNotUnknown(value) => (truth(value)?.is_not_null(), false),
            E::IsDistinctFrom(left, right) => {
                (self.compare_rows(row(left)?, Operator::IsDistinctFrom, row(right)?)?, false)
            }
            E::IsNotDistinctFrom(left, right) => {
                (self.compare_rows(row(left)?, Operator::IsNotDistinctFrom, row(right)?)?, false)
            }
            E::Between { expr, negated, low, high } => {
                let (value, low) = (row(expr)?, row(low)?);
                value.iter().zip(&low).for_each(|(value, low)| self.note_use(low, value.ty));
                (self.between(value, low, row(high)?)?, *negated)
            }
            E::InList { expr, list, negated } => {
                return self.in_rows(
                    row(expr)?,
                    list.iter().map(row).collect::<Result<_>>()?,
                    *negated,
                );
            }
            E::AnyOp { left, compare_op, right, is_some: _ } => {
                return self.quantified(
                    "any",
                    bind(left)?,
                    &operator_name(compare_op),
                    bind(right)?,
                );
            }
            E::AllOp { left, compare_op, right } => {
                return self.quantified(
                    "all",
                    bind(left)?,
                    &operator_name(compare_op),
                    bind(right)?,
                );
            }
            E::Like { negated, any, expr, pattern, escape_char }
            | E::ILike { negated, any, expr, pattern, escape_char } => {
                let ignores_case = matches!(syntax, E::ILike { .. });
                let operator = format!(
                    "{}~~{}",
                    if *negated { "!" } else { "" },
                    if ignores_case { "*" } else { "" }
                );
                return match (any, super::calls::only_argument_of("all", pattern)) {
                    (true, _) | (_, Some(_)) if escape_char.is_some() => {
                        Err(refusal("ESCAPE after ANY or ALL", "Escape with backslashes."))
                    }
                    (true, _) => self.quantified("any", bind(expr)?, &operator, bind(pattern)?),
                    (_, Some(patterns)) => {
                        self.quantified("all", bind(expr)?, &operator, bind(patterns)?)
                    }
                    _ => {
                        self.like(bind(expr)?, &operator, bind(pattern)?, self.escape(escape_char)?)
                    }
                };
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                let pattern = self
                    .call("similar_to_escape", vec![bind(pattern)?, self.escape(escape_char)?])?;
                (self.call("~", vec![bind(expr)?, pattern])?.expr, *negated)
            }
            _ => return Err(unsupported("this kind of expression")),
        };
        Ok(if is_negated { !test } else { test })
    }

    fn escape(&self, written: &Option<ast::ValueWithSpan>) -> Result<Typed> {
        written.as_ref().map_or_else(|| Ok(Typed::unknown("\\")), |it| self.value(&it.value))
    }

    /// The fields of `(a, b)` or `ROW(a, b)`. Any other expression is a row of one.
    fn row(&self, syntax: &ast::Expr, names: Names) -> Result<Vec<Typed>> {
        let fields = match without_brackets(syntax) {
            ast::Expr::Tuple(fields) => fields.iter().collect(),
            other => super::calls::arguments_of("row", other).unwrap_or_else(|| vec![other]),
        };
        fields.into_iter().map(|field| self.bind(field, names)).collect()
    }

    pub(super) fn value(&self, value: &ast::Value) -> Result<Typed> {
        use ast::Value as V;
        Ok(match value {
            V::Null => Typed::new(lit(ScalarValue::Null), Type::Unknown),
            V::Boolean(it) => Typed::new(lit(*it), Type::Bool),
            V::Number(digits, false) => self.number(digits)?,
            V::SingleQuotedString(text)
            | V::EscapedStringLiteral(text)
            | V::UnicodeStringLiteral(text) => Typed::unknown(text),
            V::DollarQuotedString(text) => Typed::unknown(&text.value),
            V::Placeholder(name) if let Some(blank) = self.blank(name) => blank,
            V::Placeholder(name) => {
                let number = name.strip_prefix('$').and_then(|digits| digits.parse::<u16>().ok());
                let message =
                    || format!("{} is not a parameter: write $1, $2 and so on", excerpt(name));
                let at = number
                    .and_then(|it| it.checked_sub(1))
                    .ok_or_else(|| error(ErrorKind::InvalidQuery, message()))?;
                let ty = self.parameters.get(usize::from(at)).cloned().flatten();
                let field = ty.clone().map(|ty| Arc::new(Field::new("", ty, true)));
                let expr = Expr::Placeholder(Placeholder::new_with_field(name.clone(), field));
                self.as_first_used(Typed::of(
                    expr,
                    ty.unwrap_or(arrow::datatypes::DataType::Null),
                )?)?
            }
            _ => return Err(unsupported("this kind of literal")),
        })
    }

    /// A whole number has the narrowest of `integer`, `bigint` and `numeric` that holds it. Any other
    /// is a `numeric`.
    fn number(&self, digits: &str) -> Result<Typed> {
        if !digits.contains(['.', 'e', 'E']) {
            let read = |ty| self.read(digits, ty);
            return read(Type::Int4).or_else(|_| read(Type::Int8)).or_else(|_| read(Type::Numeric));
        }
        let may_be_double = as_double(&digits.replace('_', "")).is_some();
        Ok(Typed { may_be_double, ..self.read(digits, Type::Numeric)? })
    }

    fn unary(&self, operator: &UnaryOperator, operand: &ast::Expr, names: Names) -> Result<Typed> {
        if let (UnaryOperator::Minus, Some(digits)) = (operator, negated_number(operand)) {
            return self.number(&digits);
        }
        let operand = self.bind(operand, names)?;
        match operator {
            UnaryOperator::Not => Ok(Typed::new(!self.condition(operand, "NOT")?, Type::Bool)),
            other => self.operator(&other.to_string(), vec![operand]),
        }
    }

    fn binary(
        &self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
        names: Names,
    ) -> Result<Typed> {
        let name = operator_name(operator);
        let (bind, row) = (|it| self.bind(it, names), |it| self.row(it, names));
        let test = match (name.as_str(), super::conditions::comparison(&name)) {
            (_, Some(comparison)) => self.compare_rows(row(left)?, comparison, row(right)?)?,
            ("AND" | "OR", _) => {
                let left = self.condition(bind(left)?, &name)?;
                let hazards = self.hazards.get();
                let right = self.condition(bind(right)?, &name)?;
                let operator = if name == "AND" { Operator::And } else { Operator::Or };
                self.connect(left, operator, right, self.hazards.get() > hazards)?
            }
            ("~~" | "~~*" | "!~~" | "!~~*", _) => {
                self.like(bind(left)?, &name, bind(right)?, self.escape(&None)?)?
            }
            ("+" | "-", _) => {
                let (left, right) = (bind(left)?, bind(right)?);
                return self.operator(
                    &name,
                    vec![self.as_used_before(left)?, self.as_used_before(right)?],
                );
            }
            ("OVERLAPS", _) => self.overlaps(row(left)?, row(right)?)?,
            _ => return self.operator(&name, vec![bind(left)?, bind(right)?]),
        };
        Ok(Typed::new(test, Type::Bool))
    }

    fn operator(&self, name: &str, operands: Vec<Typed>) -> Result<Typed> {
        if trefoil_scalar::named(name).is_empty() {
            return Err(unsupported(&format!("the operator {}", excerpt(name))));
        }
        self.call(name, operands)
    }

    /// `ARRAY[...]`, whose elements are cast to `element` if the query casts the whole.
    fn array(&self, items: &[ast::Expr], element: Option<Type>, names: Names) -> Result<Typed> {
        let items = items.iter().map(|item| self.bind(item, names)).collect::<Result<Vec<_>>>()?;
        if items.iter().any(|item| item.ty.element().is_some()) {
            return Err(refusal("an array of arrays", "Join them into one with ||."));
        }
        items.iter().try_for_each(Typed::check_is_text)?;
        let label = if element.is_none() { self.label_among(&items)? } else { None };
        if label == Some(Label::Regtype) {
            return Err(Label::Regtype.in_an_array());
        }
        let mut padding = super::Padding::Text;
        let items = match element {
            None if items.is_empty() => {
                return Err(error(
                    ErrorKind::IndeterminateType,
                    "cannot determine type of empty array",
                ));
            }
            Some(element) if items.is_empty() => return self.read("{}", element.array()),
            Some(element) => {
                items.into_iter().map(|it| self.cast(it, element)).collect::<Result<_>>()?
            }
            None => {
                padding = super::Padding::among(&items);
                self.unified("ARRAY", items)?
            }
        };
        let items = items.into_iter().map(|it| self.marked(it, label)).collect::<Result<_>>()?;
        Ok(Typed { label: label.map(|_| Label::Names), padding, ..self.call("array", items)? })
    }

    fn subscript(&self, mut array: Typed, places: Vec<Typed>) -> Result<Typed> {
        if array.ty.element().is_none() {
            return Err(error(
                ErrorKind::DatatypeMismatch,
                format!("cannot subscript type {}", array.ty),
            ));
        }
        let label = array.label.take_if(|it| *it == Label::Names && places.len() == 1);
        let places = places.into_iter().map(|place| self.cast(place, Type::Int4));
        let arguments = [Ok(array)].into_iter().chain(places).collect::<Result<_>>()?;
        Ok(Typed { label: label.map(|_| Label::Name), ..self.call("subscript", arguments)? })
    }
}

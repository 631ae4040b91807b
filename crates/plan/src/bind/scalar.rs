//! Scalar expressions, in which nothing is left but operators, functions, literals and bound parts.

use arrow::datatypes::DataType;
use datafusion::common::{Column, Result, internal_datafusion_err};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{Expr, cast};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::typing::{Label, Padding, Typed};
use trefoil_scalar::Type;
use trefoil_sql::failure::into_datafusion;

use super::scope::Named;
use super::{Binder, refusal};

/// What an identifier that stands for a bound expression starts with. No query's text can hold it.
const BOUND: char = '\0';

/// Which bound expression an identifier stands for, if it stands for one.
pub(super) fn bound_index(name: &str) -> Option<usize> {
    name.strip_prefix(BOUND)?.parse().ok()
}

impl Binder<'_> {
    /// Syntax that stands for an expression which is already bound.
    pub(super) fn embed(&mut self, expr: Expr) -> ast::Expr {
        self.bound.push(expr);
        ast::Expr::Identifier(ast::Ident::with_quote(
            '"',
            format!("{BOUND}{}", self.bound.len() - 1),
        ))
    }

    /// Binds an expression whose names, calls of aggregates and subqueries have all been embedded.
    pub(super) fn scalar(&self, syntax: ast::Expr) -> Result<Expr> {
        let bound = |name: &str| self.bound.get(bound_index(name)?);
        if let ast::Expr::Identifier(name) = &syntax
            && let Some(expr) = bound(&name.value)
        {
            return Ok(expr.clone());
        }
        let names = |name: &ast::Ident| {
            let unbound = || internal_datafusion_err!("{name} was never bound");
            self.typed(bound(&name.value).ok_or_else(unbound)?.clone())
        };
        let typed = self.typer.bind(&syntax, &names)?;
        if typed.label == Some(Label::Names) && self.label_of(&typed.expr) == typed.label {
            return Ok(typed.expr);
        }
        typed.check_is_text()?;
        if let Some(label) = typed.label {
            let expr = self.typer.marked(typed, Some(label))?.expr;
            self.labels.borrow_mut().insert(expr.clone(), label);
            return Ok(expr);
        }
        let (padding, Typed { expr, ty, .. }) = (typed.padding(), typed);
        // A cast to text leaves no trace in the plan.
        if let (Padding::Text, Some(known)) = (padding, self.paddings.borrow_mut().get_mut(&expr)) {
            known.1 = false;
        }
        self.note_padding(&expr, padding);
        if self.label_of(&expr).is_some() {
            return Ok(cast(expr, self.typer.arrow(ty)));
        }
        // Casting a decimal to a double changes nothing in the plan, but the two must be told apart.
        let is_named = matches!(
            expr,
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)
        );
        if ty.element().unwrap_or(ty) == Type::Float8 && is_named && self.is_decimal(&expr) {
            return Ok(cast(expr, self.typer.arrow(ty)));
        }
        // As a bare constant it would equal the `timestamptz` of the same microseconds, as a key or an argument.
        if ty == Type::Timestamp && expr.as_literal().is_some() {
            return Ok(cast(expr, self.typer.arrow(ty)));
        }
        self.note_type(&expr, ty);
        Ok(expr)
    }

    /// Whether an expression is a [`Type::Decimal`], or an array of them.
    pub(super) fn is_decimal(&self, expr: &Expr) -> bool {
        match expr {
            Expr::OuterReferenceColumn(_, column) => self.is_decimal(&column.clone().into()),
            _ => self.decimals.borrow().contains(expr),
        }
    }

    /// The type of an expression, if that is one of the catalog's.
    pub(super) fn label_of(&self, expr: &Expr) -> Option<Label> {
        match expr {
            Expr::OuterReferenceColumn(_, column) => self.label_of(&column.clone().into()),
            _ => self.labels.borrow().get(expr).copied(),
        }
    }

    fn padding_of(&self, expr: &Expr) -> (Padding, bool) {
        match expr {
            Expr::OuterReferenceColumn(_, column) => self.padding_of(&column.clone().into()),
            _ => self.paddings.borrow().get(expr).copied().unwrap_or_default(),
        }
    }

    pub(super) fn note_padding(&self, expr: &Expr, padding: Padding) {
        if padding != Padding::Text {
            self.paddings.borrow_mut().insert(expr.clone(), (padding, true));
        }
    }

    /// Notes that an expression has the type of text which some values share.
    pub(super) fn inherit_padding<'e>(
        &self,
        expr: &Expr,
        values: impl IntoIterator<Item = &'e Expr>,
    ) {
        let is_open = |it: &Expr| {
            matches!(it, Expr::Literal(..) | Expr::Placeholder(_))
                && self.typed(it.clone()).is_ok_and(|it| it.ty == Type::Unknown)
        };
        let first = values.into_iter().find(|it| !is_open(it));
        if let Some((padding, true)) = first.map(|it| self.padding_of(it)) {
            self.note_padding(expr, padding);
        }
    }

    /// Notes that an expression has the type of another, where its Arrow type does not tell.
    pub(super) fn inherit_meaning(&self, expr: &Expr, other: &Expr) {
        self.inherit_padding(expr, [other]);
        let (is_decimal, label) = (self.is_decimal(other), self.label_of(other));
        self.decimals.borrow_mut().extend(is_decimal.then(|| expr.clone()));
        self.labels.borrow_mut().extend(label.map(|label| (expr.clone(), label)));
    }

    /// Notes an expression's type, if that is one which its Arrow type does not tell.
    pub(super) fn note_type(&self, expr: &Expr, ty: Type) {
        let is_decimal = ty.element().unwrap_or(ty) == Type::Decimal;
        self.decimals.borrow_mut().extend(is_decimal.then(|| expr.clone()));
    }

    fn typed(&self, expr: Expr) -> Result<Typed> {
        let (arrow, is_decimal) = (self.type_of(&expr)?, self.is_decimal(&expr));
        let label = self.label_of(&expr);
        let (padding, _) = self.padding_of(&expr);
        let mut typed = Typed::of(expr, arrow)?;
        typed.padding = padding;
        typed.label = label;
        if is_decimal {
            typed.ty = typed.ty.element().map_or(Type::Decimal, |_| Type::Decimal.array());
        }
        Ok(typed)
    }

    /// Notes that a column is a [`Type::Decimal`], if the expression that it holds is one. So is any
    /// aggregate of exact numbers that gives a double, such as the mean of integers.
    pub(super) fn inherit_type(&self, column: &Column, expr: &Expr) -> Result<()> {
        let (name, arguments) = match expr {
            Expr::AggregateFunction(AggregateFunction { func, params }) => {
                (func.name(), &params.args[..])
            }
            Expr::WindowFunction(call) => {
                let WindowFunction { fun, params } = &**call;
                (fun.name(), &params.args[..])
            }
            _ => ("", &[][..]),
        };
        self.typer.collation.define(column, Some(expr));
        let picks_one =
            name.ends_with("_value") || matches!(name, "lag" | "lead" | "mode" | "percentile_disc");
        self.inherit_padding(
            &column.clone().into(),
            arguments.first().filter(|_| picks_one).or(Some(expr)),
        );
        let label = match (name, arguments.first().and_then(|it| self.label_of(it))) {
            ("array_agg", Some(Label::Name)) | ("min" | "max", Some(Label::Names)) => {
                Some(Label::Names)
            }
            (_, label) if picks_one => label,
            _ => self.label_of(expr),
        };
        self.labels.borrow_mut().extend(label.map(|label| (column.clone().into(), label)));
        let is_decimal = |expr| self.is_decimal(expr);
        let takes_doubles =
            ["percentile_cont", "regr_", "covar", "corr"].iter().any(|it| name.contains(it));
        let is_exact = match arguments.first() {
            Some(value) => {
                !takes_doubles && (is_decimal(value) || self.type_of(value)?.is_integer())
            }
            None => is_decimal(expr),
        };
        let ty = Type::of(&self.type_of(expr)?);
        if is_exact && ty.is_some_and(|ty| ty.element().unwrap_or(ty) == Type::Float8) {
            self.decimals.borrow_mut().insert(column.clone().into());
        }
        Ok(())
    }

    /// The type that values have when they must share one, as in the branches of a `UNION`.
    pub(super) fn common_type(&self, values: &[&Expr]) -> Result<DataType> {
        Ok(self.typer.arrow(self.common_sql_type(values)?))
    }

    pub(super) fn common_sql_type(&self, values: &[&Expr]) -> Result<Type> {
        let types = values.iter().map(|&value| Ok(self.typed(value.clone())?.ty));
        let common = trefoil_scalar::common_type("column", types.collect::<Result<Vec<_>>>()?);
        common.map_err(into_datafusion)
    }

    pub(super) fn common_label(&self, values: &[&Expr]) -> Result<Option<Label>> {
        if values.iter().all(|value| self.label_of(value).is_none()) {
            return Ok(None);
        }
        let values = values.iter().map(|&value| self.typed(value.clone()));
        self.typer.label_among(&values.collect::<Result<Vec<_>>>()?)
    }

    /// A text as a value for a column, which hereby gets the label, if there is one.
    pub(super) fn for_column(
        &self,
        column: &Column,
        text: Expr,
        label: Option<Label>,
    ) -> Result<Expr> {
        let Some(label) = label else { return Ok(text) };
        self.labels.borrow_mut().insert(column.clone().into(), label);
        Ok(self.typer.marked(self.typed(text)?, Some(label))?.expr)
    }

    /// A text as a value that has just this label, or none.
    pub(super) fn relabelled(&self, text: Expr, label: Option<Label>) -> Result<Expr> {
        match label {
            _ if self.label_of(&text) == label => Ok(text),
            Some(label) => {
                let marked = self.typer.marked(self.typed(text)?, Some(label))?.expr;
                self.labels.borrow_mut().insert(marked.clone(), label);
                Ok(marked)
            }
            None => Ok(cast(text, self.typer.arrow(Type::Text))),
        }
    }

    /// Fails unless there are arrays of an expression's type. Tools gather the catalog's names.
    pub(super) fn check_can_be_element(&self, expr: &Expr) -> Result<()> {
        self.check_is_no_array(expr)?;
        let is_gathered = |label: &Label| *label == Label::Name && self.planner.reads_catalog.get();
        self.label_of(expr)
            .filter(|it| !is_gathered(it))
            .map_or(Ok(()), |label| Err(label.in_an_array()))
    }

    /// Fails for an array that is to be another's element, since arrays have one dimension.
    pub(super) fn check_is_no_array(&self, element: &Expr) -> Result<()> {
        if !self.type_of(element)?.is_nested() {
            return Ok(());
        }
        let instead = "Gather the elements with unnest, or cast each array to text.";
        Err(refusal("an array of arrays", instead))
    }

    /// The name of an output's type in PostgreSQL, if its Arrow type stands for another.
    pub(super) fn hidden_type(&self, column: &Expr) -> Option<&'static str> {
        let is_array = self.type_of(column).ok()?.is_nested();
        match (self.is_decimal(column), self.padding_of(column), is_array) {
            (true, _, false) => Some("numeric"),
            (true, _, true) => Some("numeric[]"),
            (_, (Padding::Varchar, true), false) => Some("varchar"),
            _ => None,
        }
    }

    /// Has a set operation compare without trailing spaces those columns whose left side is a `character(n)`.
    pub(super) fn unpad(&self, left: &[Named], right: &mut [Named]) -> Result<()> {
        for (left, right) in left.iter().zip(right) {
            if self.padding_of(&left.expr) == (Padding::Padded, true) {
                right.expr = self.typer.trimmed(self.typed(right.expr.clone())?)?.expr;
            }
        }
        Ok(())
    }

    /// An expression as a value of another type.
    pub(super) fn convert(&self, expr: Expr, ty: &DataType) -> Result<Expr> {
        if self.type_of(&expr)? == *ty {
            return Ok(expr);
        }
        let to = Type::of(ty).ok_or_else(|| refusal("a nested array", "Use its elements."))?;
        Ok(self.typer.cast(self.typed(expr)?, to)?.expr)
    }

    /// An expression that must be a boolean.
    pub(super) fn as_condition(&self, expr: Expr) -> Result<Expr> {
        self.typer.condition(self.typed(expr)?, "WHERE, HAVING or ON")
    }
}

//! The C collation, which a `name` has and `COLLATE "C"` gives. It orders text as we always do, but only
//! ASCII has letters in it.
//!
//! Functions here know the letters of all of Unicode. So where a text might have that collation, those
//! that go by letters get it through `ascii_only`, which refuses the values on which the two could differ.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::Expr;
use trefoil_scalar::{Function, Parameter, Type};

use super::{Label, Typed, Typer};

#[derive(Default)]
pub struct Collation {
    /// Whether an operand of the expression that is being bound has it.
    in_operand: Cell<bool>,
    bound: RefCell<Collated>,
    depth: Cell<usize>,
}

/// The bound expressions that might have it, as might any that contains one.
#[derive(Clone, Default)]
pub struct Collated {
    exprs: HashSet<Expr>,
    /// A quoted literal becomes another expression once it has a type, and so cannot be traced.
    is_untraced: bool,
}

impl Collation {
    /// Binds one node of an expression. If that gives a text, it passes on its operands' collation.
    pub(super) fn follow(&self, bind: impl FnOnce() -> Result<Typed>) -> Result<Typed> {
        let (in_sibling, depth) = (self.in_operand.take(), self.depth.get());
        self.depth.set(depth + 1);
        let typed = bind();
        self.depth.set(depth);
        let (typed, in_operand) = (typed?, self.in_operand.take());
        let has_it = matches!(typed.label, Some(Label::Name | Label::Names))
            || in_operand && typed.ty.element().unwrap_or(typed.ty).fits(Type::Text);
        if depth > 0 {
            self.in_operand.set(in_sibling || has_it);
        } else if has_it {
            let mut bound = self.bound.borrow_mut();
            bound.exprs.insert(typed.expr.clone());
            bound.is_untraced |= typed.ty == Type::Unknown;
        }
        Ok(typed)
    }

    /// Notes whether the node that is being bound has it.
    pub(super) fn note(&self, has_it: bool) {
        self.in_operand.set(has_it);
    }

    /// Whether a bound expression might have it.
    pub(super) fn might_be_in(&self, expr: &Expr) -> bool {
        let Collated { exprs, is_untraced } = &*self.bound.borrow();
        let has_it = |part: &Expr| {
            Ok(match part {
                Expr::OuterReferenceColumn(_, column) => {
                    exprs.contains(part) || exprs.contains(&column.clone().into())
                }
                Expr::ScalarSubquery(_) => true,
                _ => exprs.contains(part),
            })
        };
        *is_untraced || !exprs.is_empty() && expr.exists(has_it).unwrap_or(true)
    }

    /// Once anything has it, so might a new column, until it is known what that [holds](Self::define).
    pub fn declare(&self, column: &Column) {
        let exprs = &mut self.bound.borrow_mut().exprs;
        exprs.extend((!exprs.is_empty()).then(|| column.clone().into()));
    }

    /// Notes that a column has it, as the texts of the catalog do.
    pub fn give(&self, column: &Column) {
        self.bound.borrow_mut().exprs.insert(column.clone().into());
    }

    /// Notes what a column holds. That of a stored table holds no expression.
    pub fn define(&self, column: &Column, expr: Option<&Expr>) {
        if !expr.is_some_and(|expr| self.might_be_in(expr)) {
            self.bound.borrow_mut().exprs.remove(&column.clone().into());
        }
    }

    /// A sort key gives its collation to nothing else, so this is [restored](Self::restore) after one.
    pub fn save(&self) -> Collated {
        self.bound.borrow().clone()
    }

    pub fn restore(&self, saved: Collated) {
        self.bound.replace(saved);
    }
}

impl Typer<'_> {
    /// Has the first argument of a call checked, if the call goes by letters and might have the collation.
    pub(super) fn mind_collation(&self, function: &Function, arguments: &mut [Expr]) -> Result<()> {
        let is_text = |at| function.parameters.get(at) == Some(&Parameter::Exactly(Type::Text));
        if !self.collation.in_operand.get() || !is_text(0) {
            return Ok(());
        }
        let copy =
            |expr: &Expr| Result::<_>::Ok(self.copy(&Typed::new(expr.clone(), Type::Text))?.expr);
        let text = |text: &str| Result::<_>::Ok(self.constant(text.into(), Type::Text)?.expr);
        let last = arguments.len().saturating_sub(1);
        let (pattern, flags) = match function.name {
            "lower" | "upper" | "initcap" => (text("")?, text("i")?),
            "~" | "!~" => (copy(&arguments[1])?, text("")?),
            "~*" | "!~*" | "~~*" | "!~~*" => (copy(&arguments[1])?, text("i")?),
            // With an escape of its own, a class cannot be told from a letter.
            "substring" if is_text(1) => {
                (copy(&arguments[1])?, text(if last > 1 { "i" } else { "" })?)
            }
            name if name.starts_with("regexp_") => {
                let first = if name == "regexp_replace" { 3 } else { 2 };
                let flags = (first..=last).find(|&at| is_text(at)).map(|at| copy(&arguments[at]));
                (copy(&arguments[1])?, flags.unwrap_or_else(|| text(""))?)
            }
            _ => return Ok(()),
        };
        arguments[0] = self.ascii_only(std::mem::take(&mut arguments[0]), pattern, flags)?;
        Ok(())
    }

    /// The same for a value that an operator holds against each pattern of an array.
    pub(super) fn mind_collation_of_all(
        &self,
        operator: &str,
        value: Typed,
        patterns: &Typed,
    ) -> Result<Typed> {
        let goes_by_letters = operator.ends_with("~*") || matches!(operator, "~" | "!~");
        if !goes_by_letters || !self.collation.in_operand.get() {
            return Ok(value);
        }
        let joined =
            self.call("array_to_string", vec![self.copy(patterns)?, Typed::unknown(" ")])?;
        let flags = if operator.ends_with('*') { "i" } else { "" };
        let flags = self.constant(flags.into(), Type::Text)?.expr;
        Ok(Typed::new(self.ascii_only(value.expr, joined.expr, flags)?, Type::Text))
    }

    fn ascii_only(&self, text: Expr, pattern: Expr, flags: Expr) -> Result<Expr> {
        Ok(self.installed("ascii_only")?.call(vec![text, pattern, flags]))
    }
}

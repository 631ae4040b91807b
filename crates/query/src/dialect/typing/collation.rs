//! `COLLATE "C"`, which orders text as we always do, but gives only ASCII letters a case.
//!
//! Functions here give a case to every letter, so those that go by it are refused for such a text. It is
//! followed exactly within one expression. Once one has given it out, any text column might hold it.

use std::cell::Cell;

use datafusion::common::Result;
use trefoil_scalar::Type;

use super::{Typed, refusal};

#[derive(Default)]
pub(crate) struct Collation {
    /// Whether an operand of the expression that is being bound has it.
    in_operand: Cell<bool>,
    in_column: Cell<bool>,
    depth: Cell<usize>,
}

impl Collation {
    /// Binds one node of an expression. If that gives a text, it passes on its operands' collation.
    pub(super) fn follow(&self, bind: impl FnOnce() -> Result<Typed>) -> Result<Typed> {
        let (in_sibling, depth) = (self.in_operand.take(), self.depth.get());
        self.depth.set(depth + 1);
        let typed = bind();
        self.depth.set(depth);
        let is_text = |ty: Type| ty.element().unwrap_or(ty).fits(Type::Text);
        let has_it = self.in_operand.take() && typed.as_ref().is_ok_and(|it| is_text(it.ty));
        match depth {
            0 => self.in_column.set(self.in_column.get() || has_it),
            _ => self.in_operand.set(in_sibling || has_it),
        }
        typed
    }

    pub(super) fn note_clause(&self) {
        self.in_operand.set(true);
    }

    pub(super) fn note_column(&self) {
        self.in_operand.set(self.in_column.get());
    }

    /// Whether a column might have it by now. A sort key is no column, so this is [restored](Self::restore) after one.
    pub fn save(&self) -> bool {
        self.in_column.get()
    }

    pub fn restore(&self, saved: bool) {
        self.in_column.set(saved);
    }

    /// Fails if a function or an operator goes by the case of letters, and is given such a text.
    pub(super) fn check(&self, name: &str) -> Result<()> {
        let by_case = matches!(name, "lower" | "upper" | "initcap") || name.ends_with("~*");
        match by_case && self.in_operand.get() {
            true => Err(refusal(
                "changing or ignoring case in the C collation",
                "Put COLLATE only on the keys of ORDER BY, or leave it out.",
            )),
            false => Ok(()),
        }
    }
}

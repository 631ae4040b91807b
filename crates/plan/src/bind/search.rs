//! Searches syntax trees.
//!
//! The walk over all of SQL's syntax is compiled afresh for each type of visitor, and so for each closure
//! that is given to `ast::visit_expressions`. Here all searches share one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Visit, Visitor};

/// Whether any expression in some syntax, or in its subqueries, passes a test.
pub(super) fn any_expression(syntax: &impl Visit, test: impl Fn(&Expr) -> bool) -> bool {
    syntax.visit(&mut Search { expression: &test, relation: &|_| false }).is_break()
}

/// The same for the names of tables.
pub(super) fn any_relation(syntax: &impl Visit, test: impl Fn(&ObjectName) -> bool) -> bool {
    syntax.visit(&mut Search { expression: &|_| false, relation: &test }).is_break()
}

struct Search<'a> {
    expression: &'a dyn Fn(&Expr) -> bool,
    relation: &'a dyn Fn(&ObjectName) -> bool,
}

impl Visitor for Search<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        stop_if((self.expression)(expression))
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        stop_if((self.relation)(name))
    }
}

fn stop_if(is_found: bool) -> ControlFlow<()> {
    if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

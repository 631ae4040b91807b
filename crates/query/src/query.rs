//! A query's text, which is parsed only if its plan is not already known.

use std::sync::{Arc, OnceLock};

use datafusion::sql::sqlparser::ast;
use trefoil_model::Result;

use crate::session::{discreet, parse_query};
use crate::template::Shape;

/// A query, or an `EXPLAIN` of one.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) text: Arc<str>,
    pub(crate) shape: Option<Shape>,
    tree: OnceLock<Result<Box<ast::Statement>>>,
}

impl Query {
    /// A query whose syntax is checked when it is prepared or run.
    pub fn new(sql: &str) -> Self {
        Self { text: sql.into(), shape: Shape::of(sql), tree: OnceLock::new() }
    }

    pub(crate) fn tree(&self) -> Result<&ast::Statement> {
        self.tree
            .get_or_init(|| parse_query(&self.text).map_err(|it| discreet(&self.text, it)))
            .as_deref()
            .map_err(Clone::clone)
    }
}

//! A query's text. A node reads only its tokens: parsing it is left to a worker.

use std::sync::Arc;

use crate::Shape;

/// A query, or an `EXPLAIN` of one.
#[derive(Clone, Debug)]
pub struct Query {
    /// As the client sent it.
    pub text: Arc<str>,
    /// Its shape, if it may share a plan with others.
    pub shape: Option<Shape>,
}

impl Query {
    /// A query whose syntax is checked when it is prepared or run.
    pub fn new(sql: &str) -> Self {
        Self { text: sql.into(), shape: Shape::of(sql) }
    }
}

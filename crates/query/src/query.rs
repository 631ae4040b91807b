//! A query's text. A node reads only its tokens: parsing it is left to a worker.

use std::sync::Arc;

use crate::template::Shape;

/// A query, or an `EXPLAIN` of one.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) text: Arc<str>,
    pub(crate) shape: Option<Shape>,
}

impl Query {
    /// A query whose syntax is checked when it is prepared or run.
    pub fn new(sql: &str) -> Self {
        Self { text: sql.into(), shape: Shape::of(sql) }
    }
}

//! The types of a query's parameters and columns.

use arrow::datatypes::{DataType, SchemaRef};

/// A query that has been checked, and can be run any number of times.
#[derive(Clone)]
pub struct PreparedQuery {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer.
    pub schema: SchemaRef,
    /// The tables and views that it names, if it was prepared without the cache of plans.
    pub sources: Vec<trefoil_model::ViewSource>,
    /// Likewise, what a definition must pin down in its text.
    pub loose: trefoil_plan::logical::Loose,
    /// Likewise, whether it can be a continuous aggregate.
    pub bucketing: Option<trefoil_model::Result<trefoil_model::Bucketing>>,
}

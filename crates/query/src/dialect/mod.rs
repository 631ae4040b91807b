//! Trefoil's SQL: the functions and rewrites that make an answer independent of row order.

use datafusion::execution::SessionStateBuilder;

/// Turns a builder with DataFusion's default features into one for Trefoil's SQL.
///
/// Every session state, on gateways and on the replicas that work for them, must come from here.
pub fn install(builder: SessionStateBuilder) -> SessionStateBuilder {
    builder
}

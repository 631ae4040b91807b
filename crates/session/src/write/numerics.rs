//! Keeps all the digits of a mean or of an `extract` that goes to a `numeric` column.
//!
//! Such a result is held as a double, and a double that is stored in a `numeric` keeps 15 digits, as in PostgreSQL. A time's
//! seconds since 1970 have 16. Only the planner can tell the two kinds of double apart, so the query itself casts it.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{Result, Table};
use trefoil_query::Engine;
use trefoil_sql::Query;
use trefoil_sql::statement::Target;

use super::Load;

/// Whether a column holds `numeric`s, or arrays of them.
pub(super) fn is_numeric(table: &Table, column: usize) -> bool {
    table.converted(column).is_some_and(|it| it.name.starts_with("numeric"))
}

/// A query with such casts for the outputs at these positions, which go to `numeric` columns.
pub(super) async fn with_exact_numerics(
    (engine, settings): (&Arc<Engine>, &Settings),
    (query, parameters): (&Query, &[ScalarValue]),
    positions: &[usize],
) -> Result<Query> {
    if positions.is_empty() {
        return Ok(query.clone());
    }
    let types = Vec::from_iter(parameters.iter().map(|it| Some(it.data_type())));
    let settings = Settings { plan_cache: false, ..settings.clone() };
    let prepared = Box::pin(engine.prepare(query, &types, &settings)).await?;
    let names = Vec::from_iter((0..prepared.schema.fields().len()).map(|at| format!("c{at}")));
    let mut outputs = names.clone();
    for (at, ty) in &prepared.loose.types {
        if positions.contains(at) && ty.starts_with("numeric") {
            outputs[*at] = format!("c{at}::{ty}");
        }
    }
    if outputs == names {
        return Ok(query.clone());
    }
    let (outputs, names) = (outputs.join(", "), names.join(", "));
    Ok(Query::new(&format!("SELECT {outputs} FROM ({}\n) AS answer ({names})", query.text)))
}

impl Load {
    /// The same for the query whose answer it is to take.
    pub(super) async fn with_exact_numerics(
        &self,
        evaluator: (&Arc<Engine>, &Settings),
        bound: (&Query, &[ScalarValue]),
        target: &Target,
    ) -> Result<Query> {
        let columns = match target.columns.is_empty() {
            true => Vec::from_iter(self.table.shown_columns().into_iter().map(Some)),
            false => Vec::from_iter(target.columns.iter().map(|it| self.table.column(it))),
        };
        let numerics = (0..columns.len())
            .filter(|&at| columns[at].is_some_and(|it| is_numeric(&self.table, it)));
        with_exact_numerics(evaluator, bound, &Vec::from_iter(numerics)).await
    }
}

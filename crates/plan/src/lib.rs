//! From a statement to a physical plan.
//!
//! 1. [`statement`] lets only read-only queries of bounded depth through.
//! 2. [`logical`] has the query [bound](bind), fills in parameters and [`subqueries`], and
//!    optimises. The small sides of its [`joins`] are run first, as [`inputs`], and filled in too.
//! 3. Each scan of a [`table`] turns its predicates into a [`filter`], and is routed. One that is
//!    wanted only for its [`top_n`] rows by time is cut short.
//! 4. [`aggregate_pushdown`] leaves to the store the aggregates that it can work out by itself.
//! 5. The replicas' estimates give the plan's [`size`], which decides for how many threads it is made.
//!
//! The engine's plan cache keeps what steps 1 and 2 give, and for a panel all the rest.

pub mod aggregate_pushdown;
pub mod bind;
pub mod bucketing;
mod clock;
mod configuration;
mod constant_keys;
pub mod deletion;
pub mod ends;
pub mod explain;
pub mod filter;
mod identity;
pub mod inputs;
pub mod joins;
pub mod logical;
pub mod low_memory;
mod monotone;
pub(crate) mod origin;
pub mod pg_catalog;
pub mod provenance;
mod rounds;
pub mod scope;
pub mod size;
pub mod spans;
pub mod statement;
pub mod subqueries;
pub mod system;
pub mod table;
pub mod tag_lookup;
mod tag_set;
pub mod top_n;
mod united;
mod value_range;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
pub use configuration::configure;

/// The same columns, of which any can be null. The planner's opinion is not always that of the kernels.
pub fn nullable(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|it| (**it).clone().with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<Field>>()))
}

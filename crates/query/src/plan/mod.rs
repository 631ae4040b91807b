//! From a statement to a physical plan.
//!
//! 1. [`statement`] lets only read-only queries of bounded depth through.
//! 2. [`logical`] has the query [bound](bind), fills in [`parameters`] and [`subqueries`], and
//!    optimises. The small sides of its [`joins`] are run first, as [`inputs`], and [`fill`]ed in.
//! 3. Each scan of a [`table`] turns its predicates into a [`filter`], and is routed. One that is
//!    wanted only for its [`edge`] in time is cut short.
//! 4. Aggregates that the store can work out by itself become [`native`] leaves.
//! 5. The replicas' estimates give the plan's [`size`], which picks the [`states`] to plan it with.
//!
//! A [template](crate::template) keeps what steps 1 and 2 give, and for a panel all the rest.

mod band;
pub(crate) mod bind;
pub(crate) mod buckets;
mod clock;
pub(crate) mod deletion;
pub(crate) mod edge;
pub(crate) mod fill;
pub(crate) mod filter;
mod identity;
pub(crate) mod inputs;
pub(crate) mod joins;
pub(crate) mod logical;
pub(crate) mod low_memory;
mod monotone;
pub(crate) mod native;
pub(crate) mod origin;
pub(crate) mod parameters;
pub(crate) mod relay;
mod rounds;
pub mod size;
pub(crate) mod statement;
pub(crate) mod states;
pub(crate) mod subqueries;
pub(crate) mod table;
pub(crate) mod tag_lookup;
mod tag_set;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};

/// The same columns, of which any can be null. The planner's opinion is not always that of the kernels.
pub(crate) fn nullable(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|it| (**it).clone().with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<Field>>()))
}

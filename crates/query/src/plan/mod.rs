//! From a statement to a physical plan.
//!
//! 1. [`statement`] lets only read-only queries of bounded depth through.
//! 2. [`logical`] has the query [bound](bind), fills in [`parameters`] and [`subqueries`], and
//!    optimises.
//! 3. Each scan of a [`table`] turns its predicates into a [`filter`], and is routed. One that is
//!    wanted only for its [`edge`] in time is cut short.
//! 4. Aggregates that the store can work out by itself become [`native`] leaves.
//! 5. The replicas' estimates give the plan's [`size`], which picks the [`states`] to plan it with.
//!
//! A [template](crate::template) keeps what steps 1 and 2 give, and for a panel all the rest.

mod band;
pub(crate) mod bind;
mod clock;
pub(crate) mod edge;
pub(crate) mod filter;
mod identity;
pub(crate) mod logical;
mod monotone;
pub(crate) mod native;
pub(crate) mod parameters;
pub(crate) mod relay;
pub mod size;
pub(crate) mod statement;
pub(crate) mod states;
pub(crate) mod subqueries;
pub(crate) mod table;
mod tag_set;

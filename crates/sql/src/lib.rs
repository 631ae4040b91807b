//! From a client's text to statements.
//!
//! The [`lexer`] cuts text into tokens, and [`statement`] reads those. A [`Query`] stays text, with
//! its [`Shape`] to find a cached plan by: a worker parses it, since that can overflow a stack.

pub mod blank;
pub mod bucket_zones;
pub mod failure;
pub mod lexer;
pub mod literal;
pub mod modes;
mod query;
mod reactor;
mod search_path;
mod shape;
pub mod statement;
pub mod variables;

pub use query::Query;
pub use reactor::off_the_reactor;
pub use shape::Shape;

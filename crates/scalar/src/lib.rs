//! PostgreSQL's types, casts, operators and functions, on Arrow arrays.
//!
//! There is one table of [`Type`]s, and one of [`Function`]s, in which operators and casts are
//! functions too. [`resolve`] chooses among a name's signatures by PostgreSQL's rules. A query
//! planner that asks here about every node of an expression needs no rules of its own, and what is
//! not in the tables cannot be called. This crate knows nothing of syntax or of plans.

mod column;
mod evaluator;
mod function;
mod functions;
pub mod number;
mod resolve;
pub mod text;
pub mod time;
mod types;
mod value;

pub use column::{Argument, convert, key, numerics_as_doubles, to_array};
pub use evaluator::Evaluator;
pub use function::{Function, Parameter};
pub use functions::{
    aggregates, all, assign, cast, cast_target, is_in_postgres, named, quote_name,
};
pub use number::{Numeric, Rounding};
pub use resolve::{Call, common_type, resolve};
pub use time::{Interval, TimeStyle, Zone};
pub use types::{Coercion, Type};
pub use value::Value;

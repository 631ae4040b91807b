//! The replicas' side of a scan: gives `listings` of their tags, describes them for `quotes`, and runs it.
//!
//! The [`Scanner`] runs a leaf's `fragment` over its replicas' `morsels`, perhaps in `pieces`, or has the store work out
//! `aggregations`. All of that runs on the threads of the `scheduler`, and what is not cached is left to `read_ahead`.
//!
//! Whatever the store cannot compute by itself comes as a `formula`. A condition on tags comes in the
//! filter, as one of its [`tag_tests`] if it is not a set of intervals. All must have a [`footprint`].
//!
//! An aggregate's `shares` in a node's replicas are one piece of work. It holds old partitions' series only under `loans`.

mod aggregations;
mod cells;
pub mod footprint;
mod formula;
pub(crate) mod fragment;
mod listings;
mod loans;
mod morsels;
mod outline;
pub(crate) mod pieces;
mod quotes;
mod read_ahead;
mod scanner;
mod shares;
pub mod tag_tests;

pub(crate) use aggregations::reserve;
pub use formula::{Encoded, encode as encode_formula};
pub use morsels::ScanExec;
pub(crate) use morsels::{relabel, unordered};
pub use scanner::Scanner;

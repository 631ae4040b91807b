//! Routes scans to replicas, and serves them.
//!
//! On the node that was sent a query, its *gateway*, each scan gets a [`route`]. The plan's [`leaf`]
//! sends [`messages`] along that to the nodes which [`serve`] it. Both sides run DataFusion's plans,
//! with some [`operators`] of our own, on shared thread [`pools`] and within one pool of [`memory`].
//! The scans that have been served are the grounds for [`advice`] on layouts.

pub mod advice;
pub mod barrier;
pub mod leaf;
pub mod memory;
pub mod messages;
pub mod meter;
pub mod operators;
pub mod pools;
pub mod route;
mod scheduler;
pub mod serve;
pub mod states;
#[cfg(test)]
mod tests;

//! Routes scans to replicas, and serves them.

pub mod bulk;
pub mod footprint;
pub mod leaf;
pub mod memory;
pub mod meter;
pub mod operators;
pub mod relay;
mod scheduler;
pub mod states;
#[cfg(test)]
mod tests;

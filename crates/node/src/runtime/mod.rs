//! What a node runs on: its threads, its clocks, and the tasks that it cannot do without.

pub(crate) mod activity;
pub(crate) mod clock;
pub(crate) mod executor;
pub(crate) mod supervisor;
pub(crate) mod threads;

//! The catalog, as a node takes part in it.
//!
//! Every node keeps a [copy], and is a [client] of the catalog's leader. A few nodes are also
//! [voters](voter), which apply the catalog's log, and the one that leads them is the [oracle]: it
//! issues the stamps and makes the changes. It is also the [rebalancer](crate::rebalancer), which sees repairs through.

mod batch;
pub(crate) mod client;
pub(crate) mod commits;
pub(crate) mod copy;
pub(crate) mod inventories;
pub(crate) mod lapses;
pub(crate) mod oracle;
mod size;
mod successors;
pub(crate) mod term_check;
mod timekeeper;
pub(crate) mod voter;
pub(crate) mod windows;

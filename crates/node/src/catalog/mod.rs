//! The catalog, as a node takes part in it.
//!
//! Every node keeps a [copy], and is a [client] of the catalog's leader. A few nodes are also
//! [voters](voter), which apply the catalog's log, and the one that leads them is the [oracle]: it
//! issues the stamps and makes the changes. It is also the [steward], which sees repairs through.

mod batch;
pub(crate) mod client;
pub(crate) mod copy;
pub(crate) mod oracle;
pub(crate) mod steward;
mod timekeeper;
pub(crate) mod voter;
pub(crate) mod windows;
pub(crate) mod witness;

/// Whether the catalog's voters are to hold no replicas, and to be the proxies for stamps. This is a
/// switch for comparing designs.
fn has_bare_voters() -> bool {
    static IS_SET: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os("TREFOIL_BARE_VOTERS").is_some());
    *IS_SET
}

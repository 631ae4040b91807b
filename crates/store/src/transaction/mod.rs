//! A replica's side of transactions.
//!
//! A transaction's parts are [staged](staged): kept as bytes that no query sees. Its own queries read a
//! [branch], and its [guards](guard) are checked against the stamps of the stored rows. Once it has committed,
//! its parts are [published](crate::Replica::publish_next) like those of one large write.

pub(crate) mod branch;
pub(crate) mod guard;
pub(crate) mod judge;
pub(crate) mod staged;

//! A replica's side of transactions.
//!
//! A transaction's parts are [staged](staged): kept as bytes that no query sees. Its own queries read a
//! [branch], and its [guards](guard) are checked against the stamps of the stored rows. Once it has committed,
//! its parts are [published](crate::Replica::publish_next) like those of one large write. A large commit is [prepared]
//! beforehand.

pub(crate) mod branch;
pub(crate) mod guard;
pub(crate) mod judge;
pub(crate) mod prepared;
pub(crate) mod staged;

//! How a node and its disk come to be a member of a cluster, and stay one.
//!
//! A cluster is [founded](found) once. Another node asks to [join], a member [admits](admit) it, and its
//! disk keeps that [identity]. With a disk that cannot be trusted, it must [rejoin].

pub(crate) mod admit;
pub(crate) mod copied;
pub(crate) mod discovery;
pub(crate) mod former;
pub(crate) mod found;
pub(crate) mod identity;
pub(crate) mod join;
pub(crate) mod reinstate;
pub(crate) mod rejoin;
pub(crate) mod sole_voter;
pub(crate) mod suspension;

//! Reading rows at a stamp, and estimating what that would take.

pub(crate) mod content;
pub(crate) mod estimate;
mod profile;
pub(crate) mod scan;

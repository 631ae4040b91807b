//! Flushing and merging: which rows go into which segments, and the rollups made of those.

pub(crate) mod cuts;
pub(crate) mod forget;
pub(crate) mod policy;
pub(crate) mod rewrite;
pub(crate) mod roll;
pub(crate) mod rollup;

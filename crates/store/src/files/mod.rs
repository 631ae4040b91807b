//! A replica's files: which they are, and how they are made durable, copied and repaired.

pub(crate) mod checkpoint;
pub(crate) mod difference;
pub(crate) mod directory;
pub(crate) mod export;
pub(crate) mod format;
pub(crate) mod manifest;
pub(crate) mod salvage;

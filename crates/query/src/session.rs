//! One client's connection.

/// One client's connection.
pub struct Session {}

//! What a connection keeps by name, for `pg_prepared_statements` and `pg_cursors`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// One prepared statement or cursor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryItem {
    /// Its name.
    pub name: String,
    /// The statement that made it, unless that was too long to keep.
    pub text: Option<Arc<str>>,
    /// When that was, in microseconds since 1970.
    pub created: i64,
    /// Which of the two it is.
    pub kind: InventoryKind,
}

/// What is known only of a prepared statement, or only of a cursor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InventoryKind {
    /// A prepared statement.
    Statement {
        /// The oids of its parameters' types.
        parameters: Vec<u32>,
        /// Whether `PREPARE` made it, and not a message of the protocol.
        from_sql: bool,
        /// How often it has been run.
        runs: u32,
    },
    /// A cursor, or a portal.
    Cursor {
        /// Whether it outlives its transaction.
        hold: bool,
        /// Whether it was declared `BINARY`.
        binary: bool,
    },
}

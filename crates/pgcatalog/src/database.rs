//! What the catalog describes: all that this crate is told about the cluster and the connection.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use trefoil_model::{Conventions, InventoryItem, Role, Table, TableId};

/// The cluster at one snapshot, as one connection sees it.
#[derive(Clone, Debug)]
pub struct Database {
    /// The snapshot's time, in microseconds since 1970.
    pub now: i64,
    /// The tables of the schema `public`.
    pub tables: Vec<(TableId, Arc<Table>)>,
    /// The tables of the schema `system`, by name.
    pub system_tables: Vec<(&'static str, SchemaRef)>,
    /// Every user.
    pub users: Vec<User>,
    /// The name of the connection's user.
    pub current_user: String,
    /// The connection's settings, for `pg_settings`.
    pub settings: Vec<(String, String)>,
    /// Its prepared statements and cursors.
    pub inventory: Vec<InventoryItem>,
    /// The connection's time zone.
    pub zone: Arc<str>,
    /// How it reads dates and names.
    pub conventions: Conventions,
}

/// One who may log in.
#[derive(Clone, Debug)]
pub struct User {
    /// Its name.
    pub name: String,
    /// The roles that it has been granted.
    pub roles: Vec<Role>,
    /// Whether it may log in now.
    pub can_login: bool,
    /// The connections that it may have to each node.
    pub connection_limit: Option<u32>,
}

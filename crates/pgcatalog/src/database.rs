//! What the catalog describes: all that this crate is told about the cluster and the connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use trefoil_model::{Conventions, InventoryItem, Role, Table, TableId};

/// The cluster at one snapshot, as one connection sees it.
#[derive(Clone, Debug)]
pub struct Database {
    /// The snapshot's time, in microseconds since 1970.
    pub now: i64,
    /// What `statement_timestamp()` gives.
    pub statement_time: i64,
    /// The users' tables and views.
    pub tables: Vec<(TableId, Arc<Table>)>,
    /// The schemas that users have made.
    pub schemas: Vec<String>,
    /// What each table takes on the disks, by its name, if the query may ask for that.
    pub sizes: BTreeMap<String, Size>,
    /// The clients, if the query may ask for them.
    pub activity: Vec<Activity>,
    /// What `pg_backend_pid()` gives.
    pub pid: i32,
    /// The tables of the schema `system`, by name.
    pub system_tables: Vec<(&'static str, SchemaRef)>,
    /// Every user.
    pub users: Vec<User>,
    /// The name of the connection's user.
    pub session_user: String,
    /// The same, or that of the role which it has set.
    pub current_user: String,
    /// The rights on schemas and on the database.
    pub schema_rights: Arc<BTreeMap<String, trefoil_model::SchemaRights>>,
    /// The connection's settings, for `pg_settings`.
    pub settings: Vec<(String, String)>,
    /// Its prepared statements and cursors.
    pub inventory: Vec<InventoryItem>,
    /// The connection's time zone.
    pub zone: Arc<str>,
    /// How it reads dates and names.
    pub conventions: Conventions,
}

impl Database {
    /// The schemas that `search_path` names.
    pub(crate) fn listed(&self) -> Vec<&str> {
        self.conventions.search_path.listed(self.schemas.iter().map(String::as_str))
    }

    /// Those in which a table is looked for.
    pub(crate) fn searched(&self) -> Vec<&str> {
        self.conventions.search_path.searched(self.schemas.iter().map(String::as_str))
    }
}

/// A table's bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    /// Those of the largest replica of each partition.
    pub one_copy: i64,
    /// Those of all replicas.
    pub all_copies: i64,
}

/// A client that is connected, or that has a query running.
#[derive(Clone, Debug)]
pub struct Activity {
    /// What stands for the id of its process.
    pub pid: i32,
    /// Its user.
    pub user: String,
    /// Where it is.
    pub address: SocketAddr,
    /// Its `application_name`.
    pub application: String,
    /// What it is doing.
    pub state: String,
    /// Since when, and when it connected, in microseconds since 1970.
    pub since: (i64, Option<i64>),
    /// The id in `system.queries`, the start and the text of the query that it is running.
    pub query: Option<(i64, i64, String)>,
}

/// One who may log in.
#[derive(Clone, Debug)]
pub struct User {
    /// Its name.
    pub name: String,
    /// What grants and policies know it by.
    pub id: trefoil_model::UserId,
    /// The roles that it has been granted.
    pub roles: Vec<Role>,
    /// The strongest of those and of its teams'.
    pub role: Option<Role>,
    /// The other users and roles that it has been granted.
    pub member_of: Vec<trefoil_model::UserId>,
    /// Those, and all of which they are members.
    pub teams: Vec<trefoil_model::UserId>,
    /// Whether it may log in now.
    pub can_login: bool,
    /// The connections that it may have to each node.
    pub connection_limit: Option<u32>,
}

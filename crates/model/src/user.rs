//! Who a client is, and what it may do.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Holder;

/// The admin that every cluster has from its first moment. It cannot be dropped or demoted.
pub const FIRST_USER: &str = "trefoil";

/// What a user may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Runs queries.
    Reader,
    /// Also saves rows.
    Writer,
    /// Also changes tables, users and nodes, and sees and cancels everyone's queries.
    Admin,
}

impl Role {
    /// The one with this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name() == name)
    }

    /// What a connection owns its tables as, once it has set this role.
    pub fn id(self) -> UserId {
        UserId(u64::MAX - self as u64)
    }

    /// Whose rights a connection uses once it has set this role.
    pub fn holder<'a>(self) -> Holder<'a> {
        Holder { name: self.name(), id: self.id(), role: Some(self), teams: &[] }
    }

    /// Every role, weakest first.
    pub const ALL: [Self; 3] = [Self::Reader, Self::Writer, Self::Admin];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Admin => "admin",
        }
    }
}

/// Tells a user from an earlier one of the same name. It is drawn at random when the user is created.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UserId(pub u64);

/// How a client talks to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Protocol {
    /// The PostgreSQL wire protocol.
    Postgres,
    /// Arrow Flight SQL.
    Flight,
    /// HTTP.
    Http,
    /// The protocol between nodes.
    Peer,
}

impl Protocol {
    /// Its name in the `system` tables.
    pub fn name(self) -> &'static str {
        match self {
            Self::Postgres => "postgres",
            Self::Flight => "flight",
            Self::Http => "http",
            Self::Peer => "peer",
        }
    }
}

/// A client that has logged in.
///
/// It does not hold the user's roles. Those are looked up for each statement, so that a change to
/// them reaches connections that are already open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    /// The name of its user.
    pub user: String,
    /// The id that this user had at the login.
    pub user_id: UserId,
    /// The id of the password that this user had then.
    pub password_id: u64,
    /// Only 0.3.0 goes by this, to keep a PostgreSQL connection logged in once that password is replaced.
    pub outlives_password: bool,
    /// Where it connected from.
    pub address: SocketAddr,
    /// The protocol that it speaks.
    pub protocol: Protocol,
    /// The role whose rights it uses instead of its user's, after `SET ROLE`.
    #[serde(default, deserialize_with = "crate::format::since_18")]
    pub role: Option<(String, UserId)>,
}

impl Client {
    /// The client as which a node runs a view's query for this one. It has the rights of the view's owner, and is that
    /// user to the `system` tables.
    pub fn for_owner(&self, owner: Holder) -> Self {
        let (user, user_id) = (owner.name.into(), owner.id);
        Self { user, user_id, protocol: Protocol::Peer, role: None, ..self.clone() }
    }

    /// Whether it is [such a one](Self::for_owner), which has had no login.
    pub fn acts_as_owner(&self) -> bool {
        self.protocol == Protocol::Peer
    }

    /// What `current_user` gives.
    pub fn current_user(&self) -> &str {
        self.role.as_ref().map_or(&self.user, |it| &it.0)
    }

    /// A positive number that stands for a connection, given what tells that from all others.
    pub fn pid_for(connection: &str) -> i32 {
        let hash = xxhash_rust::xxh3::xxh3_64(connection.as_bytes());
        ((hash >> 33) as i32).max(1)
    }
}

/// A random key, which is never shown.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// What is kept of a password: enough to check it, and not enough to log in (RFC 5802, section 3).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    /// The rounds of PBKDF2 that turn the password into keys.
    pub iterations: u32,
    /// The salt of those rounds.
    pub salt: Vec<u8>,
    /// The hash of the key with which a client proves that it knows the password.
    pub stored_key: [u8; 32],
    /// The key with which a node proves that it knows this verifier.
    pub server_key: [u8; 32],
}

/// Passwords can be guessed offline from a verifier, so it is never printed.
impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier(..)")
    }
}

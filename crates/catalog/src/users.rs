//! The cluster's users: their roles, their passwords' verifiers and their limits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Client, Error, ErrorKind, FIRST_USER, Result, Role, UserId, Verifier};

/// Every node holds all users, and saves them with each change to the catalog.
const MAX_USERS: usize = 10_000;
/// As in PostgreSQL.
pub const MAX_USER_NAME_BYTES: usize = 63;
const REMEMBERED_REQUESTS: usize = 256;

/// Everyone who may log in, by name. There is always the [`FIRST_USER`], an admin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    by_name: BTreeMap<String, Arc<User>>,
    /// The last requests that were applied. A late retry of a `GRANT` must not undo a `REVOKE`.
    requests: VecDeque<u64>,
}

/// One user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// Tells it from an earlier user of the same name.
    pub id: UserId,
    /// The roles that it has been granted.
    pub roles: BTreeSet<Role>,
    /// Without one, only the first user can log in, and only where a node trusts its clients.
    pub password: Option<Verifier>,
    /// Whether it may log in, and go on using the connections that it has.
    pub can_login: bool,
    /// The PostgreSQL connections that it may have to each node.
    pub connection_limit: Option<u32>,
    /// The settings that its sessions begin with.
    pub settings: BTreeMap<String, String>,
}

/// A change to some users, which is made to all of them or to none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserChange {
    /// Creates a user, with no role and no password but for these edits.
    Create(String, Vec<UserEdit>),
    /// Makes the edits to each of the users.
    Alter(Vec<String>, Vec<UserEdit>),
    /// Removes users.
    Drop {
        /// Their names.
        names: Vec<String>,
        /// Whether a name that nobody has is passed over.
        if_exists: bool,
    },
}

/// A change to one field of a [`User`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserEdit {
    /// Sets or removes the password.
    Password(Option<Verifier>),
    /// Adds a role.
    Grant(Role),
    /// Takes a role away.
    Revoke(Role),
    /// Allows or forbids logging in.
    Login(bool),
    /// Sets or lifts the limit on connections.
    ConnectionLimit(Option<u32>),
    /// Gives a setting a value at each login.
    Set(String, String),
    /// Undoes that for one setting, or for all.
    Reset(Option<String>),
}

impl Default for Users {
    fn default() -> Self {
        let first = User { roles: [Role::Admin].into(), ..User::new(UserId::default()) };
        Self { by_name: [(FIRST_USER.into(), first.into())].into(), requests: VecDeque::new() }
    }
}

impl Users {
    /// The user with this name.
    pub fn get(&self, name: &str) -> Option<&Arc<User>> {
        self.by_name.get(name)
    }

    /// The user that a client logged in as, unless it has been dropped or locked out since.
    pub fn of(&self, client: &Client) -> Option<&Arc<User>> {
        self.get(&client.user).filter(|user| user.id == client.user_id && user.can_login)
    }

    /// Every user, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Arc<User>)> {
        self.by_name.iter().map(|(name, user)| (name.as_str(), user))
    }

    pub(crate) fn forget_passwords(&mut self) {
        self.by_name.values_mut().for_each(|user| Arc::make_mut(user).password = None);
    }

    /// These users after a change. `request` is drawn at random, and is the same in every retry.
    pub(crate) fn after(&self, request: u64, change: &UserChange) -> Result<Self> {
        let mut users = self.clone();
        if self.requests.contains(&request) {
            return Ok(users);
        }
        match change {
            UserChange::Create(name, edits) => {
                self.check_new(name)?;
                let mut user = User::new(UserId(request));
                edits.iter().for_each(|edit| user.edit(edit));
                users.by_name.insert(name.clone(), user.into());
            }
            UserChange::Alter(names, edits) => {
                for name in names {
                    let user = users.by_name.get_mut(name).ok_or_else(|| no_such_user(name))?;
                    edits.iter().for_each(|edit| Arc::make_mut(user).edit(edit));
                }
            }
            UserChange::Drop { names, if_exists } => {
                for name in names {
                    if users.by_name.remove(name).is_none() && !if_exists {
                        return Err(no_such_user(name));
                    }
                }
            }
        }
        users.check_first_user(self)?;
        if users.requests.len() == REMEMBERED_REQUESTS {
            users.requests.pop_front();
        }
        users.requests.push_back(request);
        Ok(users)
    }

    /// These users, and those of `others` whose names are free.
    pub(crate) fn with_missing(&self, others: &[(String, Arc<User>)]) -> Result<Self> {
        let mut users = self.clone();
        for (name, user) in others.iter().filter(|(name, _)| self.get(name).is_none()) {
            users.check_new(name)?;
            users.by_name.insert(name.clone(), user.clone());
        }
        Ok(users)
    }

    fn check_new(&self, name: &str) -> Result<()> {
        let is_role = Role::ALL.iter().any(|role| role.name() == name);
        if self.by_name.contains_key(name) || is_role {
            return Err(ErrorKind::DuplicateObject.error(format!("role \"{name}\" already exists")));
        }
        if self.by_name.len() >= MAX_USERS {
            return Err(ErrorKind::TooLarge
                .error(format!("a cluster has at most {MAX_USERS} users"))
                .with_hint("Drop those who have left."));
        }
        // HTTP sends the name and the password with a colon between them.
        let is_unusable = name.contains(|letter: char| letter == ':' || letter.is_control());
        let is_reserved = name.starts_with("pg_") || ["public", "none"].contains(&name);
        if name.len() > MAX_USER_NAME_BYTES || is_unusable || is_reserved {
            return Err(ErrorKind::InvalidParameter
                .error("a user cannot have this name")
                .with_hint(
                    "Use at most 63 bytes, without a colon, and not public, none or pg_something.",
                ));
        }
        Ok(())
    }

    /// No mistake may leave the cluster without an admin, or bring back its first password.
    fn check_first_user(&self, before: &Self) -> Result<()> {
        let had_password = before.get(FIRST_USER).is_some_and(|user| user.password.is_some());
        let is_intact = |user: &Arc<User>| {
            let can_connect = user.can_login && user.connection_limit.is_none();
            user.has(Role::Admin) && can_connect && (user.password.is_some() || !had_password)
        };
        if self.get(FIRST_USER).is_some_and(is_intact) {
            return Ok(());
        }
        Err(ErrorKind::Forbidden
            .error(format!("user \"{FIRST_USER}\" must stay an admin who can log in by password"))
            .with_hint("Give it a long password, and keep that somewhere safe."))
    }
}

impl User {
    fn new(id: UserId) -> Self {
        let (roles, settings) = Default::default();
        Self { id, roles, password: None, can_login: true, connection_limit: None, settings }
    }

    /// The strongest of its roles.
    pub fn role(&self) -> Option<Role> {
        self.roles.last().copied()
    }

    /// Whether it may do what this role may.
    pub fn has(&self, role: Role) -> bool {
        self.role() >= Some(role)
    }

    fn edit(&mut self, edit: &UserEdit) {
        match edit.clone() {
            UserEdit::Password(password) => self.password = password,
            UserEdit::Grant(role) => drop(self.roles.insert(role)),
            UserEdit::Revoke(role) => drop(self.roles.remove(&role)),
            UserEdit::Login(can_login) => self.can_login = can_login,
            UserEdit::ConnectionLimit(limit) => self.connection_limit = limit,
            UserEdit::Set(name, value) => drop(self.settings.insert(name, value)),
            UserEdit::Reset(Some(name)) => drop(self.settings.remove(&name)),
            UserEdit::Reset(None) => self.settings.clear(),
        }
    }
}

fn no_such_user(name: &str) -> Error {
    let name = &name[..name.floor_char_boundary(MAX_USER_NAME_BYTES)];
    ErrorKind::UndefinedObject
        .error(format!("user \"{name}\" does not exist"))
        .with_hint("system.users lists the users.")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alter(name: &str, edit: UserEdit) -> UserChange {
        UserChange::Alter(vec![name.into()], vec![edit])
    }

    #[test]
    fn a_late_retry_of_a_grant_does_not_undo_a_revoke() {
        let create = UserChange::Create("ada".into(), vec![UserEdit::Grant(Role::Reader)]);
        let grant = alter("ada", UserEdit::Grant(Role::Admin));
        let revoke = alter("ada", UserEdit::Revoke(Role::Admin));
        let mut users = Users::default();
        for (request, change) in
            [(1, &create), (1, &create), (2, &grant), (3, &revoke), (2, &grant)]
        {
            users = users.after(request, change).unwrap();
        }
        assert_eq!(users.get("ada").unwrap().role(), Some(Role::Reader));
        assert_eq!(users.after(4, &create).unwrap_err().kind, ErrorKind::DuplicateObject);
    }

    #[test]
    fn the_first_user_cannot_be_locked_out() {
        for change in [
            UserChange::Drop { names: vec![FIRST_USER.into()], if_exists: true },
            alter(FIRST_USER, UserEdit::Revoke(Role::Admin)),
            alter(FIRST_USER, UserEdit::Login(false)),
            alter(FIRST_USER, UserEdit::ConnectionLimit(Some(0))),
        ] {
            assert_eq!(Users::default().after(1, &change).unwrap_err().kind, ErrorKind::Forbidden);
        }
    }
}

//! The cluster's users: their roles, their passwords' verifiers and their limits.

mod teams;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::format::{Until15, since_18};
use trefoil_model::{
    Client, Error, ErrorKind, FIRST_USER, Grantee, Problem, Result, Role, Secret, Severity, Stamp,
    UserId, Verifier,
};

use self::teams::Inherited;
pub use self::teams::Limits;

/// Every node holds all users, and saves them with each change to the catalog.
const MAX_USERS: usize = 10_000;
/// As in PostgreSQL.
pub const MAX_USER_NAME_BYTES: usize = 63;

/// Everyone who may log in, by name. There is always the [`FIRST_USER`], an admin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    by_name: BTreeMap<String, Arc<User>>,
    replaced_passwords: Until15<Vec<u64>>,
}

/// The cluster's random keys. With them, nothing that a stranger sees or makes depends on a password alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets {
    /// Gives the salts of names that cannot log in. It goes into backups with the users' own salts.
    pub decoys: Secret,
    /// Seals bearer tokens.
    pub tokens: Secret,
}

/// One user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct User {
    /// Tells it from an earlier user of the same name.
    pub id: UserId,
    /// The roles that it has been granted.
    pub roles: BTreeSet<Role>,
    /// Without one, only the first user can log in, and only where a node trusts its clients.
    pub password: Option<Verifier>,
    /// Tells its password from those that it had before. It is no secret.
    pub password_id: u64,
    /// Whether it may log in, and go on using the connections that it has.
    pub can_login: bool,
    /// The PostgreSQL connections that it may have to each node.
    pub connection_limit: Option<u32>,
    pub(crate) settings: BTreeMap<String, String>,
    /// When it last got a stronger role or another team, unless that was before format 17.
    #[serde(default, deserialize_with = "since_18")]
    pub(crate) promoted: Option<Stamp>,
    /// Whether a recovery has taken its login away, until an admin confirms it.
    #[serde(default, deserialize_with = "since_18")]
    pub is_unconfirmed: bool,
    /// The users and roles that have been granted to it.
    #[serde(default, deserialize_with = "since_18")]
    pub member_of: BTreeSet<UserId>,
    /// Those that have been set for it. They hold for its members too.
    #[serde(default, deserialize_with = "since_18")]
    pub limits: Limits,
    /// What follows from its teams and its limits.
    #[serde(default, deserialize_with = "since_18")]
    inherited: Inherited,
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
    /// Gives their logins back to all whom a recovery has locked.
    Confirm,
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
    /// Makes it a member of the user or role with this name.
    Join(String),
    /// Undoes that.
    Leave(String),
    /// Sets or lifts the limit on a statement's time.
    StatementTime(Option<std::time::Duration>),
    /// The same for the queries that run at once.
    RunningQueries(Option<u32>),
}

impl UserChange {
    /// Whether it sets or removes this user's password.
    pub fn sets_password_of(&self, user: &str) -> bool {
        matches!(self, Self::Alter(names, edits) if names.iter().any(|it| it == user)
            && edits.iter().any(|it| matches!(it, UserEdit::Password(_))))
    }

    /// The same change, for a query's worker, which is given no verifier.
    pub fn without_passwords(&self) -> Self {
        let mut change = self.clone();
        if let Self::Create(_, edits) | Self::Alter(_, edits) = &mut change {
            edits.retain(|it| !matches!(it, UserEdit::Password(_)));
        }
        change
    }
}

impl crate::Catalog {
    /// The catalog as a transaction sees it that has made these changes, each with the number of its request.
    pub fn with_users(&self, changes: &[(u64, UserChange)]) -> Result<Self> {
        let mut seen = self.clone();
        for (request, change) in changes {
            seen.users = seen.users.after(*request, change)?.into();
        }
        Ok(seen)
    }

    /// Whether the user of this name has got a stronger role or another team since `stamp`.
    pub fn was_promoted_after(&self, name: &str, stamp: Stamp) -> bool {
        // A backup may have brought a stamp from a cluster whose clocks were ahead.
        let promoted = self.users.get(name).and_then(|it| it.promoted);
        promoted.is_some_and(|it| stamp < it && it <= self.changed)
    }
}

impl Default for Users {
    fn default() -> Self {
        let first = User { roles: [Role::Admin].into(), ..User::new(UserId::default()) };
        Self {
            by_name: [(FIRST_USER.into(), first.into())].into(),
            replaced_passwords: Until15::default(),
        }
    }
}

impl Users {
    /// The user with this name.
    pub fn get(&self, name: &str) -> Option<&Arc<User>> {
        self.by_name.get(name)
    }

    /// The user that a client logged in as, unless it has been dropped, locked out or given a new password since.
    pub fn of(&self, client: &Client) -> Option<&Arc<User>> {
        let user = self.get(&client.user).filter(|user| user.id == client.user_id)?;
        (user.can_login && user.password_id == client.password_id).then_some(user)
    }

    /// Fails unless a client may make this change now. Its node has looked too, but the change may have
    /// been on its way while the client lost the right.
    pub(crate) fn check_author(&self, client: &Client, change: &UserChange) -> Result<()> {
        let is_own_password = matches!(change, UserChange::Alter(names, edits)
            if names.iter().all(|it| *it == client.user) && matches!(edits[..], [UserEdit::Password(_)]));
        match is_own_password {
            true => self.with_password_of(client).map(drop),
            false => self.check_may_manage(client),
        }
    }

    /// Fails unless a client is an admin whose password has not been replaced. Only such a one may change
    /// other users, bring some from a backup, or put their verifiers into one.
    pub fn check_may_manage(&self, client: &Client) -> Result<()> {
        self.with_password_of(client)?;
        if self.holder(client)?.role == Some(Role::Admin) {
            return Ok(());
        }
        let name = client.current_user();
        Err(ErrorKind::Forbidden.error(format!("permission denied: user \"{name}\" is no admin")))
    }

    fn with_password_of(&self, client: &Client) -> Result<&Arc<User>> {
        let name = &client.user;
        self.of(client).ok_or_else(|| {
            ErrorKind::LoginRefused
                .error(format!("user \"{name}\" has been dropped, locked or given a new password"))
                .with_hint("Log in again.")
        })
    }

    /// Whom a grant or a policy means by a name.
    pub fn grantee(&self, name: &str) -> Result<Grantee> {
        let role = Role::named(name).map(Grantee::Role);
        let user = self.get(name).map(|it| Grantee::User(it.id));
        (name == "public")
            .then_some(Grantee::Public)
            .or(role)
            .or(user)
            .ok_or_else(|| no_such_user(name))
    }

    /// Every user, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Arc<User>)> {
        self.by_name.iter().map(|(name, user)| (name.as_str(), user))
    }

    /// Takes every login away but the first user's. Changes that have been lost may have dropped those users, or replaced
    /// their passwords.
    pub fn lock_until_confirmed(&mut self) {
        for (_, user) in self.by_name.iter_mut().filter(|it| it.0 != FIRST_USER && it.1.can_login) {
            let user = Arc::make_mut(user);
            (user.can_login, user.is_unconfirmed) = (false, true);
        }
    }

    /// A warning, while any user is so locked.
    pub fn problem(&self) -> Option<Problem> {
        const MOST_NAMED: usize = 20;
        let names = Vec::from_iter(self.iter().filter(|it| it.1.is_unconfirmed).map(|it| it.0));
        let named = names[..names.len().min(MOST_NAMED)].join(", ");
        let more = if names.len() > MOST_NAMED { " and others" } else { "" };
        let message = format!(
            "a recovery has locked the logins of {named}{more}, since it may have undone changes to users, passwords \
             and grants: repeat any recent ones, and then run CONFIRM USERS"
        );
        (!names.is_empty()).then(|| Severity::Warning.problem("users_unconfirmed", message))
    }

    pub(crate) fn forget_passwords(&mut self) {
        self.by_name.values_mut().for_each(|user| Arc::make_mut(user).password = None);
    }

    /// These users after a change. `request` is drawn at random.
    pub(crate) fn after(&self, request: u64, change: &UserChange) -> Result<Self> {
        let mut users = self.clone();
        match change {
            UserChange::Create(name, edits) => {
                self.check_new(name)?;
                let mut user = User::new(UserId(request));
                edits.iter().try_for_each(|edit| user.edit(edit, request, self))?;
                users.by_name.insert(name.clone(), user.into());
            }
            UserChange::Alter(names, edits) => {
                for name in names {
                    let user = users.by_name.get_mut(name).ok_or_else(|| no_such_user(name))?;
                    edits
                        .iter()
                        .try_for_each(|edit| Arc::make_mut(user).edit(edit, request, self))?;
                }
            }
            UserChange::Drop { names, if_exists } => {
                for name in names {
                    if users.by_name.remove(name).is_none() && !if_exists {
                        return Err(no_such_user(name));
                    }
                }
            }
            UserChange::Confirm => {
                for user in users.by_name.values_mut().filter(|it| it.is_unconfirmed) {
                    Arc::make_mut(user).edit(&UserEdit::Login(true), request, self)?;
                }
            }
        }
        users.settle_teams()?;
        users.check_first_user(self)?;
        Ok(users)
    }

    /// Notes who has a stronger role than `before`, or another team.
    pub(crate) fn note_promotions(&mut self, before: &Self, stamp: Stamp) {
        for (name, user) in &mut self.by_name {
            let (role, teams) =
                before.get(name).map_or((None, &[][..]), |it| (it.role(), it.teams()));
            if user.role() > role || user.teams().iter().any(|it| !teams.contains(it)) {
                Arc::make_mut(user).promoted = Some(stamp);
            }
        }
    }

    /// These users, and those of `others` whose names are free.
    pub(crate) fn with_missing(&self, others: &[(String, Arc<User>)]) -> Result<Self> {
        let mut users = self.clone();
        for (name, user) in others.iter().filter(|(name, _)| self.get(name).is_none()) {
            users.check_new(name)?;
            users.by_name.insert(name.clone(), user.clone());
        }
        users.settle_teams()?;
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
            let can_connect =
                user.can_login && user.connection_limit.is_none() && !user.is_limited();
            user.roles.contains(&Role::Admin)
                && can_connect
                && (user.password.is_some() || !had_password)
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
        let (roles, password, password_id, connection_limit, settings, promoted) =
            Default::default();
        Self {
            id,
            roles,
            password,
            password_id,
            can_login: true,
            connection_limit,
            settings,
            promoted,
            is_unconfirmed: false,
            member_of: BTreeSet::new(),
            limits: Limits::default(),
            inherited: Inherited::default(),
        }
    }

    /// The settings that its sessions begin with.
    pub fn settings(&self) -> impl Iterator<Item = (&String, &String)> {
        self.settings.iter()
    }

    /// The strongest of its roles and of its teams'.
    pub fn role(&self) -> Option<Role> {
        self.roles.last().copied().max(self.inherited.role)
    }

    /// Whether it may do what this role may.
    pub fn has(&self, role: Role) -> bool {
        self.role() >= Some(role)
    }

    fn edit(&mut self, edit: &UserEdit, request: u64, all: &Users) -> Result<()> {
        match edit.clone() {
            UserEdit::Password(password) => (self.password, self.password_id) = (password, request),
            UserEdit::Grant(role) => drop(self.roles.insert(role)),
            UserEdit::Revoke(role) => drop(self.roles.remove(&role)),
            UserEdit::Login(can_login) => {
                (self.can_login, self.is_unconfirmed) = (can_login, false)
            }
            UserEdit::ConnectionLimit(limit) => self.connection_limit = limit,
            UserEdit::Set(name, value) => drop(self.settings.insert(name, value)),
            UserEdit::Reset(Some(name)) => drop(self.settings.remove(&name)),
            UserEdit::Reset(None) => (self.settings, self.limits) = Default::default(),
            UserEdit::StatementTime(most) => self.limits.statement_time = most,
            UserEdit::RunningQueries(most) => self.limits.running_queries = most,
            UserEdit::Join(team) => drop(self.member_of.insert(all.team_named(&team)?)),
            UserEdit::Leave(team) => drop(self.member_of.remove(&all.team_named(&team)?)),
        }
        Ok(())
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
    fn a_client_changes_no_user_once_its_password_or_its_role_is_gone() {
        let create = UserChange::Create("ada".into(), vec![UserEdit::Grant(Role::Admin)]);
        let users = Users::default().after(1, &create).unwrap();
        assert_eq!(users.after(2, &create).unwrap_err().kind, ErrorKind::DuplicateObject);
        let client = Client {
            user: "ada".into(),
            user_id: UserId(1),
            password_id: 0,
            outlives_password: true,
            role: None,
            address: ([127, 0, 0, 1], 1).into(),
            protocol: trefoil_model::Protocol::Postgres,
        };
        let own = alter("ada", UserEdit::Password(None));
        let grant = alter("ada", UserEdit::Grant(Role::Admin));
        let may = |users: &Users| [&own, &grant].map(|it| users.check_author(&client, it).is_ok());
        assert_eq!(may(&users), [true, true]);
        let demoted = users.after(2, &alter("ada", UserEdit::Revoke(Role::Admin))).unwrap();
        assert_eq!(may(&demoted), [true, false]);
        let replaced = users.after(2, &own).unwrap();
        assert_eq!(may(&replaced), [false, false]);
        assert!(replaced.of(&client).is_none());
        let replaced = demoted.after(3, &own).unwrap();
        assert_eq!(may(&replaced), [false, false]);
        assert!(replaced.of(&client).is_none());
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

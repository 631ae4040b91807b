//! Membership of one user or role in another, which is then its *team*. A member has all the rights of its teams,
//! and all their limits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Client, ErrorKind, Holder, Result, Role, UserId};

use super::{User, Users};

/// Each statement may go through them all, for each table.
const MAX_TEAMS: usize = 100;

/// What a user has through its teams. It is worked out at each change of users.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inherited {
    teams: Vec<UserId>,
    pub role: Option<Role>,
    statement_time: Option<Duration>,
    running_queries: Vec<(UserId, u32)>,
}

/// What only an admin can lift.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// How long a statement may take.
    pub statement_time: Option<Duration>,
    /// How many queries a user and its members together may have running on each node.
    pub running_queries: Option<u32>,
}

impl User {
    /// The lowest limit on a statement's time, among its own and its teams'.
    pub fn most_statement_time(&self) -> Option<Duration> {
        self.inherited.statement_time
    }

    /// The limits on running queries that hold for it, each with the user or team whose queries count.
    pub fn limits_on_queries(&self) -> &[(UserId, u32)] {
        &self.inherited.running_queries
    }

    pub(super) fn is_limited(&self) -> bool {
        self.most_statement_time().is_some() || !self.limits_on_queries().is_empty()
    }

    /// Those of which it is a member, also through others.
    pub fn teams(&self) -> &[UserId] {
        &self.inherited.teams
    }

    /// It, as rights know it.
    pub fn holder<'a>(&'a self, name: &'a str) -> Holder<'a> {
        Holder { name, id: self.id, role: self.role(), teams: self.teams() }
    }
}

impl Users {
    /// Whose rights a client uses now: its user's, or those of the role that it has set.
    pub fn holder<'a>(&'a self, client: &'a Client) -> Result<Holder<'a>> {
        let name = &client.user;
        let is_gone = || {
            let message =
                format!("user \"{name}\" has been dropped, locked or given a new password");
            ErrorKind::LoginRefused.error(message)
        };
        if client.acts_as_owner() {
            return self.owner(client.user_id).ok_or_else(is_gone);
        }
        let user = self.of(client).ok_or_else(is_gone)?;
        let Some((name, id)) = &client.role else { return Ok(user.holder(name)) };
        let taken = match Role::named(name) {
            Some(role) => user.has(role).then(|| role.holder()),
            None => self
                .get(name)
                .filter(|it| it.id == *id && user.holder(&client.user).acts_for(Some(*id)))
                .map(|it| it.holder(name)),
        };
        taken.ok_or_else(|| {
            ErrorKind::Forbidden
                .error(format!("permission denied to set role \"{name}\""))
                .with_hint("Only its members may use it. RESET ROLE goes back to your own rights.")
        })
    }

    /// The user or the role that owns things under an id, unless it is gone. It need not be able to log in.
    pub fn owner(&self, id: UserId) -> Option<Holder<'_>> {
        let role = Role::ALL.into_iter().find(|it| it.id() == id).map(Role::holder);
        role.or_else(|| self.with_id(id).map(|(name, user)| user.holder(name)))
    }

    /// The user with an id, and its name.
    pub fn with_id(&self, id: UserId) -> Option<(&str, &Arc<User>)> {
        self.iter().find(|it| it.1.id == id)
    }

    /// The id of a user or a role that can have members and own things.
    pub fn team_named(&self, name: &str) -> Result<UserId> {
        self.get(name).map(|it| it.id).ok_or_else(|| {
            ErrorKind::UndefinedObject
                .error(format!("there is no role \"{}\"", trefoil_model::cut_name(name)))
                .with_hint("system.users lists the roles besides reader, writer and admin.")
        })
    }

    /// Forgets the teams that are gone, and works out what each user inherits.
    pub(super) fn settle_teams(&mut self) -> Result<()> {
        let inherits = |it: &Arc<User>| {
            !it.member_of.is_empty()
                || it.limits != Limits::default()
                || it.inherited != Inherited::default()
        };
        if !self.by_name.values().any(inherits) {
            return Ok(());
        }
        let by_id = BTreeMap::from_iter(self.by_name.values().map(|it| (it.id, Arc::clone(it))));
        for (name, user) in self.by_name.iter_mut().filter(|it| inherits(it.1)) {
            let (mut teams, mut next) = (BTreeSet::new(), Vec::from_iter(&user.member_of));
            while let Some(id) = next.pop() {
                next.extend(
                    by_id
                        .get(id)
                        .filter(|_| teams.insert(*id))
                        .into_iter()
                        .flat_map(|it| &it.member_of),
                );
            }
            if teams.contains(&user.id) {
                let message = format!("role \"{name}\" would be a member of itself");
                return Err(ErrorKind::InvalidParameter.error(message));
            } else if teams.len() > MAX_TEAMS {
                let message = format!("\"{name}\" would be a member of over {MAX_TEAMS} roles");
                return Err(ErrorKind::TooLarge.error(message));
            }
            let role = teams.iter().filter_map(|it| by_id[it].roles.last()).max().copied();
            let all = || teams.iter().chain([&user.id]).map(|it| &by_id[it]);
            let statement_time = all().filter_map(|it| it.limits.statement_time).min();
            let running_queries =
                all().filter_map(|it| Some((it.id, it.limits.running_queries?))).collect();
            let inherited = Inherited {
                teams: teams.into_iter().collect(),
                role,
                statement_time,
                running_queries,
            };
            if inherited != user.inherited {
                let user = Arc::make_mut(user);
                user.member_of.retain(|it| by_id.contains_key(it));
                user.inherited = inherited;
            }
        }
        Ok(())
    }
}

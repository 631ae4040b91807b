//! What users may do with one table, beyond what their roles allow, and with which of its rows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ErrorKind, Result, Role, Tag, TagSet, UserId};

/// Every node holds them all.
const MAX_POLICIES: usize = 1000;

/// A table's grants and row policies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// What has been granted, and to whom.
    pub grants: BTreeSet<(Grantee, Privilege)>,
    /// Whether all but admins reach only the rows that a policy gives them.
    pub has_row_security: bool,
    /// By name.
    pub policies: BTreeMap<String, Policy>,
}

/// Something that can be done with a table's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are named after their SQL")]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    Truncate,
}

/// Whom a grant or a policy is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grantee {
    /// Every user.
    Public,
    /// Those who have this role, or a stronger one.
    Role(Role),
    /// One user, and no later one of the same name.
    User(UserId),
}

/// A user, as far as rights depend on it.
#[derive(Clone, Copy, Debug)]
pub struct Holder<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its id.
    pub id: UserId,
    /// The strongest of its roles.
    pub role: Option<Role>,
}

/// Lets some users reach some rows. Policies only add to one another, so losing one never shows a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// What it is for, unless that is everything.
    pub command: Option<Privilege>,
    /// Whom it is for.
    pub grantees: Vec<Grantee>,
    /// Its condition, as it was written.
    pub condition: String,
    /// The rows that it gives to all of them.
    pub rows: Scope,
    /// Each also gets the rows in which one of these tags is the user's own name.
    pub owner_tags: Vec<usize>,
}

/// Some series of a table: those that lie in one of these boxes, each of which has a set for some of the tags.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope(pub Vec<BTreeMap<usize, TagSet>>);

/// A change to a table's rights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RightsEdit {
    /// Grants each of the privileges to each of the grantees.
    Grant(Vec<Privilege>, Vec<Grantee>),
    /// Undoes that.
    Revoke(Vec<Privilege>, Vec<Grantee>),
    /// Has the policies hold, or not.
    RowSecurity(bool),
    /// Adds a policy under a name that is free.
    CreatePolicy(String, Policy),
    /// Removes one, if it is there.
    DropPolicy(String),
}

impl Privilege {
    /// All of them.
    pub const ALL: [Self; 5] =
        [Self::Select, Self::Insert, Self::Update, Self::Delete, Self::Truncate];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"][self as usize]
    }

    /// The one with this name, in any case.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }

    /// The role that has it on every table.
    pub fn role(self) -> Role {
        if self == Self::Select { Role::Reader } else { Role::Writer }
    }
}

impl Holder<'_> {
    /// Each grantee that it is, or is one of.
    pub fn grantees(self) -> impl Iterator<Item = Grantee> {
        let roles = Role::ALL.into_iter().filter(move |&it| Some(it) <= self.role);
        [Grantee::Public, Grantee::User(self.id)].into_iter().chain(roles.map(Grantee::Role))
    }
}

impl Policy {
    /// Whether it names a user, or one of its roles, or everyone.
    pub fn is_for(&self, user: Holder) -> bool {
        user.grantees().any(|it| self.grantees.contains(&it))
    }
}

impl Rights {
    /// Whether a user has a privilege, by its role or by a grant.
    pub fn allow(&self, user: Holder, privilege: Privilege) -> bool {
        user.role >= Some(privilege.role())
            || user.grantees().any(|it| self.grants.contains(&(it, privilege)))
    }

    /// The rows to which the policies keep a user who has a privilege, unless those are all.
    pub fn scope(&self, user: Holder, privilege: Privilege) -> Option<Scope> {
        (self.has_row_security && user.role != Some(Role::Admin)).then_some(())?;
        let applies = |it: &&Policy| it.command.is_none_or(|it| it == privilege) && it.is_for(user);
        let own = |&tag: &usize| BTreeMap::from([(tag, TagSet::of([user.name.into()]))]);
        let boxes = self.policies.values().filter(applies).flat_map(|policy| {
            policy.rows.0.iter().cloned().chain(policy.owner_tags.iter().map(own))
        });
        Some(Scope(boxes.collect())).filter(|scope| !scope.0.iter().any(BTreeMap::is_empty))
    }

    pub(crate) fn edit(&mut self, edit: &RightsEdit) -> Result<()> {
        match edit {
            RightsEdit::Grant(privileges, grantees) => {
                let of_one = |&to: &Grantee| privileges.iter().map(move |&it| (to, it));
                self.grants.extend(grantees.iter().flat_map(of_one));
            }
            RightsEdit::Revoke(privileges, grantees) => {
                self.grants.retain(|(to, it)| !(grantees.contains(to) && privileges.contains(it)));
            }
            RightsEdit::RowSecurity(is_on) => self.has_row_security = *is_on,
            RightsEdit::CreatePolicy(name, _) if self.policies.contains_key(name) => {
                let message = format!("the table has a policy \"{name}\" already");
                return Err(ErrorKind::DuplicateObject.error(message));
            }
            RightsEdit::CreatePolicy(..) if self.policies.len() >= MAX_POLICIES => {
                let message = format!("a table has at most {MAX_POLICIES} policies");
                return Err(ErrorKind::TooLarge.error(message));
            }
            RightsEdit::CreatePolicy(name, it) => {
                _ = self.policies.insert(name.clone(), it.clone())
            }
            RightsEdit::DropPolicy(name) => _ = self.policies.remove(name),
        }
        Ok(())
    }
}

impl Scope {
    /// Whether it has the series whose tags are given, by their positions in the table.
    pub fn contains<'a>(&self, tag: impl Fn(usize) -> &'a Tag) -> bool {
        self.0.iter().any(|sets| sets.iter().all(|(&at, set)| set.contains(tag(at))))
    }
}

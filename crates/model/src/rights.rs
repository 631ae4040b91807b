//! What users may do with one table, beyond what their roles allow, and with which of its rows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::format::since_18;
use crate::{ErrorKind, Result, Role, Table, Tag, TagSet, UserId};

/// Every node holds them all.
const MAX_POLICIES: usize = 1000;

/// A table's grants and row policies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// What has been granted, and to whom.
    pub grants: BTreeSet<(Grantee, Privilege)>,
    /// Whether all but admins and its owner reach only the rows that a policy gives them.
    pub has_row_security: bool,
    /// By name.
    pub policies: BTreeMap<String, Policy>,
    /// Who may do anything with it, besides admins. One that an admin has made has none.
    #[serde(default, deserialize_with = "since_18")]
    pub owner: Option<UserId>,
    /// What has been granted on single columns, by their positions.
    #[serde(default, deserialize_with = "since_18")]
    pub column_grants: BTreeSet<(Grantee, Privilege, usize)>,
}

/// Who may make tables in a schema, or schemas in [the database](WHOLE_DATABASE), and what new tables grant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaRights {
    /// Who may change these rights, and drop the schema and its tables.
    pub owner: Option<UserId>,
    /// Those who have `CREATE` on it.
    pub creators: BTreeSet<Grantee>,
    /// What each user's new tables grant, and to whom.
    pub defaults: BTreeSet<(UserId, Grantee, Privilege)>,
}

/// The name under which [`SchemaRights`] are for the database, and so for all its schemas.
pub const WHOLE_DATABASE: &str = "";

/// A change to those. A flag says whether it grants, or else revokes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaEdit {
    /// Gives the schema to a user, or to the admins.
    Owner(Option<UserId>),
    /// Changes who has `CREATE`.
    Creators(bool, Vec<Grantee>),
    /// Changes what a user's new tables grant.
    Defaults(bool, UserId, Vec<Privilege>, Vec<Grantee>),
    /// Takes those of a backup, unless the schema's have ever been set here.
    Restore(SchemaRights),
}

/// Something that can be done with a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are named after their SQL")]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    Truncate,
    /// Adding tags and values that change no stored row.
    Extend,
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
    /// The strongest of its roles and of its teams'.
    pub role: Option<Role>,
    /// The users and roles of which it is a member, also through others.
    pub teams: &'a [UserId],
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
    /// Gives the table to a user, or to the admins.
    Owner(Option<UserId>),
    /// Grants these privileges, each on one column, to each of the grantees, or else revokes them.
    Columns(bool, Vec<(Privilege, usize)>, Vec<Grantee>),
}

impl Privilege {
    /// Those on rows, which `GRANT ALL` gives.
    pub const ALL: [Self; 5] =
        [Self::Select, Self::Insert, Self::Update, Self::Delete, Self::Truncate];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "EXTEND"][self as usize]
    }

    /// The one with this name, in any case.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().chain([Self::Extend]).find(|it| it.name().eq_ignore_ascii_case(name))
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
        let teams = self.teams.iter().copied().map(Grantee::User);
        [Grantee::Public, Grantee::User(self.id)]
            .into_iter()
            .chain(roles.map(Grantee::Role))
            .chain(teams)
    }

    /// Whether it has an owner's rights: as that user, as a member of it, or as an admin.
    pub fn acts_for(self, owner: Option<UserId>) -> bool {
        self.role == Some(Role::Admin)
            || owner.is_some_and(|it| it == self.id || self.teams.contains(&it))
    }
}

impl Grantee {
    fn user(self) -> Option<UserId> {
        match self {
            Self::User(id) => Some(id),
            Self::Public | Self::Role(_) => None,
        }
    }
}

impl SchemaRights {
    /// The users to whom they give something.
    pub fn users(&self) -> impl Iterator<Item = UserId> {
        let grantees = self.creators.iter().copied().chain(self.defaults.iter().map(|it| it.1));
        grantees.filter_map(Grantee::user).chain(self.owner)
    }

    /// Whether a user has `CREATE`.
    pub fn let_create(&self, user: Holder) -> bool {
        user.acts_for(self.owner) || user.grantees().any(|it| self.creators.contains(&it))
    }

    /// The rights of a schema after a change, given those that it has had, if any.
    pub fn edited(before: Option<&Self>, edit: &SchemaEdit) -> Self {
        let mut rights = before.cloned().unwrap_or_default();
        match edit {
            SchemaEdit::Owner(owner) => rights.owner = *owner,
            SchemaEdit::Creators(grants, to) => {
                change(&mut rights.creators, *grants, to.iter().copied())
            }
            SchemaEdit::Defaults(grants, maker, privileges, to) => {
                let of_one = |&to: &Grantee| privileges.iter().map(move |&it| (*maker, to, it));
                change(&mut rights.defaults, *grants, to.iter().flat_map(of_one));
            }
            SchemaEdit::Restore(saved) => return before.unwrap_or(saved).clone(),
        }
        rights
    }
}

fn change<T: Ord>(set: &mut BTreeSet<T>, adds: bool, items: impl Iterator<Item = T>) {
    items.for_each(|it| _ = if adds { set.insert(it) } else { set.remove(&it) });
}

impl Policy {
    /// Whether it names a user, or one of its roles, or everyone.
    pub fn is_for(&self, user: Holder) -> bool {
        user.grantees().any(|it| self.grantees.contains(&it))
    }
}

impl Rights {
    /// Whether a user has a privilege on the whole table, by its role, as its owner or by a grant.
    pub fn allow(&self, user: Holder, privilege: Privilege) -> bool {
        user.role >= Some(privilege.role())
            || user.acts_for(self.owner)
            || user.grantees().any(|it| self.grants.contains(&(it, privilege)))
    }

    /// Whether it has it on each of these columns, and on at least one of the table's.
    pub fn allow_columns(&self, user: Holder, privilege: Privilege, columns: &[usize]) -> bool {
        self.columns_of(user, privilege)
            .is_none_or(|own| !own.is_empty() && columns.iter().all(|it| own.contains(it)))
    }

    /// The columns on which it has it, unless it has it on the whole table.
    pub fn columns_of(&self, user: Holder, privilege: Privilege) -> Option<BTreeSet<usize>> {
        let own = |to| self.column_grants.range((to, privilege, 0)..=(to, privilege, usize::MAX));
        let columns = || user.grantees().flat_map(own).map(|it| it.2).collect();
        (!self.allow(user, privilege)).then(columns)
    }

    /// The users to whom they give something.
    pub fn users(&self) -> impl Iterator<Item = UserId> {
        let granted =
            self.grants.iter().map(|it| it.0).chain(self.column_grants.iter().map(|it| it.0));
        let in_policies = self.policies.values().flat_map(|it| &it.grantees).copied();
        granted.chain(in_policies).filter_map(Grantee::user).chain(self.owner)
    }

    /// The edits that turn these rights into others.
    pub fn edits_to(&self, other: &Self) -> Vec<RightsEdit> {
        let mut edits = Vec::new();
        let mut columns = self.column_grants.clone();
        for &(to, privilege) in self.grants.difference(&other.grants) {
            edits.push(RightsEdit::Revoke(vec![privilege], vec![to]));
            columns.retain(|it| (it.0, it.1) != (to, privilege));
        }
        let granted = other.grants.difference(&self.grants);
        edits.extend(granted.map(|&(to, it)| RightsEdit::Grant(vec![it], vec![to])));
        edits.extend(columns.symmetric_difference(&other.column_grants).map(|&(to, it, at)| {
            RightsEdit::Columns(!columns.contains(&(to, it, at)), vec![(it, at)], vec![to])
        }));
        let dropped = self.policies.iter().filter(|it| other.policies.get(it.0) != Some(it.1));
        edits.extend(dropped.map(|it| RightsEdit::DropPolicy(it.0.clone())));
        let created = other.policies.iter().filter(|it| self.policies.get(it.0) != Some(it.1));
        edits.extend(created.map(|it| RightsEdit::CreatePolicy(it.0.clone(), it.1.clone())));
        if self.has_row_security != other.has_row_security {
            edits.push(RightsEdit::RowSecurity(other.has_row_security));
        }
        edits.extend((self.owner != other.owner).then_some(RightsEdit::Owner(other.owner)));
        edits
    }

    /// Keeps only the grants that other rights have too, and takes their owner.
    pub fn narrow_to(&mut self, other: &Self) {
        self.grants.retain(|it| other.grants.contains(it));
        self.column_grants.retain(|it| other.column_grants.contains(it));
        self.owner = other.owner;
    }

    /// The rows to which the policies keep a user who has a privilege, unless those are all.
    pub fn scope(&self, user: Holder, privilege: Privilege) -> Option<Scope> {
        (self.has_row_security && !user.acts_for(self.owner)).then_some(())?;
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
                let stays = |to, it| !(grantees.contains(&to) && privileges.contains(&it));
                self.grants.retain(|&(to, it)| stays(to, it));
                self.column_grants.retain(|&(to, it, _)| stays(to, it));
            }
            RightsEdit::Owner(owner) => self.owner = *owner,
            RightsEdit::Columns(grants, columns, grantees) => {
                let of_one = |&to: &Grantee| columns.iter().map(move |&(it, at)| (to, it, at));
                change(&mut self.column_grants, *grants, grantees.iter().flat_map(of_one));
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

impl Table {
    /// What grants know the column at a position by, unless SQL does not see it. A change of its type keeps that.
    pub fn place_of(&self, at: usize) -> Option<usize> {
        self.declared_at(at).map(|it| it.place.unwrap_or(at))
    }
}

impl Scope {
    /// Whether it has the series whose tags are given, by their positions in the table.
    pub fn contains<'a>(&self, tag: impl Fn(usize) -> &'a Tag) -> bool {
        self.0.iter().any(|sets| sets.iter().all(|(&at, set)| set.contains(tag(at))))
    }
}

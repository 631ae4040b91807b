//! Who in this cluster each of a backup's users is.
//!
//! Owners, grants, policies and teams name users by ids, which each cluster draws for itself. So a user of another
//! cluster is matched with its *namesake* here. Within one cluster, a later user of the same name is somebody else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{FIRST_USER, Grantee, Rights, Role, SchemaRights, Table, UserId};

use crate::{Catalog, User};

/// What becomes of one of a backup's users.
#[derive(Clone, Copy)]
enum Match<'a> {
    /// This cluster has it under the same id.
    Same(&'a User),
    /// The restore adds it, under this id.
    Brought(UserId),
    /// This user of the cluster takes its place.
    Namesake(&'a User),
    /// Nobody takes its place.
    Missing,
}

/// A backup's users, matched with those of one version of the catalog.
pub(super) struct Namesakes<'a> {
    catalog: &'a Catalog,
    saved: BTreeMap<UserId, (&'a str, &'a User, Match<'a>)>,
    /// The ids that exist whatever the restore does.
    here: BTreeSet<UserId>,
    /// Whether the users are another cluster's.
    takes_namesakes: bool,
}

impl<'a> Namesakes<'a> {
    /// If it `brings_missing` users, that is the number which the restore has drawn.
    pub fn new(
        catalog: &'a Catalog,
        users: &'a [(String, Arc<User>)],
        brings_missing: Option<u64>,
        takes_namesakes: bool,
    ) -> Self {
        let named = BTreeSet::from_iter(named_in_rights(catalog));
        let matched = |(name, user): &'a (String, Arc<User>)| {
            let found = match catalog.users.get(name) {
                Some(own) if own.id == user.id => Match::Same(own),
                Some(own) if takes_namesakes => Match::Namesake(own),
                // A dropped user's grants still name its id, and must not come back with it.
                None if let Some(drawn) = brings_missing => {
                    Match::Brought(if named.contains(&user.id) {
                        UserId(user.id.0 ^ drawn)
                    } else {
                        user.id
                    })
                }
                Some(_) | None => Match::Missing,
            };
            (user.id, (name.as_str(), &**user, found))
        };
        let here = catalog.users.iter().map(|it| it.1.id).chain(Role::ALL.map(Role::id));
        Self {
            catalog,
            saved: users.iter().map(matched).collect(),
            here: here.collect(),
            takes_namesakes,
        }
    }

    /// The id that a backup's user has once the restore has finished, if it has any.
    fn id_here(&self, id: UserId) -> Option<UserId> {
        match self.saved.get(&id).map(|it| it.2) {
            Some(Match::Brought(id)) => Some(id),
            Some(Match::Same(own) | Match::Namesake(own)) => Some(own.id),
            Some(Match::Missing) | None => self.here.get(&id).copied(),
        }
    }

    /// A grant to a missing user stays, and gives nobody anything.
    fn grantee_here(&self, grantee: Grantee) -> Grantee {
        match grantee {
            Grantee::User(id) => Grantee::User(self.id_here(id).unwrap_or(id)),
            Grantee::Public | Grantee::Role(_) => grantee,
        }
    }

    /// Whether a namesake has a role or a team that the backup's user lacked.
    fn is_stronger(&self, own: &User, saved: &User) -> bool {
        let teams = Vec::from_iter(saved.teams().iter().filter_map(|&it| self.id_here(it)));
        own.role() > saved.role() || own.teams().iter().any(|it| !teams.contains(it))
    }

    /// Whether a user of this cluster, or a team of it, has any right on what the cluster had before the restore.
    fn has_rights_here(&self, own: &User) -> bool {
        named_in_rights(self.catalog).any(|it| it == own.id || own.teams().contains(&it))
    }

    /// The rights of a restored table.
    ///
    /// A view reads with its owner's rights, so it passes neither to the admins nor to a stronger namesake. It keeps
    /// the missing owner, and reads nothing.
    pub fn rights_of(&self, table: &Table, notes: &mut Vec<String>) -> Rights {
        let mut rights = Rights::clone(&table.declaration.rights);
        rights.grants = rights.grants.iter().map(|it| (self.grantee_here(it.0), it.1)).collect();
        rights.column_grants =
            rights.column_grants.iter().map(|it| (self.grantee_here(it.0), it.1, it.2)).collect();
        for grantee in rights.policies.values_mut().flat_map(|it| &mut it.grantees) {
            *grantee = self.grantee_here(*grantee);
        }
        let (noun, name) = (table.noun(), &table.name);
        let Some(owner) = rights.owner.filter(|_| table.query().is_some()) else {
            rights.owner = self.owner_here(rights.owner, noun, name, notes);
            return rights;
        };
        let why = match (self.saved.get(&owner), self.id_here(owner)) {
            (Some(&(_, saved, Match::Namesake(own))), _) if self.is_stronger(own, saved) => {
                "has more rights in this cluster"
            }
            (_, None) => "is missing",
            (_, owner) => return Rights { owner, ..rights },
        };
        notes.push(format!(
            "{noun} \"{name}\" reads nothing until it gets an owner with OWNER TO, since {} {why}",
            self.its_owner(owner)
        ));
        rights
    }

    /// The rights of a restored schema.
    pub fn rights_of_schema(
        &self,
        name: &str,
        saved: &SchemaRights,
        notes: &mut Vec<String>,
    ) -> SchemaRights {
        let defaults = saved.defaults.iter().map(|&(maker, to, privilege)| {
            (self.id_here(maker).unwrap_or(maker), self.grantee_here(to), privilege)
        });
        SchemaRights {
            owner: self.owner_here(saved.owner, "schema", name, notes),
            creators: saved.creators.iter().map(|&it| self.grantee_here(it)).collect(),
            defaults: defaults.collect(),
        }
    }

    fn owner_here(
        &self,
        owner: Option<UserId>,
        noun: &str,
        name: &str,
        notes: &mut Vec<String>,
    ) -> Option<UserId> {
        let here = self.id_here(owner?);
        if here.is_none() {
            let owner = self.its_owner(owner?);
            notes
                .push(format!("{noun} \"{name}\" belongs to the admins, since {owner} is missing"));
        }
        here
    }

    fn its_owner(&self, id: UserId) -> String {
        self.saved.get(&id).map_or("its owner".into(), |it| format!("its owner \"{}\"", it.0))
    }

    /// The users that the restore adds. With another `password_id`, no connection that they once had works again.
    pub fn brought(&self, password_id: u64, notes: &mut Vec<String>) -> Vec<(String, Arc<User>)> {
        let mut would_give_more = BTreeMap::new();
        let mut brought = Vec::new();
        for (name, saved, found) in self.by_name() {
            let Match::Brought(id) = found else { continue };
            let tokens = match self.takes_namesakes || saved.password.is_none() {
                true => "",
                false => ". Any token that this cluster gave it works again until it expires",
            };
            notes.push(format!(
                "user \"{name}\" is brought back, with the password and roles that it had{tokens}"
            ));
            let mut user = saved.clone();
            (user.id, user.password_id, user.member_of) = (id, password_id, BTreeSet::new());
            for &(team_name, team, found) in
                saved.member_of.iter().flat_map(|it| self.saved.get(it))
            {
                let joined = match found {
                    Match::Brought(_) => Some(team),
                    Match::Same(own) | Match::Namesake(own) => {
                        let gives_more = would_give_more.entry(own.id).or_insert_with(|| {
                            self.is_stronger(own, team) || self.has_rights_here(own)
                        });
                        Some(own).filter(|_| !*gives_more)
                    }
                    Match::Missing => None,
                };
                user.member_of.extend(joined.and_then(|_| self.id_here(team.id)));
                keep_limits(&mut user, team, joined);
                notes.extend(joined.is_none().then(|| {
                    format!(
                        "user \"{name}\" is no member of \"{team_name}\", which has other rights in this cluster. \
                         GRANT makes it one"
                    )
                }));
            }
            brought.push((name.into(), user.into()));
        }
        brought
    }

    /// What to tell of the users that the restore does not add, if they `matter`.
    pub fn notes_on_others(&self, matter: impl Fn(UserId) -> bool) -> Vec<String> {
        let note = |(name, saved, found): (&str, &User, Match)| match found {
            Match::Brought(_) => None,
            Match::Same(own) => {
                let mut saved = saved.clone();
                saved.password_id = own.password_id;
                let what =
                    if name == FIRST_USER { "its password and settings" } else { "all it has" };
                (*own != saved).then(|| {
                    format!("user \"{name}\" exists in this cluster, and keeps {what} here")
                })
            }
            Match::Namesake(_) => Some(format!(
                "user \"{name}\" exists in this cluster, and keeps its password, roles and teams. \
                 It gets what the backup's user of that name owned and was granted"
            )),
            Match::Missing if self.catalog.users.get(name).is_some() => Some(format!(
                "user \"{name}\" is another than the backup's user of that name, and gets none of its rights"
            )),
            Match::Missing => Some(format!("user \"{name}\" is missing, so nobody has its rights")),
        };
        self.by_name().filter(|it| matter(it.1.id)).filter_map(note).collect()
    }

    fn by_name(&self) -> impl Iterator<Item = (&'a str, &'a User, Match<'a>)> {
        BTreeMap::from_iter(self.saved.values().map(|&it| (it.0, it))).into_values()
    }
}

/// The users that have any right on what a cluster had before the restore, also in its trash.
fn named_in_rights(catalog: &Catalog) -> impl Iterator<Item = UserId> {
    let tables = catalog.tables.values().filter(|it| it.restoring.is_none());
    tables
        .flat_map(|it| it.table.declaration.rights.users())
        .chain(catalog.schema_rights.values().flat_map(SchemaRights::users))
}

/// Gives a user those limits of its former `team` that the one which it has `joined` does not set.
fn keep_limits(user: &mut User, team: &User, joined: Option<&User>) {
    fn keep<T: Ord + Copy>(own: &mut Option<T>, former: Option<T>, present: Option<T>) {
        let lost = former.filter(|&former| present.is_none_or(|present| former < present));
        *own = own.iter().copied().chain(lost).min();
    }
    let (time, queries) = (User::most_statement_time, most_queries);
    keep(&mut user.limits.statement_time, time(team), joined.and_then(time));
    keep(&mut user.limits.running_queries, queries(team), joined.and_then(queries));
}

fn most_queries(user: &User) -> Option<u32> {
    user.limits_on_queries().iter().map(|it| it.1).min()
}

//! The one change that ends a restore: it makes the schemas, adds the users and shows the tables, or does nothing.
//!
//! It is planned from the catalog as the restore ends, which may be days after it began. The catalog's leader
//! refuses a plan that another change has overtaken, and the restore then plans again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{
    Client, Edit, ErrorKind, Result, SchemaEdit, SchemaRights, Secret, Stamp, UserId,
    WHOLE_DATABASE,
};

use super::namesakes::Namesakes;
use crate::schemas::is_built_in;
use crate::{Catalog, Change, Original, Redefinition, RestoreStep, User};

/// What a restore has, besides its unseen tables.
#[derive(Default)]
pub struct Completion {
    /// The number that the restore has drawn.
    pub request: u64,
    /// How many tables it began with.
    pub tables: usize,
    /// All the backup's users.
    pub users: Vec<(String, Arc<User>)>,
    /// The [key of the decoys](crate::Secrets::decoys) that stood beside them.
    pub decoys: Option<Secret>,
    /// The schemas to restore.
    pub schemas: Vec<String>,
    /// The rights on those, on `public` and on the database.
    pub schema_rights: BTreeMap<String, SchemaRights>,
    /// Whether this cluster is known to have taken the backup.
    pub is_own: bool,
    /// Whether it restores the whole backup, and so the users too.
    pub is_whole: bool,
    /// If its one table gets another name: the name in the backup, and the table that had it.
    pub renamed_from: Option<(String, Option<Original>)>,
    /// Who asked for it.
    pub by: Option<Arc<Client>>,
}

impl Completion {
    /// The change for the catalog at `stamp`, and notes on what will not be as it was.
    pub fn plan(&self, catalog: &Catalog, stamp: Stamp) -> (Change, Vec<String>) {
        // A thief can draw a restore out until after being shut out. An honest one keeps its hours of work.
        let refusal = self.by.iter().find_map(|it| catalog.users.check_may_manage(it).err());
        let (is_trusted, brings_users) = (refusal.is_none(), refusal.is_none() && self.is_whole);
        let takes_namesakes = is_trusted && !self.is_of_this_cluster(catalog);
        let namesakes = Namesakes::new(
            catalog,
            &self.users,
            brings_users.then_some(self.request),
            takes_namesakes,
        );

        let refusal = refusal.filter(|_| self.is_whole);
        let mut notes =
            Vec::from_iter(refusal.map(|it| format!("no user is brought back: {}", it.message)));
        let users = namesakes.brought(self.request, &mut notes);
        let tables = || catalog.tables_of_restore(self.request);
        let named =
            BTreeSet::from_iter(tables().flat_map(|it| it.table.declaration.rights.users()));
        notes.extend(namesakes.notes_on_others(|id| brings_users || named.contains(&id)));

        let mut changes = self.schema_changes(catalog, stamp, &namesakes, is_trusted, &mut notes);
        for entry in tables() {
            let mut rights = namesakes.rights_of(&entry.table, &mut notes);
            if let Some((name, original)) = &self.renamed_from {
                rights.has_row_security |= catalog.guards(&entry.table, name, *original);
            }
            let edits = entry.table.declaration.rights.edits_to(&rights).into_iter();
            changes.extend(edits.map(|it| Redefinition::Edit(entry.id, Edit::Rights(it))));
        }
        let finish = RestoreStep::Finish {
            tables: self.tables,
            users,
            decoys: self.decoys.filter(|_| brings_users),
            by: self.by.clone().filter(|_| is_trusted),
        };
        let both = vec![Change::Redefine(changes), Change::Restore(self.request, finish)];
        (Change::Together(both), notes)
    }

    /// Whether one of its plans has been carried out, as far as a table or a user shows that.
    pub fn is_done(&self, catalog: &Catalog) -> bool {
        catalog.tables_of_restore(self.request).any(|it| it.restoring.is_none())
            || catalog.users.iter().any(|it| it.1.password_id == self.request)
    }

    /// A cluster that has one of the backup's users had them all, so its namesakes came later.
    fn is_of_this_cluster(&self, catalog: &Catalog) -> bool {
        let is_shared = |(name, user): &(String, Arc<User>)| {
            user.id != UserId::default()
                && catalog.users.get(name).is_some_and(|it| it.id == user.id)
        };
        self.is_own || self.users.iter().any(is_shared)
    }

    /// Makes the schemas that are missing, with their rights. Any other keeps its own, except in an unused cluster.
    fn schema_changes(
        &self,
        catalog: &Catalog,
        stamp: Stamp,
        namesakes: &Namesakes,
        takes_rights: bool,
        notes: &mut Vec<String>,
    ) -> Vec<Redefinition> {
        let existing = catalog.schemas_at(stamp);
        let known = BTreeSet::from_iter(self.users.iter().map(|it| it.0.as_str()));
        let is_unused = existing.is_empty()
            && catalog.tables_at(stamp).next().is_none()
            && catalog.users.iter().all(|it| known.contains(it.0));
        let of_tables = catalog.tables_of_restore(self.request).map(|it| it.table.schema());
        let names = self.schemas.iter().map(String::as_str).chain(of_tables);

        let mut changes = Vec::new();
        // A backup from 0.3.0 may also have the rights of schemas that were gone.
        for name in BTreeSet::from_iter(names.chain(["public", WHOLE_DATABASE])) {
            let is_new = !is_built_in(name) && !existing.contains(name);
            changes.extend(is_new.then(|| Redefinition::CreateSchema(name.into())));
            let Some(saved) = self.schema_rights.get(name).filter(|_| takes_rights) else {
                continue;
            };
            let (own, mut notes_if_taken) = (catalog.schema_rights.get(name), Vec::new());
            let rights = namesakes.rights_of_schema(name, saved, &mut notes_if_taken);
            if is_new || is_unused && own.is_none() {
                changes.push(Redefinition::Schema(name.into(), SchemaEdit::Restore(rights)));
                notes.append(&mut notes_if_taken);
            } else if own.cloned().unwrap_or_default() != rights {
                let what = match name {
                    WHOLE_DATABASE => "the database".into(),
                    _ => format!("schema \"{name}\""),
                };
                notes.push(format!(
                    "{what} keeps its owner, its grants and its default privileges, and the backup has others"
                ));
            }
        }
        changes
    }
}

impl Change {
    /// The parts of a [`Completion`]'s change, if it is one: its restore's number, its definitions and its users.
    #[expect(clippy::type_complexity, reason = "they are the change's own fields")]
    pub fn completion(&self) -> Option<(u64, &[Redefinition], &[(String, Arc<User>)])> {
        match self.leaves()[..] {
            [
                Self::Redefine(changes),
                Self::Restore(request, RestoreStep::Finish { users, .. }),
            ] => Some((*request, changes, users)),
            _ => None,
        }
    }
}

impl Catalog {
    /// Refuses a [`Completion`] that would add a schema or a user which exists by now. Only the leader asks.
    pub(crate) fn check_completion(&self, change: &Change) -> Result<()> {
        let Some((request, changes, users)) = change.completion() else { return Ok(()) };
        let schemas = self.schemas_at(self.changed);
        let makes_one_again = |it: &Redefinition| matches!(it, Redefinition::CreateSchema(name) if schemas.contains(&**name));
        let is_overtaken = changes.iter().any(makes_one_again)
            || users.iter().any(|it| self.users.get(&it.0).is_some())
            || self.tables_of_restore(request).any(|it| it.restoring.is_none());
        let message = "one of the backup's schemas or users was created as the restore ended";
        match is_overtaken {
            true => Err(ErrorKind::Conflict.error(message).with_hint("Run it again.")),
            false => Ok(()),
        }
    }
}

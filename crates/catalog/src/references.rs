//! No change may leave a table or a schema with an owner who is gone, or a user with a team that is.
//!
//! A statement checks that too, but others may drop the user, or give it something, before the commit. Only the
//! catalog's leader asks here, since older releases have logged such changes.

use std::collections::BTreeSet;

use trefoil_model::{ErrorKind, Result, Role, TEMPORARY, UserId};

use crate::{Catalog, Change, RestoreStep, TableEntry};

/// Something that names a user by its id.
struct Reference<'a> {
    user: UserId,
    /// What the user is to it, as in "the owner of".
    relation: &'static str,
    noun: &'static str,
    name: &'a str,
}

impl Catalog {
    /// Refuses a change that has turned `before` into this, if something now names a user who is gone.
    ///
    /// What did so already may go on, also if it returns from the trash, and so may a view from a backup. A view of
    /// such an owner reads nothing.
    pub fn check_references(&self, before: &Self, change: &Change) -> Result<()> {
        before.check_completion(change)?;
        let restore = change.completion().map(|it| it.0);
        // Release 0.3.0 ends a restore in several changes, with the ids of its backup.
        let restores = |it: &Change| match it {
            Change::Restore(_, step) => matches!(step, RestoreStep::Finish { .. }),
            Change::Redefine(all) => all.iter().any(|it| {
                matches!(it, crate::Redefinition::Schema(_, trefoil_model::SchemaEdit::Restore(_)))
            }),
            _ => false,
        };
        let is_old_restore = restore.is_none() && change.leaves().into_iter().any(restores);
        if self.redefined == before.redefined || is_old_restore {
            return Ok(());
        }
        let is_live = |it: &TableEntry| it.dropped.is_none();
        let returns = |it: &TableEntry| self.tables.get(&it.id).is_some_and(|it| is_live(it));
        let known = before.dangling(|it| is_live(it) || returns(it)).map(|it| it.user);
        let restored = restore.into_iter().flat_map(|it| self.tables_of_restore(it));
        let views = restored.map(|it| &it.table).filter(|it| it.query().is_some());
        let known =
            BTreeSet::from_iter(known.chain(views.flat_map(|it| it.declaration.rights.owner)));
        let Some(new) = self.dangling(is_live).find(|it| !known.contains(&it.user)) else {
            return Ok(());
        };
        Err(match before.users.with_id(new.user) {
            Some((user, _)) => new.prevents_dropping(user),
            None => {
                let Reference { relation, noun, name, .. } = new;
                let message = format!("{relation} {noun} \"{name}\" was dropped meanwhile");
                ErrorKind::UndefinedObject.error(message)
            }
        })
    }

    /// Fails if one of these users owns a table or a schema.
    pub fn check_own_nothing(&self, names: &[String]) -> Result<()> {
        for (name, user) in names.iter().filter_map(|name| Some((name, self.users.get(name)?))) {
            if let Some(owned) =
                self.owners(|it| it.dropped.is_none()).find(|it| it.user == user.id)
            {
                return Err(owned.prevents_dropping(name));
            }
        }
        Ok(())
    }

    /// The owners of the schemas, and of the tables that `count`. Unseen and temporary tables end with their connections.
    fn owners(&self, counts: impl Fn(&TableEntry) -> bool) -> impl Iterator<Item = Reference<'_>> {
        let lasting = self.tables.values().filter(|it| it.restoring.is_none());
        let tables = lasting.filter(move |it| it.table.schema() != TEMPORARY && counts(it));
        let tables =
            tables.map(|it| (it.table.noun(), &it.table.name, it.table.declaration.rights.owner));
        let schemas = self.schema_rights.iter().map(|(name, it)| ("schema", name, it.owner));
        tables.chain(schemas).filter_map(|(noun, name, owner)| {
            Some(Reference { user: owner?, relation: "the owner of", noun, name })
        })
    }

    fn dangling(
        &self,
        counts: impl Fn(&TableEntry) -> bool,
    ) -> impl Iterator<Item = Reference<'_>> {
        let users = self.users.iter().map(|it| it.1.id);
        let existing = BTreeSet::from_iter(users.chain(Role::ALL.map(Role::id)));
        let teams = self.users.iter().flat_map(|(name, member)| {
            let team = move |&user| Reference { user, relation: "a team of", noun: "user", name };
            member.member_of.iter().map(team)
        });
        self.owners(counts).chain(teams).filter(move |it| !existing.contains(&it.user))
    }
}

impl Reference<'_> {
    fn prevents_dropping(&self, user: &str) -> trefoil_model::Error {
        let Self { relation, noun, name, .. } = self;
        ErrorKind::DependentObjects
            .error(format!(
                "cannot drop role \"{user}\" because it is {relation} {noun} \"{name}\""
            ))
            .with_hint("Drop that, or run REASSIGN OWNED BY name TO other.")
    }
}

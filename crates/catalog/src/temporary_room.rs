//! The limit on the room that readers' temporary tables take.
//!
//! Anyone who may query may make temporary tables, and those [claim](crate::capacity) partitions like any others. They
//! must not take the room that other users' writes need. Only the catalog's leader asks, since older releases have
//! logged changes that went past the limit.

use trefoil_model::{ErrorKind, Result, UserId};

use crate::{Catalog, TableEntry};

/// In percent of the room: what such tables may always claim together, and up to where they may raise all claims beyond that.
const ALWAYS: u64 = 5;
const WHILE_CLAIMS_ARE_BELOW: u64 = 40;

impl Catalog {
    /// Refuses a change that has turned `before` into this, if it gives too much room to readers' temporary tables.
    pub fn check_temporary_room(&self, before: &Self) -> Result<()> {
        let has_grown = |entry: &&TableEntry| {
            before.tables.get(&entry.id).is_none_or(|it| it.claim() < entry.claim())
        };
        let mut grown = self.unseen_tables().filter(has_grown);
        if !grown.any(|it| self.is_of_a_reader(it)) {
            return Ok(());
        }
        let of_readers = self.unseen_tables().filter(|it| self.is_of_a_reader(it));
        let (claimed, usage) = (of_readers.map(TableEntry::claim).sum::<u64>(), self.usage());
        if claimed <= usage.share(ALWAYS) || usage.claimed <= usage.share(WHILE_CLAIMS_ARE_BELOW) {
            return Ok(());
        }
        Err(ErrorKind::TooLarge
            .error(format!(
                "no room for the {claimed} partitions that the temporary tables of users without CREATE would need"
            ))
            .with_hint("Drop some, or use a longer time_window, fewer shards or no retention."))
    }

    fn unseen_tables(&self) -> impl Iterator<Item = &TableEntry> {
        let unseen = self.tables.values().filter(|it| it.restoring.is_some());
        unseen.filter(|it| it.table.schema() == trefoil_model::TEMPORARY).map(|it| &**it)
    }

    /// Whether its owner can have no lasting table. Another user's unseen table may be about to become one.
    fn is_of_a_reader(&self, entry: &TableEntry) -> bool {
        let has_lasting = |id: UserId| {
            let mut lasting = self.tables.values().filter(|it| it.restoring.is_none());
            lasting.any(|it| it.table.declaration.rights.owner == Some(id))
        };
        let may_create = |id: UserId| {
            self.users.owner(id).is_some_and(|user| {
                user.acts_for(None) || self.schema_rights.values().any(|it| it.let_create(user))
            })
        };
        entry.table.declaration.rights.owner.is_some_and(|it| !may_create(it) && !has_lasting(it))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Edit, Grantee, RightsEdit, SchemaEdit, TEMPORARY};

    use super::*;
    use crate::example::{at, create_table};
    use crate::{Change, Redefinition, RestoreStep, UserChange};

    #[test]
    fn a_readers_temporary_tables_leave_room_for_other_users_writes() {
        // The percent of the room that other tables claim, and that the temporary one would.
        for (others, own, has_create, fits) in [
            (0, 39, false, true),
            (0, 41, false, false),
            (70, 4, false, true),
            (70, 6, false, false),
            (0, 85, true, true),
        ] {
            let mut before = Catalog::default();
            let room = before.usage().room;
            let table = |name, percent: u64| create_table(name, 1, Some(1 + room * percent / 100));
            let create = UserChange::Create("ada".into(), Vec::new());
            let creators = SchemaEdit::Creators(has_create, vec![Grantee::Public]);
            for change in [
                table("lasting", others),
                Change::Users { change: create, request: 7, by: None },
                Change::Redefine(vec![Redefinition::Schema("public".into(), creators)]),
            ] {
                before.apply(at(1), &change).unwrap();
            }
            let Change::CreateTable { table, .. } = table("mine", own) else { panic!() };
            let owner = Edit::Rights(RightsEdit::Owner(Some(UserId(7))));
            let table = table.moved(TEMPORARY, "mine").edited(&owner).unwrap();
            let mut after = before.clone();
            after
                .apply(at(2), &Change::Restore(u64::MAX, RestoreStep::Begin(vec![table.into()])))
                .unwrap();
            assert_eq!(after.check_temporary_room(&before).is_ok(), fits, "{others} and {own}");
        }
    }
}

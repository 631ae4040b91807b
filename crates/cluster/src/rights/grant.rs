//! What one user may read of one table, at which snapshots. It is the same question for a client and for a view's owner.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{Holder, Privilege, Rights, Stamp, Table};

/// A user's right to name a table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Grant {
    /// The [places](Table::place_of) of the columns that it may name, unless those are all. A column of another type has
    /// the place of the one that it replaced, so that one goes by its grants.
    places: Option<BTreeSet<usize>>,
    /// The recent snapshots at which it had less.
    closed: Vec<Range<Stamp>>,
}

impl Grant {
    /// That of a user, if it has any. `entry` is of this catalog, and has no uncommitted change.
    pub fn of(catalog: &Catalog, user: Holder, entry: &TableEntry) -> Option<Self> {
        let places = places_now(catalog, user, entry);
        places.as_ref().is_none_or(|it| !it.is_empty()).then_some(())?;
        let own = entry.table.declaration.rights.columns_of(user, Privilege::Select);
        let closed = times_with(entry, user, |rights, until| {
            let Some(then) = rights.columns_of(user, Privilege::Select) else { return false };
            let Some(now) = &places else { return true };
            if own.as_ref().is_some_and(|it| it.is_subset(&then)) {
                return false;
            }
            let table = entry.table_as_of(Stamp(until.0 - 1));
            let is_granted_now =
                |at: &usize| table.place_of(*at).is_some_and(|it| now.contains(&it));
            let named =
                Vec::from_iter(table.declared().into_iter().map(|it| it.0).filter(is_granted_now));
            named.is_empty() || named.iter().any(|at| !then.contains(at))
        });
        Some(Self { places, closed })
    }

    /// Whether it is on every column.
    pub fn is_whole(&self) -> bool {
        self.places.is_none()
    }

    /// Whether it gives the column that a table, as some snapshot sees it, has at a position.
    pub fn gives(&self, table: &Table, at: usize) -> bool {
        self.places
            .as_ref()
            .is_none_or(|own| table.place_of(at).is_some_and(|it| own.contains(&it)))
    }

    /// Whether it gives the same columns as another.
    pub fn is_like(&self, other: &Self) -> bool {
        self.places == other.places
    }

    /// Whether a snapshot is from before it was given.
    pub fn postdates(&self, stamp: Stamp) -> bool {
        self.closed.iter().any(|it| it.contains(&stamp))
    }
}

/// The places of the columns that a table's rights give a user, and its successors' too, unless those are all.
fn places_now(catalog: &Catalog, user: Holder, entry: &TableEntry) -> Option<BTreeSet<usize>> {
    let table = &entry.table;
    let own = table.declaration.rights.columns_of(user, Privilege::Select);
    let mut given =
        own.map(|own| own.into_iter().filter(|&at| table.place_of(at).is_some()).collect());
    match catalog.successors(entry) {
        None => {}
        Some(none) if none.is_empty() && user.role.is_none() => given = Some(Vec::new()),
        Some(successors) => {
            for successor in successors {
                let Some(later) = places_now(catalog, user, successor) else { continue };
                let is_kept = |at: &usize| {
                    entry.place_in(&successor.table, *at).is_some_and(|it| later.contains(&it))
                };
                given.get_or_insert_with(|| table.shown_columns()).retain(is_kept);
            }
        }
    }
    given.map(|all: Vec<usize>| all.into_iter().filter_map(|at| table.place_of(at)).collect())
}

/// The recent snapshots at which a user's rights on a table were `too_few`, which is also told when those ended. The table may
/// have had rows and columns then that were removed before its rights grew.
pub(super) fn times_with(
    entry: &TableEntry,
    user: Holder,
    too_few: impl Fn(&Rights, Stamp) -> bool,
) -> Vec<Range<Stamp>> {
    let mut all = Vec::new();
    entry.visit_rights_of(user, |until, rights| all.push((until, too_few(rights, until))));
    let (mut times, mut from) = (Vec::<Range<Stamp>>::new(), Stamp(i64::MIN));
    for (until, are_too_few) in all.into_iter().rev() {
        match times.last_mut() {
            _ if from == until || !are_too_few => {}
            Some(last) if last.end == from => last.end = until,
            _ => times.push(from..until),
        }
        from = until;
    }
    times
}

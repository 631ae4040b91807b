//! Refusing definitions that the nodes have no room for.
//!
//! Every node and worker holds all columns, grants, comments, defaults, policies and views' texts, and several copies at times.
//! Only the nodes hold the columns of dropped tables.

use postcard::experimental::serialized_size;
use trefoil_catalog::{Catalog, Change, Redefinition, RestoreStep, TableEntry};
use trefoil_model::{ErrorKind, Result, Stamp, TEMPORARY, Table};
use trefoil_resources::Budget;

/// Definitions may take this share of the leader's budget, as they are encoded. With those that only earlier
/// snapshots need, they may take twice that.
const BUDGET_SHARE: u64 = 64;
/// The columns of dropped tables may take this share.
const DROPPED_SHARE: u64 = 10;
/// A grant on a column takes about so much more memory than its encoding does.
const GRANT_BYTES: usize = 16;

/// Fails if a change to definitions makes them larger than they may be. Whatever shortens one passes.
pub(super) fn check(
    change: &Change,
    before: &Catalog,
    after: &Catalog,
    stamp: Stamp,
) -> Result<()> {
    // A restore's tables were counted as it began.
    if !defines(change) || change.completion().is_some() {
        return Ok(());
    }
    check_dropped(before, after)?;
    let (most, new) = ((Budget::current().total() / BUDGET_SHARE) as usize, Size::of(after, stamp));
    // An aggregate's record of its buckets grows unchecked, so a backup may have more than its cluster would accept.
    if new.all <= most || new.all <= 2 * most && restores_a_backup(change) {
        return Ok(());
    }
    let old = Size::of(before, stamp);
    if new.current < old.current
        || new.current <= old.current.max(most) && new.all <= old.all.max(2 * most)
    {
        return Ok(());
    }
    Err(ErrorKind::TooLarge
        .error(format!(
            "the definitions of all tables and views would take over {} MiB, which is 1/{BUDGET_SHARE} of --memory",
            most >> 20
        ))
        .with_hint(
            "Shorten comments, drop views and purge the trash, or give the nodes more memory. What has \
             been replaced counts for a quarter of an hour more.",
        ))
}

/// Fails if a change makes a table while the columns of dropped ones take all their room. Dropping is never refused.
fn check_dropped(before: &Catalog, after: &Catalog) -> Result<()> {
    let most = (Budget::current().total() / DROPPED_SHARE) as usize;
    let dropped = after.tables.values().filter(|it| it.dropped.is_some());
    if after.tables.keys().all(|id| before.tables.contains_key(id))
        || dropped.map(|it| bytes(&it.table.columns)).sum::<usize>() <= most
    {
        return Ok(());
    }
    Err(ErrorKind::TooLarge
        .error(format!(
            "the columns of dropped tables take over {} MiB, which is 1/{DROPPED_SHARE} of --memory",
            most >> 20
        ))
        .with_hint(
            "Purge the trash, or give the nodes more memory. What has been purged counts for a quarter \
             of an hour more.",
        ))
}

fn bytes(value: &impl serde::Serialize) -> usize {
    serialized_size(value).expect("a catalog can be encoded")
}

/// A transaction's new tables begin in the same way, but in the schema of temporary ones.
fn restores_a_backup(change: &Change) -> bool {
    matches!(change.leaves()[..], [Change::Restore(_, RestoreStep::Begin(tables))]
        if tables.iter().all(|it| it.schema() != TEMPORARY))
}

fn defines(change: &Change) -> bool {
    match change {
        Change::Once(_, change) => defines(change),
        Change::Together(changes) => changes.iter().any(defines),
        Change::Redefine(changes) => changes.iter().any(|it| matches!(it, Redefinition::Edit(..))),
        Change::CreateTable { .. }
        | Change::AlterTable(..)
        | Change::Restore(_, RestoreStep::Begin(_)) => true,
        _ => false,
    }
}

/// The bytes of a catalog's definitions, without and with those that only earlier snapshots need.
struct Size {
    current: usize,
    all: usize,
}

impl Size {
    fn of(catalog: &Catalog, stamp: Stamp) -> Self {
        let of_table = |entry: &TableEntry| {
            let Table { columns, declaration, .. } = &*entry.table;
            let columns = if entry.dropped.is_none() { bytes(columns) } else { 0 };
            columns + bytes(declaration) + GRANT_BYTES * declaration.rights.column_grants.len()
        };
        let of_tables = |are_purged: bool| -> usize {
            let those = catalog.tables.values().filter(|it| it.is_purged() == are_purged);
            those.map(|it| of_table(it)).sum()
        };
        let current = of_tables(false);
        let former = catalog.tables.values().flat_map(|it| &it.former_declarations);
        let former: usize = former.filter(|it| stamp.horizon() < it.0).map(bytes).sum();
        Self { current, all: current + of_tables(true) + former }
    }
}

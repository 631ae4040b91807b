//! Whether the catalog and the partitions that are left have the same share of each transaction.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_catalog::{Basis, Catalog, Partition, SurvivingWrites};
use trefoil_model::{Stamp, TableId};

use super::party::Losses;
use super::plan::{Holder, Holders};
use super::survey::Holdings;

/// Has the `catalog` refuse the tables that may show a part of a transaction, unless an operator has given up those
/// partitions. It forgets the transactions of which nothing is left.
pub(super) fn note_torn(
    catalog: &mut Catalog,
    (all, holders): (&[Holdings], &Holders),
    losses: &Losses,
) {
    let is_clone = all.iter().any(|it| it.basis == Basis::Clone);
    let (last_surviving, nothing) = (last_surviving(catalog, holders), SurvivingWrites::default());
    let (mut torn, mut whole) = (BTreeSet::new(), Vec::new());
    for partition in catalog.partitions() {
        let (key, holders) = (partition.key(), holders.get(&partition.id));
        let holders = holders.map_or(&[][..], Vec::as_slice);
        let writes = furthest_writes(catalog, partition, holders).unwrap_or(&nothing);
        let last = last_surviving.get(&partition.table).copied().unwrap_or_default();
        // A kept disk is run as a clone without the other nodes, just to read the partitions that it has.
        let is_left_out = is_clone
            && holders.is_empty()
            && partition.nodes().any(|it| losses.has_disk_of(it, catalog));
        match catalog.would_tear(key, writes, last) && !is_left_out {
            true => _ = torn.insert(key),
            false => whole.push((key, writes.last_write)),
        }
        for (_, holding) in holders {
            torn.extend(catalog.partitions_of_forgotten_commits(&holding.writes));
        }
    }
    whole.into_iter().for_each(|(key, last_write)| catalog.forget_commits_after(key, last_write));
    catalog.note_short(torn.into_iter().filter(|key| !losses.partitions.contains(&key.id())));
}

/// For each table, the last commit that names it and of which any partition has its share.
fn last_surviving(catalog: &Catalog, holders: &Holders) -> BTreeMap<TableId, Stamp> {
    let mut all = BTreeMap::new();
    for (&id, holders) in holders {
        for (table, stamp) in
            holders.iter().flat_map(|it| catalog.surviving_commits(id, &it.1.writes))
        {
            let last: &mut Stamp = all.entry(table).or_default();
            *last = stamp.max(*last);
        }
    }
    all
}

/// The writes that a partition will have, unless it begins empty.
fn furthest_writes<'a>(
    catalog: &Catalog,
    partition: &Partition,
    holders: &[Holder<'a>],
) -> Option<&'a SurvivingWrites> {
    let &(_, source) = holders.first()?;
    // A damaged source may have only its log, and get its store from another.
    let suppliers = holders.iter().map(|it| it.1).filter(|it| it.can_supply(source));
    let sources = suppliers.filter(|it| it.end() <= source.end()).chain([source]);
    let rank =
        |it: &&SurvivingWrites| (!catalog.lacks_a_commit(partition.key(), it), it.last_write);
    sources.map(|it| &it.writes).max_by_key(rank)
}

//! Whether the catalog and the partitions that are left have the same share of each transaction that must stay whole.

use std::collections::BTreeSet;

use trefoil_catalog::{Basis, Catalog, Partition, PartitionKey};

use super::party::Losses;
use super::plan::{Holder, Holders};
use super::survey::Holdings;

/// The partitions that would show a part of such a transaction, unless an operator has given them up.
pub(super) fn torn(
    catalog: &Catalog,
    (all, holders): (&[Holdings], &Holders),
    losses: &Losses,
) -> BTreeSet<PartitionKey> {
    // A kept disk is run as a clone just to read the partitions that it has.
    let is_clone = all.iter().any(|it| it.basis == Basis::Clone);
    let lacks_a_commit = |partition: &Partition, holders: &[Holder]| {
        let Some(&(_, source)) = holders.first() else {
            // An operator who names most of its nodes is told that it begins empty. Otherwise it is younger than their copies.
            let named = partition.nodes().filter(|&it| losses.has_disk_of(it, catalog)).count();
            let is_given_up = is_clone || named * 2 >= partition.replicas.len();
            return !is_given_up && catalog.counts_on_commits(partition.key());
        };
        // A damaged source may have only its log, and get its store from another.
        let suppliers = holders.iter().map(|it| it.1).filter(|it| it.can_supply(source));
        let mut sources = suppliers.filter(|it| it.end() <= source.end()).chain([source]);
        sources.all(|it| catalog.lacks_a_commit(partition.key(), &it.writes))
    };
    let mut torn = BTreeSet::new();
    for partition in catalog.partitions() {
        let holders = holders.get(&partition.id).map_or(&[][..], Vec::as_slice);
        torn.extend(lacks_a_commit(partition, holders).then(|| partition.key()));
        for (_, holding) in holders {
            torn.extend(catalog.partitions_of_forgotten_commits(&holding.writes));
        }
    }
    torn.retain(|key| !losses.partitions.contains(&key.id()));
    torn
}

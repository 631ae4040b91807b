//! Whether restored copies have the rows that the latest catalog [counts on](Filling).

use std::collections::BTreeSet;

use trefoil_catalog::{Basis, Catalog, Filling, Partition};
use trefoil_model::Stamp;

use super::plan::{Holder, Holders};
use super::survey::Holdings;

/// Has the `catalog` do without those that came after the oldest copy, and that the `holders` may lack.
pub(super) fn check(catalog: &mut Catalog, all: &[Holdings], holders: &Holders) {
    let copies = all.iter().filter(|it| it.basis != Basis::Originals);
    let Some(oldest) = copies.map(|it| &it.catalog).min_by_key(|it| it.changed) else { return };
    let (mut short, mut lost) = (BTreeSet::new(), BTreeSet::new());
    for partition in catalog.partitions() {
        let holders = holders.get(&partition.id).map_or(&[][..], Vec::as_slice);
        if holders.is_empty() && oldest.partition(partition.key()).is_some() {
            lost.insert(partition.id);
        }
        if let Some(filling) = catalog.tables[&partition.table].filling(partition.id)
            && filling.noted > oldest.changed
            && !is_held(filling, partition, holders, all)
        {
            short.insert(partition.id);
        }
    }
    catalog.do_without_fillings(&short, oldest, &lost);
}

/// A filling's last stamp may be that of no write that was logged, so there are two more ways to show it.
fn is_held(filling: Filling, partition: &Partition, holders: &[Holder], all: &[Holdings]) -> bool {
    let disk_of = |node| all.iter().find(|it| it.member.node == node);
    let Some(&(node, source)) = holders.first() else {
        return filling.last_write == Stamp::default();
    };
    let last_write = disk_of(node).and_then(|it| it.last_writes.get(&partition.id));
    let is_later = |&&(node, holding): &&Holder| {
        disk_of(node).is_some_and(|Holdings { member, catalog, .. }| {
            let mut then =
                catalog.partition(partition.key()).into_iter().flat_map(|it| &it.replicas);
            catalog.changed >= filling.noted
                && holding.has_entries()
                && then.any(|it| it.member == *member)
        })
    };
    last_write.copied().unwrap_or_default() >= filling.last_write
        || partition.seal().is_some_and(|fence| source.end() >= (fence.term, fence.index))
        || holders.iter().filter(is_later).count() * 2 > partition.replicas.len()
}

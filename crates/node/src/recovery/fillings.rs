//! Whether the disks that are left have the rows that the latest catalog [counts on](Filling).

use std::collections::BTreeSet;

use trefoil_catalog::{Basis, Catalog, Filling, Partition};
use trefoil_model::Stamp;

use super::party::Losses;
use super::plan::{Holder, Holders};
use super::survey::Holdings;

/// Has the `catalog` do without those that the `holders` may lack, unless they are among the `losses`. That can be
/// since most of a partition's disks are gone, or since the rows came after the oldest copy.
pub(super) fn do_without(
    catalog: &mut Catalog,
    (all, holders): (&[Holdings], &Holders),
    losses: &Losses,
) {
    catalog.give_up_fillings(catalog.changed, &losses.partitions);
    let copies = all.iter().filter(|it| it.basis != Basis::Originals);
    let oldest = copies.map(|it| &*it.catalog).min_by_key(|it| it.changed);
    let is_clone = all.iter().any(|it| it.basis == Basis::Clone);
    let [mut behind, mut late, mut empty] = [(); 3].map(|()| BTreeSet::new());
    for partition in catalog.partitions() {
        let holders = holders.get(&partition.id).map_or(&[][..], Vec::as_slice);
        empty.extend(holders.is_empty().then_some(partition.id));
        let noted = catalog.tables[&partition.table].filling(partition.id);
        let is_short = |filling| {
            !losses.partitions.contains(&partition.id)
                && !is_held(filling, (partition, catalog), holders, all)
        };
        let present =
            partition.replicas.iter().filter(|it| all.iter().any(|one| one.member == it.member));
        // A kept disk is run as a clone just to read the partitions that it has.
        let counts = |it: Filling| {
            if holders.is_empty() { it.stands_in && !is_clone } else { !it.is_only_renamed }
        };
        if noted.is_some_and(|it| counts(it) && is_short(it))
            && present.count() * 2 <= partition.replicas.len()
        {
            behind.insert(partition.id);
        } else if let Some(oldest) = oldest
            && let Some(filling) = noted.or_else(|| presume(partition, (catalog, oldest), all))
            && filling.noted > oldest.changed
            && is_short(filling)
        {
            late.insert(partition.id);
        }
    }
    catalog.do_without_fillings(&behind, &Catalog::default(), &empty);
    if let Some(oldest) = oldest {
        let lost = oldest.partitions().map(|it| it.id).filter(|id| empty.contains(id));
        catalog.do_without_fillings(&late, oldest, &lost.collect());
    }
}

/// Stands in for a note that format 15 has not made. The first copy that has the change says how late that can be.
fn presume(
    partition: &Partition,
    (latest, oldest): (&Catalog, &Catalog),
    all: &[Holdings],
) -> Option<Filling> {
    latest.may_lack_note_since(partition, oldest).then_some(())?;
    let later = all.iter().filter(|it| !latest.may_lack_note_since(partition, &it.catalog));
    let noted = later.map(|it| it.catalog.changed).fold(latest.changed, Stamp::min);
    Some(Filling { noted, last_write: noted, is_only_renamed: false, stands_in: true })
}

/// A filling's last stamp may be that of no write that was logged, so there are two more ways to show it.
fn is_held(
    filling: Filling,
    (partition, latest): (&Partition, &Catalog),
    holders: &[Holder],
    all: &[Holdings],
) -> bool {
    let disk_of = |node| all.iter().find(|it| it.member.node == node);
    let Some(&(_, source)) = holders.first() else {
        return filling.last_write == Stamp::default();
    };
    let is_later = |&&(node, holding): &&Holder| {
        disk_of(node).is_some_and(|Holdings { member, catalog, .. }| {
            let mut then =
                catalog.partition(partition.key()).into_iter().flat_map(|it| &it.replicas);
            catalog.changed >= filling.noted
                && holding.has_entries()
                && then.any(|it| it.member == *member)
        })
    };
    latest.last_write_after_publishing(partition.id, &source.writes) >= filling.last_write
        || partition.seal().is_some_and(|fence| source.end() >= (fence.term, fence.index))
        || holders.iter().filter(is_later).count() * 2 > partition.replicas.len()
}

//! Which replica takes which layout, when a table gets other ones.
//!
//! Nothing moves: each replica sorts its own files again. So this sees to it that as few as possible have to.

use std::cmp::Reverse;
use std::sync::Arc;

use trefoil_model::Layout;

use crate::{Partition, Placement, TableEntry};

impl TableEntry {
    /// Gives the table's layouts to all its replicas, which had those `before`.
    pub(crate) fn deal_layouts(&mut self, before: &[Layout]) {
        let expired = self.trash.all_mut();
        for window in expired.chain(self.windows.values_mut()).map(Arc::make_mut) {
            for partition in window.partitions.iter_mut().map(Arc::make_mut) {
                partition.deal_layouts(before, &self.table.layouts);
                partition.revision += 1;
            }
        }
    }
}

impl Partition {
    /// Gives its replicas the layouts that a new partition's would have, each to the one that is most like it.
    pub(crate) fn deal_layouts(&mut self, before: &[Layout], after: &[Layout]) {
        let old = self.replicas.clone();
        let likeness = |replica: usize, place: usize| {
            let (was, new) = (old[replica].layout, &after[place % after.len()]);
            let layout = before.get(was)?;
            let shared =
                layout.order.iter().zip(&new.order).take_while(|(one, other)| one == other);
            Some((layout.sorts_like(new), shared.count(), was == place % after.len()))
        };
        let all = || 0..old.len();
        let mut pairs =
            Vec::from_iter(all().flat_map(|replica| all().map(move |place| (replica, place))));
        pairs.sort_by_key(|&(replica, place)| Reverse(likeness(replica, place)));
        while let Some(&(replica, place)) = pairs.first() {
            self.replicas[replica].layout = place % after.len();
            pairs.retain(|pair| pair.0 != replica && pair.1 != place);
        }

        // A copy that is on its way in or out has the layout of the replica that it changes places with.
        let layout_of = |is_it: &dyn Fn(&Placement) -> bool| {
            old.iter()
                .rposition(is_it)
                .map_or(old.len() % after.len(), |at| self.replicas[at].layout)
        };
        if let Some(incoming) = &mut self.incoming {
            incoming.placement.layout = layout_of(&|it| Some(it.member) == incoming.replaces);
        }
        for leaving in &mut self.leaving {
            leaving.layout = layout_of(&|it| it.layout == leaving.layout);
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{TableChanges, TableId};

    use super::*;
    use crate::Change;
    use crate::repair::story::Story;

    /// Each word is an order of columns.
    fn layouts(orders: &str) -> Vec<Layout> {
        let layout = |it: &str| Layout {
            name: it.into(),
            order: it.bytes().map(usize::from).collect(),
            grain: None,
        };
        orders.split(' ').map(layout).collect()
    }

    #[test]
    fn each_replica_takes_the_layout_that_is_most_like_its_own() {
        let story = Story::with(3, 1);
        for (before, after, expected) in [
            ("tab atb bta", "bta tab atb", "tab atb bta"),
            ("tab atb bta", "bat tab abt", "tab abt bat"),
            ("tab atb bta", "bta tab", "tab bta bta"),
            ("tab atb bta", "abt", "abt abt abt"),
            ("tab", "atb bta tab", "tab atb bta"),
            ("tab atb", "tab atb bta", "tab atb bta"),
        ] {
            let (before, after) = (layouts(before), layouts(after));
            let mut partition = Partition::clone(story.catalog.partitions().next().unwrap());
            partition
                .replicas
                .iter_mut()
                .zip(0..)
                .for_each(|(it, at)| it.layout = at % before.len());
            partition.deal_layouts(&before, &after);
            let names = Vec::from_iter(partition.replicas.iter().map(|it| &*after[it.layout].name));
            assert_eq!(names.join(" "), expected);
        }
    }

    #[test]
    fn moves_that_are_planned_or_under_way_end_in_the_new_layouts() {
        let set = |layouts| {
            Change::AlterTable(
                TableId(1),
                TableChanges { layouts: Some(layouts), ..Default::default() },
            )
        };
        for has_begun in [false, true] {
            let mut story = Story::with(4, 6);
            story.stop(4, true);
            let moves = Change::Repair(story.plan());
            if has_begun {
                story.change(moves.clone());
            }
            story.change(set(vec![("only".into(), vec!["time".into()])]));
            story.change(moves);
            assert!(
                story.catalog.partitions().flat_map(|it| it.placements()).all(|it| it.layout == 0)
            );
            story.change(set(Vec::new()));
            story.repair();
            assert!(story.is_whole());
        }
    }
}

//! How many sets of nodes share a partition, and how long a rebuild takes for it.
//!
//! The real rule places 90 windows, and the real planner rebuilds a node. Only the copying is a model.
//! This prints the table of `journal/copysets.md`:
//!
//! ```sh
//! TREFOIL_CELLS=3,6,9,18,1000 cargo test --release -p trefoil-catalog copysets -- --nocapture
//! ```

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{NodeId, PartitionId};

use crate::Change;
use crate::repair::story::Story;

thread_local! {
    /// The size of the cells, which tests may vary.
    pub static CELL_NODES: Cell<usize> = const { Cell::new(super::topology::CELL_NODES) };
}

/// What a node holds, and how many bytes it sends, and receives, in a second.
const NODE_BYTES: f64 = 4e12;
const COPY_RATE: f64 = (128 << 20) as f64;

fn in_three_zones(nodes: usize) -> String {
    ["a ", "b ", "c "].into_iter().cycle().take(nodes).collect()
}

fn with_history(zones: &str, shards: u32, windows: usize) -> Story {
    let mut story = Story::in_zones(zones);
    (0..windows).for_each(|_| story.open_window(shards));
    story
}

/// How many pairs of nodes hold a majority of some partition, and how many threes hold all of one.
fn copysets(story: &Story) -> (usize, usize) {
    let sorted =
        story.catalog.partitions().map(|it| Vec::from_iter(BTreeSet::from_iter(it.nodes())));
    let threes = BTreeSet::from_iter(sorted);
    let pairs = threes.iter().flat_map(|it| [(it[0], it[1]), (it[0], it[2]), (it[1], it[2])]);
    (BTreeSet::from_iter(pairs).len(), threes.len())
}

struct Rebuild {
    hours: f64,
    senders: usize,
    builders: usize,
}

/// Loses a node. Each copy comes from the less busy survivor, and gets its part of the rate at both ends.
fn rebuild(story: &mut Story, lost: NodeId) -> Rebuild {
    let held = |story: &Story| {
        story.catalog.partitions().filter(|it| it.nodes().any(|it| it == lost)).count()
    };
    let replica_bytes = NODE_BYTES / held(story) as f64;
    story.stop(lost.0, true);
    let mut copies = BTreeMap::<PartitionId, ([NodeId; 2], f64)>::new();
    let (mut seconds, mut involved) = (0.0, [BTreeSet::new(), BTreeSet::new()]);
    let at_once = |copies: &BTreeMap<_, ([NodeId; 2], f64)>, end: usize, node| {
        copies.values().filter(|(ends, _)| ends[end] == node).count()
    };
    while held(story) > 0 {
        story.change(Change::Repair(story.plan()));
        for partition in story.catalog.partitions() {
            if let Some(incoming) =
                partition.incoming.filter(|_| !copies.contains_key(&partition.id))
            {
                let survivors = partition.nodes().filter(|&node| node != lost);
                let sender = survivors.min_by_key(|&node| at_once(&copies, 0, node)).unwrap();
                let ends = [sender, incoming.placement.member.node];
                copies.insert(partition.id, (ends, replica_bytes));
                involved.iter_mut().zip(ends).for_each(|(nodes, node)| _ = nodes.insert(node));
            }
        }
        // A quarter of the time that one copy takes by itself.
        let step = replica_bytes / COPY_RATE / 4.0;
        while copies.values().all(|&(_, left)| left > 0.0) {
            let sharing =
                |ends: [NodeId; 2]| at_once(&copies, 0, ends[0]).max(at_once(&copies, 1, ends[1]));
            let rates =
                Vec::from_iter(copies.values().map(|&(ends, _)| COPY_RATE / sharing(ends) as f64));
            copies.values_mut().zip(rates).for_each(|((_, left), rate)| *left -= rate * step);
            seconds += step;
        }
        story.finish(|partition| copies[&partition.id].1 <= 0.0);
        copies.retain(|_, (_, left)| *left > 0.0);
    }
    Rebuild { hours: seconds / 3600.0, senders: involved[0].len(), builders: involved[1].len() }
}

#[test]
fn copysets_grow_with_the_nodes_and_not_with_the_partitions_and_a_rebuild_takes_hours() {
    let asked = std::env::var("TREFOIL_CELLS").ok();
    let sizes = asked.iter().flat_map(|it| it.split(',')).map(|size| size.parse().unwrap());
    let (chosen, windows) = (CELL_NODES.get(), if asked.is_some() { 90 } else { 15 });
    let sizes = BTreeSet::from_iter(sizes.chain([chosen]));
    println!(
        "nodes | shards | cell | pairs | threes | senders | builders | hours | pairs after | threes after"
    );
    for (nodes, shards) in [(16, 64), (30, 64), (200, 64), (200, 640), (1000, 1024)] {
        for &size in &sizes {
            CELL_NODES.set(size);
            let mut story = with_history(&in_three_zones(nodes), shards, windows);
            let (pairs, threes) = copysets(&story);
            let Rebuild { hours, senders, builders } =
                rebuild(&mut story, NodeId(nodes as u32 / 2));
            let after = copysets(&story);
            println!(
                "{nodes} | {shards} | {size} | {pairs} | {threes} | {senders} | {builders} | {hours:.1} | {} | {}",
                after.0, after.1
            );
            assert!(size != chosen || (pairs <= 9 * nodes && threes <= 12 * nodes && hours < 3.0));
        }
    }
}

#[test]
fn copysets_stay_few_in_clusters_of_any_shape_and_as_they_grow() {
    let racks = String::from_iter((0..60).map(|node| format!("{}/{} ", node % 3, node / 12)));
    let mut figures = Vec::new();
    for (zones, disks) in [
        (in_three_zones(60), &[1][..]),
        (in_three_zones(59), &[1]),
        (["a ", "b ", "c "].map(|zone| zone.repeat(20)).concat(), &[1]),
        (racks, &[1]),
        ("a b c d e ".repeat(12), &[1]),
        ("- ".repeat(60), &[1]),
        (in_three_zones(60), &[2, 1, 1, 2, 1]),
    ] {
        for shards in [8, 64] {
            let disks = Vec::from_iter(disks.iter().map(|size| size << 40));
            let mut story = Story::in_zones(&zones).with_disks(&disks);
            story.fill(640 / shards as usize, shards, |_| 1 << 30);
            story.seal();
            let (moves, (before, _)) = (story.repair(), copysets(&story));
            story.add(&Vec::from_iter(zones.split_whitespace().step_by(2)).join(" "));
            story = story.with_disks(&disks);
            let grown = story.repair();
            println!(
                "{}, {shards} shards: {moves} moves, {before} pairs; {grown} moves, {:?}",
                &zones[..12],
                copysets(&story)
            );
            figures.push((moves, before, copysets(&story).0));
        }
    }
    // 60 nodes make 1,770 pairs, and 90 make 4,005.
    assert!(
        figures
            .iter()
            .all(|&(moves, before, after)| moves < 20 && before < 1770 / 4 && after < 4005 / 3)
    );
}

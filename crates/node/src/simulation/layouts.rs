//! The usual storms and recoveries, while an operator keeps giving every table other layouts.
//!
//! The checker holds the answers to the usual promises. After the storm, every replica must come to be in its layout.

use std::process::Command;
use std::sync::Arc;

use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use trefoil_catalog::Change;
use trefoil_cluster::Cluster;
use trefoil_model::{NamedLayout, TableChanges};

use super::clients::Clients;
use super::machine::RunningNode;
use super::weather::{any, ms, up_to};
use super::world::{STORM, World};
use super::{endure_some, recoveries};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_LAYOUTS";

fn are_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

fn any_layouts() -> Vec<NamedLayout> {
    let layout = |number| {
        let mut order = ["time", "site", "key"].map(String::from);
        order.shuffle(&mut rand::rng());
        (format!("layout {number}"), order.into())
    };
    (0..any(&[1, 2, 3, 3])).map(layout).collect()
}

pub fn start(world: &'static World, clients: Clients) {
    let change = move |node: Arc<RunningNode>| async move {
        // A storm is too short for many flushes, and only files need sorting.
        node.cluster.local.running().iter().for_each(|replica| _ = replica.store.flush());
        for &table in node.cluster.catalog().tables.keys() {
            let changes = TableChanges { layouts: Some(any_layouts()), ..TableChanges::default() };
            node.cluster.change(Change::AlterTable(table, changes)).await.ok()?;
            world.checker.count("changes of layouts", 1);
        }
        Some(())
    };
    let keep_changing = async move {
        loop {
            sleep(up_to(ms(any(&[200, 3000])))).await;
            let _ = timeout(ms(2000), clients.on(world.any_machine().id, change)).await;
            let replicas =
                world.report(world.any_machine()).await.into_iter().flat_map(|it| it.replicas);
            world
                .checker
                .count("segments to sort", replicas.map(|it| it.stats.foreign_segments).sum());
        }
    };
    if are_wanted() {
        world.spawn(async { _ = timeout(STORM, keep_changing).await });
    }
}

pub async fn check(world: &World) {
    let are_sorted = async || {
        for machine in &world.machines {
            let node = machine.node()?;
            let (catalog, me) = (node.cluster.catalog(), node.cluster.leaders.peers.me);
            for replica in node.cluster.local.running() {
                let partition = catalog.partition(replica.partition.lock().key())?;
                let place = partition.placements().find(|it| it.member == me)?;
                let layouts = &catalog.tables[&partition.table].table.layouts;
                let is_held = |at| partition.replicas.iter().any(|it| it.layout == at);
                assert!((0..layouts.len()).all(is_held), "a layout is missing from {partition:?}");
                let has_its_own = replica.store.arrangement().layout == layouts[place.layout];
                (has_its_own && replica.store.stats().foreign_segments == 0).then_some(())?;
            }
        }
        Some(())
    };
    if are_wanted() {
        world.insist("every replica in its layout", are_sorted).await;
    }
}

fn endure_with(prepare: fn(&mut Command)) {
    endure_some(0..16, prepare, &["writes saved", "changes of layouts", "segments to sort"]);
}

#[test]
fn the_promises_hold_while_layouts_change() {
    endure_with(|command| _ = command.env(WANTED, "1"));
}

#[test]
fn layouts_can_change_across_recoveries() {
    endure_with(|command| _ = command.env(WANTED, "1").env(recoveries::WANTED, "1"));
}

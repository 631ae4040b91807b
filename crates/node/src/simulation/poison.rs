//! An entry that no replica can apply. No client is known to be able to log one, so it is made below SQL.

use std::env;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use parking_lot::Mutex;
use tokio::time::sleep;
use trefoil_catalog::Change;
use trefoil_cluster::{Cluster, find_problems};
use trefoil_model::{NodeId, PartitionId, ReplicaState, Rows, Stamp, TagColumn};

use super::clients::{self, Clients};
use super::endure_all;
use super::machine::RunningNode;
use super::weather::ms;
use super::world::World;

const WANTED: &str = "TREFOIL_SIMULATED_POISON";
const TABLE: &str = "poisoned";
/// The shard that gets the entry, and one that does not.
const POISONED: u32 = 0;
const SOUND: u32 = 1;

static PANICS: Mutex<Option<PartitionId>> = Mutex::new(None);

pub fn is_wanted() -> bool {
    env::var_os(WANTED).is_some()
}

/// Stands in for a bug in applying.
pub(crate) fn panic_if_poisoned(partition: PartitionId) {
    if *PANICS.lock() == Some(partition) {
        // This passes by the hook that ends the run.
        std::panic::resume_unwind(Box::new("a bug"));
    }
}

async fn write(node: Arc<RunningNode>, shard: u32, spoil: fn(&mut Rows)) -> Option<PartitionId> {
    let snapshot = node.cluster.snapshot(None).await.ok()?;
    let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp)?.clone();
    let mut rows = clients::rows(&entry.table, &[(0, shard)], 1).expect("they fit");
    spoil(&mut rows);
    node.cluster.write(&snapshot, entry.id, rows.into()).await.ok()?;
    let catalog = node.cluster.catalog();
    catalog.tables[&entry.id].partitions().find(|it| it.shard == shard).map(|it| it.id)
}

/// Succeeds if just these replicas have failed, and `status` says so, and what can be done.
async fn have_failed(world: &World, clients: Clients, partitions: &[PartitionId]) -> Option<()> {
    let mut failed = Vec::new();
    for machine in &world.machines {
        let replicas = world.report(machine).await?.replicas.into_iter();
        let own = replicas.filter(|it| matches!(it.state, ReplicaState::Failed(_)));
        failed.extend(own.map(|it| it.partition));
    }
    let find = |node: Arc<RunningNode>| async move { Some(find_problems(&node.cluster).await) };
    let problems = clients.on(NodeId(1), find).await?;
    let told = problems.iter().filter(|it| {
        it.kind == "replica_failed" && it.message.contains("drop its table and restore it")
    });
    (failed == partitions && told.count() == partitions.len()).then_some(())
}

/// Succeeds if all three replicas have it.
async fn has_second_write(world: &World, clients: Clients, partition: PartitionId) -> Option<()> {
    let mut holders = 0;
    for machine in &world.machines {
        let read = |node: Arc<RunningNode>| async move {
            let view = node.cluster.view(partition, None).await.ok()?;
            clients::scan(&view, Stamp(i64::MAX - 1))?.receipts.contains(&2).then_some(())
        };
        holders += clients.on(machine.id, read).await.iter().count();
    }
    (holders == 3).then_some(())
}

pub async fn tell(world: &'static World, clients: Clients) {
    let wanted = env::var(WANTED).expect("it is wanted");
    let write = |shard, spoil| clients.on(NodeId(1), move |node| write(node, shard, spoil));
    let create = |node: Arc<RunningNode>| async move {
        node.cluster.create_table(clients::table(TABLE)).await.ok()
    };
    clients.on(NodeId(1), create).await.expect("a table can be created in fair weather");
    let partition = write(POISONED, |_| {}).await.expect("it can be written in fair weather");
    if wanted == "panic" {
        *PANICS.lock() = Some(partition);
        write(POISONED, |_| {}).await;
    } else if wanted == "mended" {
        // The first write must not be the one that fails.
        sleep(ms(1000)).await;
        *PANICS.lock() = Some(partition);
        let second = |rows: &mut Rows| {
            *rows = clients::rows(&clients::table(TABLE), &[(0, POISONED)], 2).expect("they fit")
        };
        write(POISONED, second).await.expect("the log takes it");
    } else if wanted == "garbled" {
        let short_tag = |rows: &mut Rows| rows.keys.tags.push(TagColumn::default());
        write(POISONED, short_tag).await.expect("the log takes it");
    } else {
        let floats = |rows: &mut Rows| {
            rows.values[0] = Arc::new(Float64Array::from(vec![0.5; rows.len()])) as ArrayRef;
        };
        write(POISONED, floats).await.expect("the log takes it");
    }

    let all = [partition; 3];
    let restart_all = || {
        world.machines.iter().for_each(|machine| machine.crash(&world.checker));
        world.machines.iter().for_each(|machine| machine.start(false));
    };
    for _ in 0..2 {
        world.insist("the failure of its replicas", || have_failed(world, clients, &all)).await;
        world.insist("a write to another table", || clients.write_everywhere()).await;
        world.insist("a read of another table", || clients.read_everywhere()).await;
        world.insist("another shard", || async { write(SOUND, |_| {}).await.map(drop) }).await;
        sleep(ms(3000)).await;
        let outcome = write(POISONED, |_| {}).await;
        assert_eq!(outcome, None, "a write was acknowledged that no replica would ever apply");
        restart_all();
    }
    world.insist("a write after a restart", || clients.write_everywhere()).await;

    if wanted == "mended" {
        *PANICS.lock() = None;
        restart_all();
        world.insist("a write", || async { write(POISONED, |_| {}).await.map(drop) }).await;
        return world
            .insist("the entry's rows", || has_second_write(world, clients, partition))
            .await;
    }
    if wanted == "passed" {
        let is_back = || async {
            have_failed(world, clients, &[]).await?;
            write(POISONED, |_| {}).await.map(drop)
        };
        return world.insist("the partition to get past the entry", is_back).await;
    }
    let drop_it = |node: Arc<RunningNode>| async move {
        let snapshot = node.cluster.snapshot(None).await.ok()?;
        let id = snapshot.catalog.table_at(TABLE, snapshot.stamp)?.id;
        node.cluster.change(Change::DropTable(id)).await.ok().map(drop)
    };
    world.insist("the table to be dropped", || clients.on(NodeId(1), drop_it)).await;
    world.insist("a read after that", || clients.read_everywhere()).await;
}

#[test]
fn an_entry_that_no_replica_can_apply_fails_only_its_partition() {
    endure_all(0..3, |command| _ = command.env(WANTED, "misfit"));
    endure_all(3..6, |command| _ = command.env(WANTED, "panic"));
}

#[test]
fn rows_that_do_not_decode_fail_their_partition_like_any_other_such_entry() {
    endure_all(0..2, |command| _ = command.env(WANTED, "garbled"));
}

#[test]
fn a_restart_on_mended_code_applies_the_entry_that_had_failed() {
    endure_all(0..2, |command| _ = command.env(WANTED, "mended"));
}

#[test]
#[should_panic(expected = "waited for the partition to get past the entry")]
fn a_partition_gets_past_an_entry_that_no_replica_can_apply() {
    endure_all(0..1, |command| _ = command.env(WANTED, "passed"));
}

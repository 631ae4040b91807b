//! An entry that no replica can apply. No client is known to be able to log one, so it is made below SQL.

use std::env;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, Float64Array};
use tokio::time::sleep;
use trefoil_catalog::Change;
use trefoil_model::{NodeId, PartitionId, ReplicaState, Rows};
use trefoil_query::{Cluster, find_problems};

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

static PANICS: OnceLock<PartitionId> = OnceLock::new();

pub fn is_wanted() -> bool {
    env::var_os(WANTED).is_some()
}

/// Stands in for a bug in applying.
pub(crate) fn panic_if_poisoned(partition: PartitionId) {
    if PANICS.get() == Some(&partition) {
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

pub async fn tell(world: &'static World, clients: Clients) {
    let wanted = env::var(WANTED).expect("it is wanted");
    let write = |shard, spoil| clients.on(NodeId(1), move |node| write(node, shard, spoil));
    let create = |node: Arc<RunningNode>| async move {
        node.cluster.create_table(clients::table(TABLE)).await.ok()
    };
    clients.on(NodeId(1), create).await.expect("a table can be created in fair weather");
    let partition = write(POISONED, |_| {}).await.expect("it can be written in fair weather");
    if wanted == "panic" {
        PANICS.set(partition).expect("there is one story in a process");
        write(POISONED, |_| {}).await;
    } else {
        let floats = |rows: &mut Rows| {
            rows.values[0] = Arc::new(Float64Array::from(vec![0.5; rows.len()])) as ArrayRef;
        };
        write(POISONED, floats).await.expect("the log takes it");
    }

    let all = [partition; 3];
    for _ in 0..2 {
        world.insist("the failure of its replicas", || have_failed(world, clients, &all)).await;
        world.insist("a write to another table", || clients.write_everywhere()).await;
        world.insist("a read of another table", || clients.read_everywhere()).await;
        world.insist("another shard", || async { write(SOUND, |_| {}).await.map(drop) }).await;
        sleep(ms(3000)).await;
        let outcome = write(POISONED, |_| {}).await;
        assert_eq!(outcome, None, "a write was acknowledged that no replica would ever apply");
        world.machines.iter().for_each(|machine| machine.crash(&world.checker));
        world.machines.iter().for_each(|machine| machine.start(false));
    }
    world.insist("a write after a restart", || clients.write_everywhere()).await;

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
    let misfits = endure_all(0..3, |command| _ = command.env(WANTED, "misfit"));
    let panics = endure_all(3..6, |command| _ = command.env(WANTED, "panic"));
    let failures = Vec::from_iter(misfits.into_iter().chain(panics).filter_map(Result::err));
    assert_eq!(failures, [""; 0]);
}

#[test]
#[should_panic(expected = "waited for the partition to get past the entry")]
fn a_partition_gets_past_an_entry_that_no_replica_can_apply() {
    let outcomes = endure_all(0..1, |command| _ = command.env(WANTED, "passed"));
    outcomes.into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

//! Tables that are restored from backups, around forced recoveries.
//!
//! The store of backups needs real threads, so the files go straight from the replica that holds them to where
//! a download would have put them. All that follows is as in [a real restore](crate::backup).
//!
//! A recovery may call a restore off, or take a partition back to before its rows came. But no table may show
//! with some of them, or be unreadable, and one that was finished after the last recovery must have them all.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;
use trefoil_catalog::{Change, RestoreStep};
use trefoil_cluster::Cluster;
use trefoil_model::{Content, Table};

use super::clients::Clients;
use super::machine::RunningNode;
use super::recoveries::copy_dir;
use super::weather::{any, ms, up_to};
use super::world::world;
use crate::catalog::windows;
use crate::net::leaders::GroupMembers;
use crate::replica::backup::{HOLDS, Hold, Install, Installed, STAGED};

/// Each adds partitions that every later recovery has to deal with.
const MOST_TABLES: usize = 3;

/// What the first shard of each restored table is given.
static RESTORED: Mutex<BTreeMap<String, Content>> = Mutex::new(BTreeMap::new());

/// Backs up the first partition of the table `source`, and restores that under a new name.
pub async fn back_up_and_restore(node: Arc<RunningNode>, source: &str) -> Option<()> {
    let cluster = &node.cluster;
    let (snapshot, peers) = (cluster.snapshot(None).await.ok()?, &cluster.leaders.peers);
    let entry = snapshot.catalog.table_at(source, snapshot.stamp)?.as_of(snapshot.stamp);
    let is_restored = |name: &String| RESTORED.lock().contains_key(name);
    let earlier = snapshot.catalog.tables.values().filter(|it| is_restored(&it.table.name));
    (earlier.count() < MOST_TABLES).then_some(())?;
    let original = entry.partitions().next()?.clone();
    let (job, holder) = (rand::random(), any(&Vec::from_iter(original.nodes())));
    let threshold = cluster.thresholds(std::slice::from_ref(&original), snapshot.stamp).pop()?;
    let (stamp, table) = (snapshot.stamp, entry.table.clone());
    let hold = Hold { job, partition: original.id, stamp, table, threshold, unless: None };
    let held = peers.call(holder, &hold).await.ok()?.ok().filter(|it| it.bytes.is_some())?;
    let files = world().machine(holder).dir.join(format!("{HOLDS}/{job:016x}/{}", original.id));
    let backup = world().machine(holder).dir.with_file_name(format!("backup-{job}"));
    files.exists().then(|| copy_dir(&files, &backup))?;

    let table = Table { name: format!("restored {job}"), ..Table::clone(&entry.table) };
    RESTORED.lock().insert(table.name.clone(), held.content);
    let step = |step| cluster.change(Change::Restore(job, step));
    step(RestoreStep::Begin(vec![table.into()])).await.ok()?;
    let (catalog, time) = (cluster.catalog(), original.time.first);
    let entry = catalog.tables_of_restore(job).next()?;
    let (shards, map) = windows::plan(peers, &catalog, entry, time).await.ok()?;
    cluster
        .change(Change::OpenWindow {
            table: entry.id,
            time,
            shards,
            map,
            within: Some(original.time),
        })
        .await
        .ok()?;
    sleep(up_to(ms(400))).await;

    let partition = cluster.catalog().tables.get(&entry.id)?.partitions().next()?.clone();
    let mut staged = 0;
    for node in partition.nodes().skip(any(&[0, 0, 1])) {
        let home = world().machine(node).dir.join(format!("replicas/{}", partition.id));
        if home.exists() {
            copy_dir(&backup, &home.join(STAGED));
            staged += 1;
        }
    }
    fs::remove_dir_all(backup).unwrap();
    let is_most = |count: usize| (2 * count > partition.replicas.len()).then_some(());
    is_most(staged)?;
    let install = Install { partition: partition.id, content: held.content };
    let index = cluster.leaders.ask(&GroupMembers::from(&*partition), &install).await.ok()?;
    let mut whole = 0;
    for node in partition.nodes() {
        let reply = peers.call(node, &Installed { partition: partition.id, index }).await;
        whole += usize::from(matches!(reply, Ok(Ok(Some(content))) if content == held.content));
    }
    is_most(whole)?;
    // A long restore may span a recovery.
    sleep(up_to(ms(any(&[0, 0, 15_000])))).await;
    step(RestoreStep::Finish { tables: 1, users: Vec::new(), decoys: None, by: None })
        .await
        .ok()?;
    world().checker.count("tables restored", 1);
    Some(())
}

/// Succeeds once every replica of every restored table has been found in order.
pub async fn check(clients: Clients) -> Option<()> {
    let look = |node: Arc<RunningNode>| async move {
        let (snapshot, mut found) = (node.cluster.snapshot(None).await.ok()?, Vec::new());
        for entry in snapshot.catalog.tables_at(snapshot.stamp) {
            let Some(&content) = RESTORED.lock().get(&entry.table.name) else { continue };
            let partition = entry.partitions().next().expect("it was finished with one").clone();
            let threshold =
                node.cluster.thresholds(std::slice::from_ref(&partition), snapshot.stamp).pop()?;
            found.push((partition, threshold, content, entry.created < snapshot.catalog.recovered));
        }
        Some((snapshot.stamp, found))
    };
    let (stamp, found) = clients.on(world().any_machine().id, look).await?;
    for (partition, threshold, expected, is_from_before) in found {
        let mut answers = Vec::new();
        for node in partition.nodes() {
            let id = partition.id;
            let read = |replica: Arc<RunningNode>| async move {
                let view = replica.cluster.view(id, Some(threshold)).await.ok()?;
                view.audit().expect("a replica has the rows that it has counted");
                view.content_at(stamp).ok()
            };
            answers.push(clients.on(node, read).await?);
        }
        let is_lost = is_from_before && answers[0].rows == 0;
        let expected = if is_lost { answers[0] } else { expected };
        assert!(
            answers.iter().all(|&it| it == expected),
            "a restored table has {answers:?}, not {expected:?}"
        );
        world().checker.count_if(is_from_before && !is_lost, "restored tables that were recovered");
    }
    Some(())
}

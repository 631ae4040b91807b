//! Columns that are added, rows that are deleted and a table that is dropped, around forced recoveries.
//!
//! They have tables of their own. A recovery may lose any of these changes, but no mixture of disks may put
//! a value into another column, leave a replica that fails its audit, or empty the trash.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use tokio::time::{sleep, timeout};
use trefoil_catalog::Change;
use trefoil_cluster::Cluster;
use trefoil_model::{Column, ColumnType, Deletion, Filter, NodeId, Rows, TableChanges, TimeRange};

use super::clients::{self, Clients};
use super::machine::RunningNode;
use super::restores;
use super::weather::{any, ms, up_to};
use super::world::world;

const ALTERED: &str = "altered";
const DROPPED: &str = "dropped";
/// The columns that the table begins with. Each later one holds only the number in its name.
const FIRST_COLUMNS: usize = 4;

pub async fn prepare(clients: Clients) {
    let prepare = |node: Arc<RunningNode>| async move {
        node.cluster.create_table(clients::table(ALTERED)).await.ok()?;
        node.cluster.create_table(clients::table(DROPPED)).await.ok()?;
        let snapshot = node.cluster.snapshot(None).await.ok()?;
        let dropped = snapshot.catalog.table_at(DROPPED, snapshot.stamp)?.id;
        node.cluster.change(Change::DropTable(dropped)).await.ok()
    };
    clients.on(NodeId(1), prepare).await.expect("tables can be made in fair weather");
    // A copy of a disk that had yet to save the table would rightly have an empty trash.
    for machine in &world().machines {
        let has_it = |node: Arc<RunningNode>| {
            node.cluster
                .catalog
                .copy
                .settled()
                .borrow()
                .as_ref()
                .is_some_and(|it| !it.trash().is_empty())
        };
        while !machine.node().is_some_and(has_it) {
            sleep(ms(20)).await;
        }
    }
}

pub async fn keep_altering(clients: Clients) {
    loop {
        let call = world().spawn(async move {
            _ = clients
                .on(world().any_machine().id, |node| alter(node, rand::random_range(0..9)))
                .await;
        });
        let _ = timeout(ms(400), call).await;
        sleep(up_to(ms(200))).await;
    }
}

async fn alter(node: Arc<RunningNode>, choice: u32) -> Option<()> {
    let (cluster, checker) = (&node.cluster, &world().checker);
    let snapshot = cluster.snapshot(None).await.ok()?;
    let entry = snapshot.catalog.table_at(ALTERED, snapshot.stamp)?.as_of(snapshot.stamp);
    let time = rand::random_range(0..20);
    match choice {
        0 => {
            let ty = any(&[ColumnType::Int64, ColumnType::Int32]);
            let added_columns = vec![Column { name: rand::random::<u16>().to_string(), ty }];
            let changes = TableChanges { added_columns, ..TableChanges::default() };
            cluster.change(Change::AlterTable(entry.id, changes)).await.ok()?;
            checker.count("columns added", 1);
        }
        1 | 2 => {
            let time = TimeRange { first: time, last: time + 5 };
            let rows = Deletion { time, ..Deletion::default() };
            let counted = cluster.count_to_delete(&snapshot, entry.id, rows).await.ok()?;
            let total = counted.total();
            // A long statement may span a recovery.
            sleep(up_to(ms(any(&[0, 0, 15_000])))).await;
            cluster.delete(counted).await.ok()?;
            checker.count("rows deleted", total);
        }
        8 => restores::back_up_and_restore(node.clone(), ALTERED).await?,
        _ => {
            let column = |column: &Column| -> (String, ArrayRef) {
                let numbers = (0..4).map(|site| match &*column.name {
                    "time" => time,
                    "site" => site,
                    name => name.parse().unwrap_or(0),
                });
                let numbers = Int64Array::from_iter_values(numbers);
                (column.name.clone(), cast(&numbers, &column.ty.arrow()).expect("all are integers"))
            };
            let batch = RecordBatch::try_from_iter(entry.table.columns.iter().map(column));
            let rows = Rows::from_batches(&entry.table, &[batch.expect("they are of one length")]);
            cluster
                .write(&snapshot, entry.id, rows.expect("they fit the table").into())
                .await
                .ok()?;
        }
    }
    Some(())
}

/// Succeeds once a column has been added and written, and every replica has been found in order after that.
pub async fn check(clients: Clients) -> Option<()> {
    let look = |node: Arc<RunningNode>| async move {
        alter(node.clone(), 0).await?;
        alter(node.clone(), 3).await?;
        let snapshot = node.cluster.snapshot(None).await.ok()?;
        let is_dropped = |it: &trefoil_catalog::TrashItem| it.entry.table.name == DROPPED;
        assert!(snapshot.catalog.trash().iter().any(is_dropped), "the trash has been emptied");
        let entry = snapshot.catalog.table_at(ALTERED, snapshot.stamp)?.as_of(snapshot.stamp);
        let partitions = Vec::from_iter(entry.partitions().cloned());
        let thresholds = node.cluster.thresholds(&partitions, snapshot.stamp);
        Some((entry.table.clone(), snapshot.stamp, partitions, thresholds))
    };
    let (table, stamp, partitions, thresholds) = clients.on(world().any_machine().id, look).await?;
    for (partition, threshold) in partitions.iter().zip(thresholds) {
        for node in partition.nodes() {
            let (id, table) = (partition.id, table.clone());
            let read = |replica: Arc<RunningNode>| async move {
                let view = replica.cluster.view(id, Some(threshold)).await.ok()?;
                view.audit().expect("a replica has the rows that it has counted");
                let added = Vec::from_iter(FIRST_COLUMNS..table.columns.len());
                for batch in
                    view.scan(stamp, &Filter::default(), &added).ok()?.into_iter().flatten()
                {
                    let batch = batch.expect("no file is damaged");
                    for (values, column) in
                        batch.columns().iter().zip(&table.columns[FIRST_COLUMNS..])
                    {
                        let Ok(own) = column.name.parse::<i64>() else { continue };
                        let values = cast(values, &ColumnType::Int64.arrow()).expect("it is one");
                        let mut values = values.as_primitive::<Int64Type>().iter().flatten();
                        let other = values.find(|&value| value != own);
                        assert_eq!(other, None, "column {own} has the values of another");
                    }
                }
                Some(())
            };
            clients.on(node, read).await?;
        }
    }
    Some(())
}

//! `system.nodes`, `system.replicas` and `system.tables`: the catalog, joined to what each node says.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use trefoil_catalog::{Catalog, NodeEntry, Partition, Placement, REPLICAS, TableEntry, TrashItem};
use trefoil_cluster::{Cluster, NodeReport};
use trefoil_model::{LogIndex, NodeId, PartitionId, ReplicaReport, ReplicaState, Table, Task};
use trefoil_router::Toll;
use trefoil_scan::route::Dispatcher;

use super::computed::Columns;

pub(super) struct NodeRow {
    entry: Arc<NodeEntry>,
    report: Option<NodeReport>,
    is_drained: bool,
    max_replicas: u64,
    toll: Option<Toll>,
}

pub(super) async fn nodes(
    cluster: Arc<dyn Cluster>,
    dispatcher: Arc<Dispatcher>,
    catalog: Arc<Catalog>,
) -> Vec<NodeRow> {
    let (reports, tolls) = tokio::join!(cluster.reports(), dispatcher.tolls());
    let mut reports = HashMap::<_, _>::from_iter(reports);
    let row = |(node, entry): (_, &Arc<NodeEntry>)| NodeRow {
        entry: entry.clone(),
        report: reports.remove(node).and_then(Result::ok),
        max_replicas: catalog.capacity_of(entry.member.node),
        toll: tolls.get(node).copied(),
        is_drained: entry.draining && catalog.is_empty_handed(entry.member.node),
    };
    catalog.nodes.iter().filter(|(node, _)| !catalog.is_removed(**node)).map(row).collect()
}

pub(super) fn node_columns(columns: &mut Columns<'_, NodeRow>) {
    columns.integer("node", |row| Some(row.entry.member.node.0));
    columns.text("address", |row| Some(row.entry.addresses.peer.clone()));
    columns.text("state", |row| {
        let state = match (&row.report, row.entry.draining) {
            _ if row.is_drained => "drained",
            (None, _) => "down",
            (Some(report), _) if report.memberships.is_stopping => "stopping",
            (Some(_), true) => "draining",
            (Some(_), false) => "up",
        };
        Some(state.into())
    });
    columns.text("postgres_address", |row| Some(row.entry.addresses.postgres.clone()));
    columns.text("http_address", |row| Some(row.entry.addresses.http.clone()));
    columns.text("flight_address", |row| Some(row.entry.addresses.flight.clone()));
    columns.boolean("catalog_voter", |row| Some(row.report.as_ref()?.catalog_voter));
    columns.boolean("catalog_leader", |row| Some(row.report.as_ref()?.catalog_leader));
    columns.integer("replicas", |row| Some(row.report.as_ref()?.replicas.len()));
    columns.integer("leaders", |row| {
        Some(row.report.as_ref()?.replicas.iter().filter(|replica| replica.leader).count())
    });
    columns.float("uptime_seconds", |row| Some(row.report.as_ref()?.uptime_seconds));
    columns.float("cpu_seconds", |row| Some(row.report.as_ref()?.cpu_seconds));
    columns.integer("memory_bytes", |row| Some(row.report.as_ref()?.memory_bytes));
    columns.integer("peak_memory_bytes", |row| Some(row.report.as_ref()?.peak_memory_bytes));
    columns.text("zone", |row| row.entry.zone.clone());
    columns.integer("incarnation", |row| Some(row.entry.member.incarnation));
    columns.integer("max_replicas", |row| Some(row.max_replicas));
    columns.text("release", |row| Some(row.report.as_ref()?.release.clone()));
    columns.integer("format", |row| Some(row.report.as_ref()?.formats[0]));
    columns.integer("newest_format", |row| Some(row.report.as_ref()?.formats[1]));
    let certificate = |row: &NodeRow| row.report.as_ref()?.certificate.clone();
    columns.time("certificate_expires", |row| certificate(row)?.expires.checked_mul(1_000_000));
    columns.text("signed_by", |row| Some(certificate(row)?.signed_by));
    columns.text("trusts", |row| Some(certificate(row)?.trusts.join(", ")));
    columns.float("toll", |row| Some(f64::from(row.toll?.factor())));
}

pub(super) struct ReplicaRow {
    table: Arc<Table>,
    partition: Arc<Partition>,
    placement: Placement,
    report: Option<ReplicaReport>,
    /// Why its node did not answer.
    unreachable: Option<String>,
    /// Whether the disk that it was on is gone.
    is_lost: bool,
    /// Whether any replica that answers counts it among the voters.
    is_voter: bool,
    is_in_trash: bool,
}

/// The replicas of these `tables`, and of each partition in the `trash` that lacks a sound one.
pub(super) async fn replicas(
    cluster: Arc<dyn Cluster>,
    tables: Vec<Arc<TableEntry>>,
    trash: Vec<TrashItem>,
) -> Vec<ReplicaRow> {
    let (mut reports, mut down, mut held_up) = (HashMap::new(), HashMap::new(), HashSet::new());
    let mut voters = HashSet::new();
    for (node, report) in cluster.reports().await {
        match report {
            Ok(report) => {
                for (&id, member) in &report.memberships.groups {
                    voters.extend(member.voters.iter().map(|&voter| (voter, id)));
                    held_up.extend(member.lagging.iter().map(|peer| (peer.node, id)));
                    held_up.extend(member.is_full.then_some((node, id)));
                }
                reports.extend(report.replicas.into_iter().map(|r| ((node, r.partition), r)))
            }
            Err(error) => down.extend([(node, error.message)]),
        }
    }
    note_stragglers(&mut reports, &held_up);
    let catalog = cluster.catalog();
    let mut rows_of = |table: &Arc<Table>, partition: &Arc<Partition>, is_in_trash| {
        let incoming = partition.incoming.iter().map(|incoming| &incoming.placement);
        Vec::from_iter(partition.replicas.iter().chain(incoming).map(|&placement| {
            let (node, is_lost) = (placement.member.node, !catalog.is_current(placement.member));
            ReplicaRow {
                table: table.clone(),
                partition: partition.clone(),
                placement,
                report: if is_lost { None } else { reports.remove(&(node, partition.id)) },
                unreachable: down.get(&node).cloned(),
                is_lost,
                is_voter: voters.contains(&(placement.member, partition.id)),
                is_in_trash,
            }
        }))
    };
    let mut rows = Vec::new();
    for entry in &tables {
        rows.extend(entry.partitions().flat_map(|it| rows_of(&entry.table, it, false)));
    }
    // An earlier snapshot still has the tables that were dropped since.
    let listed: HashSet<_> = rows.iter().map(|row| row.partition.id).collect();
    let staying = catalog.nodes.values().filter(|node| !node.draining && node.disk != 0);
    let wanted = staying.count().min(REPLICAS);
    for item in &trash {
        for partition in item.partitions().filter(|it| !listed.contains(&it.id)) {
            let own = rows_of(&item.entry.table, partition, true);
            if own.iter().filter(|row| row.is_sound()).count() < wanted {
                rows.extend(own);
            }
        }
    }
    rows
}

impl ReplicaRow {
    fn is_sound(&self) -> bool {
        let state = self.report.as_ref().map(|report| &report.state);
        self.is_voter && matches!(state, Some(ReplicaState::Ready | ReplicaState::Sorting))
    }
}

/// A replica whose log takes no entries, or has yet to be sent those that it missed, knows of none that it
/// lacks. Only its peers' reports show that it could not answer.
fn note_stragglers(
    reports: &mut HashMap<(NodeId, PartitionId), ReplicaReport>,
    held_up: &HashSet<(NodeId, PartitionId)>,
) {
    let mut committed = HashMap::<_, LogIndex>::new();
    for report in reports.values() {
        let furthest = committed.entry(report.partition).or_default();
        *furthest = report.committed.max(*furthest);
    }
    for key in held_up {
        if let Some(report) = reports.get_mut(key)
            && report.state == ReplicaState::Ready
            && report.committed < committed[&report.partition]
        {
            report.state = ReplicaState::CatchingUp;
        }
    }
}

pub(super) fn replica_columns(columns: &mut Columns<'_, ReplicaRow>) {
    let stats = |row: &ReplicaRow| row.report.as_ref().map(|report| report.stats);
    columns.text("table_name", |row| {
        Some(row.table.name.clone() + if row.is_in_trash { " (trash)" } else { "" })
    });
    columns.integer("partition", |row| Some(row.partition.id.0));
    columns.integer("node", |row| Some(row.placement.member.node.0));
    columns.text("layout", |row| Some(row.table.layouts[row.placement.layout].name.clone()));
    columns.text("state", |row| {
        let is_incoming = row.partition.incoming.is_some_and(|new| new.placement == row.placement);
        let state = match &row.report {
            _ if row.is_lost => "lost",
            None if row.unreachable.is_some() => "unreachable",
            _ if is_incoming => "rebuilding",
            None => "starting",
            Some(report) => report.state.name(),
        };
        Some(state.into())
    });
    columns.integer("applied_index", |row| Some(stats(row)?.applied.0));
    columns.integer("rows", |row| Some(stats(row)?.rows));
    columns.integer("bytes", |row| Some(stats(row)?.bytes));
    columns.integer("shard", |row| Some(row.partition.shard));
    columns.time("window_start", |row| Some(row.partition.time.first));
    columns.boolean("leader", |row| Some(row.report.as_ref()?.leader));
    columns.boolean("sealed", |row| Some(row.partition.seal().is_some()));
    columns.integer("first_index", |row| Some(row.report.as_ref()?.first_index.0));
    columns.integer("committed_index", |row| Some(row.report.as_ref()?.committed.0));
    columns.integer("flushed_index", |row| Some(stats(row)?.flushed.0));
    columns.integer("buffered_rows", |row| Some(stats(row)?.buffered_rows));
    columns.integer("segments", |row| Some(stats(row)?.segments));
    columns.integer("merge_backlog", |row| Some(stats(row)?.merge_backlog));
    columns.integer("series", |row| Some(stats(row)?.series));
    columns.text("digest", |row| Some(format!("{:032x}", stats(row)?.digest)));
    columns.text("detail", |row| match &row.report {
        Some(ReplicaReport {
            state: ReplicaState::Failed(why) | ReplicaState::InDoubt(why) | ReplicaState::Repairing(why),
            ..
        }) => Some(why.clone()),
        _ => row.unreachable.clone(),
    });
    let progress = |row: &ReplicaRow| row.report.as_ref()?.progress;
    columns.text("task", |row| match progress(row)?.task {
        Task::Copying(node) => Some(format!("copying from node {node}")),
        Task::Checking => Some("checking".into()),
        Task::Sorting => Some("sorting".into()),
    });
    columns.integer("task_bytes", |row| Some(progress(row)?.total_bytes));
    columns.integer("task_bytes_done", |row| Some(progress(row)?.done_bytes));
    columns.float("task_seconds_left", |row| Some(progress(row)?.time_left?.as_secs_f64()));
    columns.boolean("voter", |row| Some(row.is_voter));
    columns.time("window_end", |row| Some(row.partition.time.last + 1));
    columns.integer("unsorted_bytes", |row| Some(stats(row)?.foreign_bytes));
}

pub(super) struct TableRow {
    entry: Arc<TableEntry>,
    created: i64,
}

pub(super) fn tables(tables: &[Arc<TableEntry>], catalog: &Catalog) -> Vec<TableRow> {
    let row = |entry: &Arc<TableEntry>| TableRow {
        entry: entry.clone(),
        created: catalog.time.at(entry.created),
    };
    tables.iter().map(row).collect()
}

pub(super) fn table_columns(columns: &mut Columns<'_, TableRow>) {
    fn names(table: &Table, columns: &[usize]) -> String {
        let names: Vec<_> =
            columns.iter().filter_map(|&at| Some(table.declared_at(at)?.name)).collect();
        names.join(", ")
    }
    columns.text("table_name", |TableRow { entry, .. }| Some(entry.table.name.clone()));
    columns.text("columns", |TableRow { entry, .. }| {
        let table = &entry.table;
        let column = |(at, column): (usize, trefoil_model::Declared)| match table.converted(at) {
            Some(ty) => format!("{} {ty}", column.name),
            None => format!("{} {}", column.name, table.columns[at].ty.sql_name()),
        };
        Some(Vec::from_iter(table.declared().into_iter().map(column)).join(", "))
    });
    columns.text("time_column", |TableRow { entry, .. }| {
        Some(names(&entry.table, &[entry.table.time])).filter(|name| !name.is_empty())
    });
    columns.text("tags", |TableRow { entry, .. }| Some(names(&entry.table, &entry.table.tags)));
    columns.text("layouts", |TableRow { entry, .. }| {
        let layouts = entry.table.layouts.iter();
        let layouts = layouts.map(|l| format!("{} ({})", l.name, names(&entry.table, &l.order)));
        Some(layouts.collect::<Vec<_>>().join(", "))
    });
    columns.text("shard_by", |TableRow { entry, .. }| {
        Some(names(&entry.table, &entry.table.shard_by))
    });
    columns.integer("shards", |TableRow { entry, .. }| Some(entry.table.shards));
    columns.integer("time_window_seconds", |TableRow { entry, .. }| {
        Some(entry.table.time_window.as_secs())
    });
    columns.integer("retention_seconds", |TableRow { entry, .. }| {
        Some(entry.table.retention?.as_secs())
    });
    columns.integer("partitions", |TableRow { entry, .. }| Some(entry.partitions().count()));
    columns.time("created", |row| Some(row.created));
    columns.integer("claimed_partitions", |row| Some(row.entry.claim()));
    columns.text("split_by", |TableRow { entry, .. }| {
        Some(names(&entry.table, &entry.table.split_by)).filter(|names| !names.is_empty())
    });
    columns.text("grains", |TableRow { entry, .. }| {
        let grains = entry.table.layouts.iter().filter_map(|layout| {
            let name = trefoil_scalar::quote_name(&layout.name);
            Some(format!("{name} = {} seconds", layout.grain?.as_secs_f64()))
        });
        grains.reduce(|some, next| format!("{some}, {next}"))
    });
    columns.integer("trash_retention_seconds", |TableRow { entry, .. }| {
        Some(entry.table.trash_retention?.as_secs())
    });
    columns.integer("max_ahead_seconds", |TableRow { entry, .. }| {
        Some(entry.table.max_ahead?.as_secs())
    });
    columns.boolean("adapts_windows", |row| Some(row.entry.table.adapts_windows));
    columns.text("on_duplicate", |row| {
        let declaration = &row.entry.table.declaration;
        let has_rule = declaration.kind == trefoil_model::TableKind::Readings
            && declaration.materialized.is_none();
        has_rule.then(|| declaration.on_duplicate.name().to_owned())
    });
    columns.boolean("has_key", |row| Some(!row.entry.table.key().is_empty()));
}

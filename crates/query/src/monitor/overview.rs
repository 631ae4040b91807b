//! The whole cluster at a glance, for the console: each node with its replicas, and the last minutes' activity.
//!
//! The replicas come from the catalog, so those of a node that is down are there too. Each node adds only its
//! [status](super::status) and the steps of its [activity](super::activity) that are new, a few hundred bytes in all.
//! One round of asking serves every viewer, and a larger cluster is asked less often.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use serde::Serialize;
use trefoil_catalog::{Catalog, NodeEntry, Partition, Placement};
use trefoil_cluster::{Cluster, MonitorRequest, NodeStatus};
use trefoil_model::{NodeId, Result, Stamp, Table, Task};

use super::activity::{STEP_SECONDS, STEPS_KEPT, Step};
use super::{Monitor, ask_all, off_thread};

/// So many nodes are asked each second, at most.
const NODES_A_SECOND: usize = 100;
/// In a cluster of more nodes, single replicas are listed only for the node that the viewer has chosen.
const DETAILED_NODES: usize = 12;
/// The replicas that are listed for each layout of a node: those that are not settled, and then the newest.
const LISTED_REPLICAS: usize = 36;
/// Each table has its own layouts, so the replicas of all but the chosen table count as one more.
const OTHER_TABLES: usize = 3;

/// All that the console's first page shows.
#[derive(Serialize)]
pub struct Overview {
    /// The node that was asked.
    node: NodeId,
    refresh_seconds: u64,
    tables: Vec<TableView>,
    /// The table whose layouts the nodes' replicas are grouped by.
    table: Option<String>,
    nodes: Vec<NodeView>,
    history: Vec<Point>,
}

#[derive(Serialize)]
struct TableView {
    name: String,
    time_column: String,
    /// A column that an example can take the average of.
    value_column: Option<String>,
    /// Each one's name, and the columns that it sorts by.
    layouts: Vec<(String, Vec<String>)>,
}

#[derive(Serialize)]
struct NodeView {
    id: NodeId,
    address: String,
    zone: Option<String>,
    draining: bool,
    /// Unless it did not answer.
    status: Option<NodeStatus>,
    /// How many replicas it has of each of the chosen table's layouts, and of other tables.
    layouts: [u64; OTHER_TABLES + 1],
    /// How many of those were on a disk that it no longer has.
    lost: u64,
    replicas: Vec<ReplicaView>,
}

#[derive(Serialize)]
struct ReplicaView {
    table: String,
    partition: u64,
    shard: u32,
    /// The start of its window, in microseconds since 1970.
    window: i64,
    /// Where it is counted in [`NodeView::layouts`].
    layout: usize,
    layout_name: String,
    state: String,
    sealed: bool,
    lag_seconds: f64,
    /// What it is doing to be rebuilt, and the fraction of that which is done.
    task: Option<(String, f64)>,
}

/// One step of the whole cluster. Counts are for a second, and waits in seconds.
#[derive(Serialize)]
struct Point {
    time: i64,
    rows: f64,
    queries: f64,
    refused: f64,
    hedges: f64,
    panel_p50: Option<f64>,
    panel_p99: Option<f64>,
    analyst_p95: Option<f64>,
    write_p99: Option<f64>,
    /// By table, and then by layout.
    scans: BTreeMap<String, BTreeMap<String, f64>>,
}

#[derive(Default)]
pub(super) struct Gatherer(tokio::sync::Mutex<Gathered>);

#[derive(Clone, Default)]
struct Gathered {
    asked: Option<Instant>,
    statuses: Arc<HashMap<NodeId, NodeStatus>>,
    /// The sum of all nodes' steps, by the number of the step since 1970.
    steps: BTreeMap<i64, Step>,
}

impl Monitor {
    /// The cluster as it was a moment ago. It needs no majority. The replicas of `chosen` are always listed.
    ///
    /// Replicas are grouped by the layouts of `table`, or of the first table if there is no such one.
    pub async fn overview(
        self: Arc<Self>,
        chosen: Option<NodeId>,
        table: Option<String>,
    ) -> Result<Overview> {
        let catalog = self.cluster.catalog();
        let refresh_seconds =
            (catalog.nodes.len() / NODES_A_SECOND).max(STEP_SECONDS as usize) as u64;
        let gathered = {
            let mut gathered = self.overview.0.lock().await;
            // A little less, so that one viewer gets news each time.
            let fresh_for = Duration::from_secs(refresh_seconds) * 3 / 4;
            if gathered.asked.is_none_or(|asked| asked.elapsed() > fresh_for) {
                gathered.gather(&*self.cluster).await;
            }
            gathered.clone()
        };
        off_thread(move || {
            let stored = catalog.tables_at(Stamp(i64::MAX)).filter(|it| it.table.view().is_none());
            let tables = Vec::from_iter(stored.map(|it| TableView::of(&it.table)));
            let named = tables.iter().find(|it| Some(&it.name) == table.as_ref());
            let table = named.or(tables.first()).map(|it| it.name.clone());
            Overview {
                node: self.cluster.node(),
                refresh_seconds,
                nodes: nodes(&catalog, &gathered.statuses, chosen, table.as_deref()),
                tables,
                table,
                history: gathered
                    .steps
                    .iter()
                    .map(|(&number, step)| Point::of(number, step))
                    .collect(),
            }
        })
        .await
    }
}

impl Gathered {
    /// Steps that are known already are not asked for again, so they keep what a node did before it went down.
    async fn gather(&mut self, cluster: &dyn Cluster) {
        // Just at the end of a step, some nodes would have counted it and others not.
        let into_step = Utc::now().timestamp_millis().rem_euclid(STEP_SECONDS * 1000) as u64;
        tokio::time::sleep(Duration::from_millis(100u64.saturating_sub(into_step))).await;
        let (asked, latest) = (Instant::now(), Utc::now().timestamp() / STEP_SECONDS);
        let kept = latest - STEPS_KEPT as i64 + 1..=latest;
        self.steps.retain(|number, _| kept.contains(number));
        let missing =
            self.steps.last_key_value().map_or(STEPS_KEPT, |(known, _)| (latest - known) as usize);

        let request = MonitorRequest::Status(missing);
        let mut statuses = HashMap::new();
        for (node, (status, steps)) in ask_all::<(_, Vec<Step>)>(cluster, request).await {
            statuses.insert(node, status);
            for (number, step) in kept.clone().rev().zip(steps) {
                self.steps.entry(number).or_default().combine(&step, u64::saturating_add);
            }
        }
        (self.asked, self.statuses) = (Some(asked), statuses.into());
    }
}

impl TableView {
    fn of(table: &Table) -> Self {
        let name = |&column: &usize| table.columns[column].name.clone();
        let layouts =
            table.layouts.iter().map(|it| (it.name.clone(), it.order.iter().map(name).collect()));
        Self {
            name: table.name.clone(),
            time_column: name(&table.time),
            value_column: table
                .columns
                .iter()
                .find(|it| it.ty.sql_name() == "double precision")
                .map(|it| it.name.clone()),
            layouts: layouts.collect(),
        }
    }
}

impl Point {
    fn of(number: i64, step: &Step) -> Self {
        let (rate, [panels, analysts, writes]) =
            (|count| count as f64 / STEP_SECONDS as f64, step.waits);
        let mut scans = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((table, layout), &count) in &step.scans {
            scans.entry(table.clone()).or_default().insert(layout.clone(), rate(count));
        }
        Self {
            time: number * STEP_SECONDS,
            rows: rate(step.rows),
            queries: rate(panels.count() + analysts.count()),
            refused: rate(step.refused),
            hedges: rate(step.hedges),
            panel_p50: panels.quantile(0.5),
            panel_p99: panels.quantile(0.99),
            analyst_p95: analysts.quantile(0.95),
            write_p99: writes.quantile(0.99),
            scans,
        }
    }
}

fn nodes(
    catalog: &Catalog,
    statuses: &HashMap<NodeId, NodeStatus>,
    chosen: Option<NodeId>,
    table: Option<&str>,
) -> Vec<NodeView> {
    let view = |(&id, entry): (&NodeId, &Arc<NodeEntry>)| {
        let view = NodeView {
            id,
            address: entry.addresses.http.clone(),
            zone: entry.zone.clone(),
            draining: entry.draining,
            status: statuses.get(&id).map(|it| NodeStatus { unsettled: Vec::new(), ..it.clone() }),
            layouts: Default::default(),
            lost: 0,
            replicas: Vec::new(),
        };
        (id, view)
    };
    let mut views = BTreeMap::from_iter(catalog.nodes.iter().map(view));
    let is_detailed = |node| catalog.nodes.len() <= DETAILED_NODES || chosen == Some(node);

    let tables = catalog.tables_at(Stamp(i64::MAX)).filter(|it| it.table.view().is_none());
    let mut windows =
        Vec::from_iter(tables.flat_map(|it| it.windows.values().map(move |window| (it, window))));
    windows.sort_by_key(|(_, window)| std::cmp::Reverse(window.time.last));
    for (entry, partition) in
        windows.iter().flat_map(|(it, window)| window.partitions.iter().map(move |p| (it, p)))
    {
        let incoming = partition.incoming.iter().map(|incoming| &incoming.placement);
        for placement in partition.replicas.iter().chain(incoming) {
            let node = placement.member.node;
            let Some(view) = views.get_mut(&node) else { continue };
            let layout =
                if table == Some(&*entry.table.name) { placement.layout % 3 } else { OTHER_TABLES };
            let (count, status) = (&mut view.layouts[layout], statuses.get(&node));
            let is_lost = !catalog.is_current(placement.member);
            *count += 1;
            view.lost += u64::from(is_lost);
            let is_unsettled = || {
                status.is_some_and(|it| it.unsettled.iter().any(|it| it.partition == partition.id))
            };
            if is_detailed(node) && (*count as usize <= LISTED_REPLICAS || is_unsettled()) {
                view.replicas.push(ReplicaView::of(
                    &entry.table,
                    partition,
                    placement,
                    layout,
                    status,
                    is_lost,
                ));
            }
        }
    }
    views.into_values().collect()
}

impl ReplicaView {
    fn of(
        table: &Table,
        partition: &Partition,
        placement: &Placement,
        layout: usize,
        node: Option<&NodeStatus>,
        is_lost: bool,
    ) -> Self {
        let own = node
            .filter(|_| !is_lost)
            .and_then(|it| it.unsettled.iter().find(|it| it.partition == partition.id));
        let state = match (node, own) {
            _ if is_lost => "lost",
            (None, _) => "unreachable",
            _ if partition.incoming.is_some_and(|it| it.placement == *placement) => "rebuilding",
            (_, Some(own)) => &own.state,
            (_, None) => "ready",
        };
        let task = own.and_then(|it| it.progress).map(|progress| {
            let task = match progress.task {
                Task::Copying(source) => format!("copying from node {source}"),
                Task::Checking => "checking".into(),
                Task::Sorting => "sorting".into(),
            };
            (task, progress.done_bytes as f64 / progress.total_bytes.max(1) as f64)
        });
        Self {
            table: table.name.clone(),
            partition: partition.id.0,
            shard: partition.shard,
            window: partition.time.first,
            layout,
            layout_name: table
                .layouts
                .get(placement.layout)
                .map(|it| it.name.clone())
                .unwrap_or_default(),
            state: state.into(),
            sealed: partition.seal().is_some(),
            lag_seconds: own.map_or(0.0, |it| it.lag.as_secs_f64()),
            task,
        }
    }
}

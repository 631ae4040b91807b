//! Whether a cluster is whole: asked of the `system` tables and of `trefoil_verify()`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use tokio_postgres::SimpleQueryRow;

use crate::history::Event;
use crate::workload::{Connection, Workload, persist};

const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Waits until every node serves and is up, and every partition has three ready replicas whose
/// digests agree. Records it, and returns false, if that takes longer than `patience`.
///
/// Unless files were `damaged`, digests that differ are a violation even if they are then repaired.
pub async fn until_whole(workload: &Workload, patience: Duration, damaged: bool) -> Result<bool> {
    let (recorder, _settling) = (&workload.recorder, workload.settling.read().await);
    let mut last = String::new();
    let look = async || {
        match look(workload).await {
            Ok(()) => return Ok(true),
            Err(Flaw::Wrong(detail)) if !damaged => {
                recorder.record(&Event::Diverged { at: recorder.now(), detail: detail.clone() })?;
                last = detail;
            }
            Err(Flaw::Wrong(detail) | Flaw::Missing(detail)) => last = detail,
        }
        Ok(false)
    };
    let whole = persist(patience, look).await?;
    if !whole {
        let detail = format!("not whole after {patience:?}: {last}");
        recorder.record(&Event::Stuck { at: recorder.now(), detail })?;
    }
    Ok(whole)
}

/// Waits until a node answers `sql` with no row. Records it, and returns false, if that takes longer
/// than `patience`.
pub async fn until_no_row(
    workload: &Workload,
    patience: Duration,
    node: usize,
    sql: &str,
) -> Result<bool> {
    let mut last = String::new();
    let look = async || {
        last = match ask(workload, node, sql).await {
            Ok(rows) if rows.is_empty() => return Ok(true),
            Ok(rows) => format!("node {node}, {sql}: {}", show(&rows[0])),
            Err(Flaw::Missing(detail) | Flaw::Wrong(detail)) => detail,
        };
        Ok(false)
    };
    let is_empty = persist(patience, look).await?;
    if !is_empty {
        let (recorder, detail) = (&workload.recorder, format!("after {patience:?}: {last}"));
        recorder.record(&Event::Stuck { at: recorder.now(), detail })?;
    }
    Ok(is_empty)
}

/// Waits, however long it takes, until the catalog serves and every replica is ready.
pub async fn until_all_ready(workload: &Workload) {
    let _settling = workload.settling.read().await;
    let is_over = async || {
        let sql = "SELECT node FROM system.replicas WHERE state <> 'ready'";
        ask(workload, 1, "SELECT trefoil_snapshot()").await.is_ok()
            && ask(workload, 1, sql).await.is_ok_and(|rows| rows.is_empty())
    };
    while !is_over().await {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The catalog's leader, and those of the busier half of the partitions, if every replica is ready.
pub async fn leaders(workload: &Workload) -> Option<(usize, Vec<usize>)> {
    let nodes = async |sql| {
        let rows = ask(workload, 1, sql).await.ok()?;
        rows.iter().map(|row| row.get(0)?.parse().ok()).collect::<Option<Vec<usize>>>()
    };
    let unready = nodes("SELECT node FROM system.replicas WHERE state <> 'ready'").await?;
    let catalog = nodes("SELECT node FROM system.nodes WHERE catalog_leader").await?;
    let sql = "SELECT node FROM system.replicas WHERE leader AND rows > 0 \
               ORDER BY applied_index DESC";
    let mut busy = nodes(sql).await?;
    busy.truncate(busy.len() / 2);
    (unready.is_empty() && catalog.len() == 1).then(|| (catalog[0], busy))
}

enum Flaw {
    Missing(String),
    Wrong(String),
}

async fn look(workload: &Workload) -> Result<(), Flaw> {
    let count = workload.nodes().len();
    let require = |holds: bool, what: String| if holds { Ok(()) } else { Err(Flaw::Missing(what)) };
    for node in workload.nodes() {
        ask(workload, node, "SELECT trefoil_snapshot()").await?;
        let sql = "SELECT node FROM system.nodes WHERE state = 'up'";
        let up = ask(workload, node, sql).await?.len();
        require(up >= count, format!("node {node} sees {up} nodes up"))?;
    }
    let sql = "SELECT node FROM system.nodes WHERE state = 'up' AND catalog_voter";
    let voters = ask(workload, 1, sql).await?.len();
    require(voters >= if count < 5 { 3 } else { 5 }, format!("{voters} catalog voters are up"))?;

    let sql = "SELECT \"partition\", node, layout, state, voter FROM system.replicas";
    for row in ask(workload, 1, sql).await? {
        require(row.get(3) == Some("ready"), format!("replica {} is not ready", show(&row)))?;
        require(row.get(4) == Some("t"), format!("replica {} has no vote", show(&row)))?;
    }

    let sql = "SELECT \"partition\", node, layout, outcome, log_index, digest, detail \
               FROM trefoil_verify()";
    let rows = ask(workload, 1, sql).await?;
    let mut layouts = BTreeMap::<_, BTreeSet<_>>::new();
    let mut digests = BTreeMap::new();
    for row in &rows {
        layouts.entry(row.get(0)).or_default().insert(row.get(2));
        let Some(digest) = row.get(5) else { continue };
        let first: &SimpleQueryRow = digests.entry((row.get(0), row.get(4))).or_insert(row);
        if first.get(5) != Some(digest) {
            return Err(Flaw::Wrong(format!("{} and {}", show(first), show(row))));
        }
    }
    let outcome_is =
        |names: &[&str], row: &SimpleQueryRow| names.contains(&row.get(3).unwrap_or(""));
    if let Some(row) = rows.iter().find(|row| outcome_is(&["mismatch", "corrupt"], row)) {
        return Err(Flaw::Wrong(show(row)));
    }
    for row in &rows {
        require(outcome_is(&["ok"], row), format!("verify says {}", show(row)))?;
    }
    for (partition, layouts) in layouts {
        require(layouts.len() == 3, format!("partition {partition:?} has only {layouts:?}"))?;
    }
    Ok(())
}

async fn ask(workload: &Workload, node: usize, sql: &str) -> Result<Vec<SimpleQueryRow>, Flaw> {
    let reply =
        async { Connection::open(&workload.url(node), CALL_TIMEOUT).await?.query(sql).await };
    reply.await.map_err(|failure| Flaw::Missing(format!("node {node}, {sql}: {}", failure.message)))
}

fn show(row: &SimpleQueryRow) -> String {
    format!("({})", (0..row.len()).filter_map(|i| row.get(i)).collect::<Vec<_>>().join(", "))
}

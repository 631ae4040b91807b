//! The table that the fleet writes to, and what the `system` tables say that it costs.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio_postgres::error::SqlState;

use super::Pool;
use crate::data::TIME_WINDOW;

const RETENTION_DAYS: u64 = 90;

/// Returns false if the table was there already.
pub async fn create_readings(pool: &Pool, shards: usize, history: Duration) -> Result<bool> {
    // The checker expects every row that was sent, so none may expire during a run.
    let retention = RETENTION_DAYS.max(history.as_secs() / 86_400 + 2);
    let hours = TIME_WINDOW / 3_600;
    let sql = format!(
        "CREATE TABLE readings (
           time timestamptz, region text, site text, model text, turbine text, sensor text,
           value double precision,
           PRIMARY KEY (time, region, site, model, turbine, sensor)
         ) WITH (
           layouts = 'by_time (time, site), by_region (region, model, time), \
                      by_sensor (sensor, model, time)',
           shard_by = 'site', shards = {shards}, time_window = '{hours} hours',
           retention = '{retention} days'
         )"
    );
    let exists = |error: &anyhow::Error| {
        error.downcast_ref().and_then(tokio_postgres::Error::code)
            == Some(&SqlState::DUPLICATE_TABLE)
    };
    match pool.ask(&sql).await {
        Err(error) if exists(&error) => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

/// What a node has used since it started. A node that is down does not say.
#[derive(Clone, Debug, Serialize)]
pub struct NodeUsage {
    pub node: String,
    pub state: String,
    pub cpu_seconds: Option<f64>,
    pub memory_bytes: Option<u64>,
    pub peak_memory_bytes: Option<u64>,
}

pub async fn node_usage(pool: &Pool) -> Result<Vec<NodeUsage>> {
    let sql = "SELECT node, state, cpu_seconds, memory_bytes, peak_memory_bytes \
               FROM system.nodes ORDER BY node";
    let usage = |row: Vec<Option<&str>>| {
        let [node, state, cpu, memory, peak] = row[..] else { return None };
        Some(NodeUsage {
            node: node?.to_owned(),
            state: state?.to_owned(),
            cpu_seconds: number(cpu),
            memory_bytes: number(memory),
            peak_memory_bytes: number(peak),
        })
    };
    Ok(pool.ask(sql).await?.rows().filter_map(usage).collect())
}

/// All the replicas of one layout.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LayoutSize {
    /// Rows in files. Those still in a buffer have no bytes yet, and would flatter the ratio.
    pub rows: u64,
    pub bytes: u64,
    pub bytes_per_row: f64,
}

pub async fn layout_sizes(pool: &Pool) -> Result<BTreeMap<String, LayoutSize>> {
    let sql = "SELECT layout, rows - buffered_rows, bytes FROM system.replicas \
               WHERE table_name = 'readings'";
    let mut sizes = BTreeMap::<String, LayoutSize>::new();
    for row in pool.ask(sql).await?.rows() {
        let [Some(layout), rows, bytes] = row[..] else { continue };
        let size = sizes.entry(layout.to_owned()).or_default();
        size.rows += number(rows).unwrap_or(0);
        size.bytes += number(bytes).unwrap_or(0);
        size.bytes_per_row = size.bytes as f64 / size.rows.max(1) as f64;
    }
    Ok(sizes)
}

fn number<T: std::str::FromStr>(text: Option<&str>) -> Option<T> {
    text?.parse().ok()
}

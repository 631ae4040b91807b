//! The table that the fleet writes to, and what the `system` tables say that it costs.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio_postgres::error::SqlState;

use super::{Failure, Pool, Record};
use crate::data::TIME_WINDOW;
use crate::traffic::Layout;

const RETENTION_DAYS: u64 = 90;

/// Returns false if the table was there already.
pub async fn create_readings(
    pool: &Pool,
    shards: usize,
    layouts: &[Layout],
    history: Duration,
) -> Result<bool> {
    // The checker expects every row that was sent, so none may expire during a run.
    let retention = RETENTION_DAYS.max(history.as_secs() / 86_400 + 2);
    let hours = TIME_WINDOW / 3_600;
    let layout = |layout: &Layout| match layout {
        Layout::ByTime => "by_time (time, site)",
        Layout::ByRegion => "by_region (region, model, time)",
        Layout::BySensor => "by_sensor (sensor, model, time)",
    };
    let layouts = layouts.iter().map(layout).collect::<Vec<_>>().join(", ");
    let sql = format!(
        "CREATE TABLE readings (
           time timestamptz, region text, site text, model text, turbine text, sensor text,
           value double precision,
           PRIMARY KEY (time, region, site, model, turbine, sensor)
         ) WITH (
           layouts = '{layouts}',
           shard_by = 'site', shards = {shards}, time_window = '{hours} hours',
           retention = '{retention} days'
         )"
    );
    let exists = |error: &anyhow::Error| {
        let sqlstate =
            error.downcast_ref().and_then(|failure: &Failure| failure.sqlstate.as_deref());
        sqlstate == Some(SqlState::DUPLICATE_TABLE.code())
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
    let usage = |row: Record| {
        Some(NodeUsage {
            node: row.get("node")?,
            state: row.get("state")?,
            cpu_seconds: row.get("cpu_seconds"),
            memory_bytes: row.get("memory_bytes"),
            peak_memory_bytes: row.get("peak_memory_bytes"),
        })
    };
    Ok(pool.ask(sql).await?.records().filter_map(usage).collect())
}

/// The nodes that are in the same zone as this one, and itself. There are none if it is in no zone.
pub async fn zone_of(pool: &Pool, node: &str) -> Result<Vec<String>> {
    let sql = format!(
        "SELECT other.node FROM system.nodes own, system.nodes other WHERE own.node = {node} \
         AND split_part(own.zone, '/', 1) = split_part(other.zone, '/', 1)"
    );
    Ok(pool.ask(&sql).await?.records().filter_map(|row| row.get("node")).collect())
}

/// One replica of the table. One that cannot be reached has only zeros.
#[derive(Clone, Debug, Default)]
pub struct Replica {
    pub partition: String,
    pub node: String,
    pub layout: String,
    pub state: String,
    pub rows: u64,
    pub buffered_rows: u64,
    pub bytes: u64,
    pub segments: u64,
    /// Segments that are waiting to be merged.
    pub merge_backlog: u64,
    /// Entries of its log that are committed, and that it has yet to apply.
    pub entries_behind: u64,
}

pub async fn replicas(pool: &Pool) -> Result<Vec<Replica>> {
    let replica = |row: Record| {
        let number = |name| row.get::<u64>(name).unwrap_or(0);
        Some(Replica {
            partition: row.get("partition")?,
            node: row.get("node")?,
            layout: row.get("layout")?,
            state: row.get("state")?,
            rows: number("rows"),
            buffered_rows: number("buffered_rows"),
            bytes: number("bytes"),
            segments: number("segments"),
            merge_backlog: number("merge_backlog"),
            entries_behind: number("committed_index").saturating_sub(number("applied_index")),
        })
    };
    let reply = pool.ask("SELECT * FROM system.replicas WHERE table_name = 'readings'").await?;
    Ok(reply.records().filter_map(replica).collect())
}

//! `trefoil_verify()`: every replica recomputes its content, and the results are compared.
//!
//! A replica is `ok` if it is one of a majority that agree, so that the rows point at the odd one
//! out. A check that could not run has not passed: all rows are `ok` only if all replicas agree.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use trefoil_catalog::{Partition, Placement, TableEntry};
use trefoil_cluster::Cluster;
use trefoil_model::{ErrorKind, NodeId, PartitionId, ReplicaAudit, Result, Table, TimeRange};

use super::computed::Columns;

const OK: &str = "ok";
const NOT_COMPARED: &str = "not_compared";
/// A partition is verified at most so often, if its replicas keep moving.
const MAX_ROUNDS: usize = 4;

pub(super) struct Row {
    table: String,
    layout: String,
    audit: ReplicaAudit,
    outcome: &'static str,
    detail: Option<String>,
}

/// What `trefoil_verify(table, from, until)` asks for, of these tables: the windows that have a part in that
/// time. An argument that is null or left out sets no bound.
pub(super) fn select(
    mut tables: Vec<Arc<TableEntry>>,
    arguments: &[Expr],
) -> Result<Vec<Arc<TableEntry>>> {
    let usage = || {
        ErrorKind::InvalidParameter
            .error("trefoil_verify takes a table's name, a first time and a time to end before")
            .with_hint("Each is a constant, and may be NULL or left out.")
    };
    let (mut name, mut time) = (None, TimeRange { first: i64::MIN, last: i64::MAX });
    for (at, argument) in arguments.iter().enumerate() {
        let Expr::Literal(value, _) = argument else { return Err(usage()) };
        match (at, value) {
            (..=2, _) if value.is_null() => {}
            (0, _) => name = value.try_as_str().ok_or_else(usage)?,
            (1, ScalarValue::TimestampMicrosecond(Some(from), _)) => time.first = *from,
            (2, ScalarValue::TimestampMicrosecond(Some(until), _)) => {
                time.last = until.saturating_sub(1)
            }
            _ => return Err(usage()),
        }
    }
    if time.is_empty() {
        return Err(
            ErrorKind::InvalidParameter.error("the time to verify must end after it begins")
        );
    }
    if let Some(name) = name {
        let meant =
            trefoil_model::find_named(tables.iter().map(|it| (&*it.table.name, it.id)), name);
        tables.retain(|entry| Some(entry.id) == meant);
        if tables.is_empty() {
            return Err(ErrorKind::UndefinedTable.error(format!("table \"{name}\" does not exist")));
        }
    }
    for entry in &mut tables {
        Arc::make_mut(entry).windows.retain(|_, window| window.time.overlaps(time));
    }
    Ok(tables)
}

pub(super) async fn verify(cluster: Arc<dyn Cluster>, tables: Vec<Arc<TableEntry>>) -> Vec<Row> {
    let mut asked: Vec<_> = tables.iter().flat_map(|entry| entry.partitions().cloned()).collect();
    let order = Vec::from_iter(asked.iter().map(|it| it.id));
    let tables: HashMap<_, _> = tables.iter().map(|entry| (entry.id, &entry.table)).collect();
    let mut rows = HashMap::new();
    for _ in 0..MAX_ROUNDS {
        let audits = cluster.verify(&asked).await.into_iter();
        let mut audits = audits.map(|it| ((it.partition, it.node), it)).collect();
        for partition in &asked {
            rows.insert(partition.id, rows_of(tables[&partition.table], partition, &mut audits));
        }
        asked.retain(|it| lacks_only_results(&rows[&it.id]));
        if asked.is_empty() {
            break;
        }
        // A replica that has moved meanwhile gave no result, and the one in its place has yet to be asked.
        let catalog = cluster.snapshot(None).await.map_or(cluster.catalog(), |it| it.catalog);
        let moved = |old: &Arc<Partition>| {
            let has_layouts = |new: &&Arc<Partition>| {
                new.replicas.iter().all(|it| it.layout < tables[&old.table].layouts.len())
            };
            catalog
                .partition(old.key())
                .filter(|new| new.replicas != old.replicas)
                .filter(has_layouts)
        };
        asked = asked.iter().filter_map(moved).cloned().collect();
    }
    order.iter().filter_map(|id| rows.remove(id)).flatten().collect()
}

fn rows_of(
    table: &Table,
    partition: &Partition,
    audits: &mut HashMap<(PartitionId, NodeId), ReplicaAudit>,
) -> Vec<Row> {
    let audit_on = |node| {
        audits.remove(&(partition.id, node)).unwrap_or_else(|| {
            let outcome = Err(ErrorKind::Unavailable.error("the replica gave no result"));
            ReplicaAudit { partition: partition.id, node, index: None, outcome }
        })
    };
    let group = Vec::from_iter(partition.nodes().map(audit_on));
    let row = |(replica, audit): (&Placement, &ReplicaAudit)| {
        let (outcome, detail) = judge(audit, &group);
        let (table, layout) = (table.name.clone(), table.layouts[replica.layout].name.clone());
        Row { table, layout, audit: audit.clone(), outcome, detail }
    };
    partition.replicas.iter().zip(&group).map(row).collect()
}

/// Whether a partition may be verified again. A fault is reported only once, so a second result must never replace it.
fn lacks_only_results(rows: &[Row]) -> bool {
    rows.iter().any(|row| row.outcome == NOT_COMPARED)
        && rows.iter().all(|row| [OK, NOT_COMPARED].contains(&row.outcome))
}

/// The verdict on one replica, given the results of all of its partition's, and the reason.
fn judge(own: &ReplicaAudit, group: &[ReplicaAudit]) -> (&'static str, Option<String>) {
    if let Err(error) = &own.outcome {
        let outcome = match error.kind {
            ErrorKind::Corrupt => "corrupt",
            ErrorKind::Mismatch => "mismatch",
            _ => NOT_COMPARED,
        };
        return (outcome, Some(error.message.clone()));
    }
    let comparable = |other: &ReplicaAudit| other.outcome.is_ok() && other.index == own.index;
    let agreeing = group.iter().filter(|other| comparable(other) && other.outcome == own.outcome);
    if agreeing.count() > group.len() / 2 {
        return (OK, None);
    }
    if let Some(other) = group.iter().find(|o| comparable(o) && o.outcome != own.outcome) {
        return ("mismatch", Some(format!("differs from the replica on node {}", other.node)));
    }
    (NOT_COMPARED, Some("too few of its peers have a result to compare".into()))
}

pub(super) fn columns(columns: &mut Columns<'_, Row>) {
    let audit = |row: &Row| row.audit.outcome.as_ref().ok().copied();
    columns.text("table_name", |row| Some(row.table.clone()));
    columns.integer("partition", |row| Some(row.audit.partition.0));
    columns.integer("node", |row| Some(row.audit.node.0));
    columns.text("layout", |row| Some(row.layout.clone()));
    columns.integer("log_index", |row| Some(row.audit.index?.0));
    columns.integer("rows", |row| Some(audit(row)?.rows));
    columns.text("digest", |row| Some(format!("{:032x}", audit(row)?.digest)));
    columns.text("history", |row| Some(format!("{:032x}", audit(row)?.history)));
    columns.text("outcome", |row| Some(row.outcome.into()));
    columns.text("detail", |row| row.detail.clone());
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Audit, LogIndex};

    use super::*;

    #[test]
    fn the_odd_one_out_is_never_ok() {
        let found = |digest, history| Ok(Audit { rows: 1, digest, history });
        let (down, rotten) = (ErrorKind::Unavailable.error(""), ErrorKind::Corrupt.error(""));
        for (third, index, expected) in [
            (found(1, 1), 7, ["ok", "ok"]),
            (found(2, 1), 7, ["ok", "mismatch"]),
            (found(1, 2), 7, ["ok", "mismatch"]),
            (found(1, 1), 8, ["ok", "not_compared"]),
            (Err(down), 7, ["ok", "not_compared"]),
            (Err(rotten), 7, ["ok", "corrupt"]),
        ] {
            let group =
                [(found(1, 1), 7), (found(1, 1), 7), (third, index)].map(|(outcome, at)| {
                    let (partition, node) = (PartitionId(1), NodeId(1));
                    ReplicaAudit { partition, node, index: Some(LogIndex(at)), outcome }
                });
            assert_eq!([0, 2].map(|own| judge(&group[own], &group).0), expected, "{group:?}");
        }
    }

    #[test]
    fn a_partition_with_a_fault_is_never_verified_again() {
        let row = |outcome| {
            let (partition, node) = (PartitionId(1), NodeId(1));
            let audit = ReplicaAudit {
                partition,
                node,
                index: None,
                outcome: Err(ErrorKind::Unavailable.error("")),
            };
            Row { table: String::new(), layout: String::new(), audit, outcome, detail: None }
        };
        for (outcomes, expected) in [
            ([OK, OK, OK], false),
            ([OK, OK, NOT_COMPARED], true),
            ([NOT_COMPARED; 3], true),
            (["corrupt", NOT_COMPARED, NOT_COMPARED], false),
            (["mismatch", "mismatch", NOT_COMPARED], false),
        ] {
            assert_eq!(lacks_only_results(&outcomes.map(row)), expected, "{outcomes:?}");
        }
    }

    #[test]
    fn without_a_majority_that_agrees_no_replica_is_ok() {
        for (digests, expected) in [
            (vec![Some(1), Some(2), Some(3)], "mismatch"),
            (vec![Some(1), Some(2)], "mismatch"),
            (vec![Some(1), None, None], "not_compared"),
        ] {
            let audit = |digest: Option<u128>| {
                let found = digest.map(|digest| Audit { rows: 1, digest, history: 0 });
                let outcome = found.ok_or(ErrorKind::Unavailable.error(""));
                let (partition, node) = (PartitionId(1), NodeId(1));
                ReplicaAudit { partition, node, index: Some(LogIndex(7)), outcome }
            };
            let group: Vec<_> = digests.into_iter().map(audit).collect();
            assert!(group.iter().all(|own| judge(own, &group).0 == expected), "{group:?}");
        }
    }
}

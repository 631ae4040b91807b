//! What is accepted, what is refused, and what the cluster says about itself.

use std::sync::atomic::Ordering::SeqCst;

use arrow::datatypes::DataType;
use trefoil_cluster::{Distribute, Settings};
use trefoil_model::{ColumnType, ErrorKind, NodeId};
use trefoil_sql::Query;

use crate::cluster::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_mistake_has_its_kind_and_no_statement_reaches_a_file() {
    use ErrorKind::*;
    let cluster = TestCluster::with_readings(3).await;
    for (sql, kind) in [
        ("SELECT * FROM nothing", UndefinedTable),
        ("SELECT nothing FROM readings", UndefinedColumn),
        ("SELECT nothing(value) FROM readings", UndefinedFunction),
        ("SELECT (SELECT turbine FROM readings)", Cardinality),
        ("SELECT 1 / 0", DivisionByZero),
        ("SELECT site::int FROM readings", InvalidText),
        ("SELECT * FROM readings WHERE time > 'soon'", InvalidTime),
        ("SELECT site, sum(value) FROM readings", Grouping),
        ("SELECT * FROM trefoil_verify('nothing')", UndefinedTable),
        ("SELECT * FROM '/etc/passwd'", UndefinedTable),
        ("SELECT * FROM \"file:///etc/hosts.csv\"", UndefinedTable),
        ("SELECT * FROM read_csv('/etc/passwd')", UndefinedFunction),
        ("COPY readings TO '/tmp/out.csv'", Unsupported),
        ("EXPLAIN ANALYZE COPY readings TO '/tmp/out.csv'", Unsupported),
        ("CREATE EXTERNAL TABLE t (a int) STORED AS TEXTFILE LOCATION '/etc'", Unsupported),
        ("SET datafusion.runtime.temp_directory = '/etc'", Unsupported),
        ("SELECT * INTO copied FROM readings", Unsupported),
        ("WITH gone AS (DELETE FROM readings RETURNING *) SELECT * FROM gone", Unsupported),
    ] {
        let error = cluster.error(sql).await;
        assert_eq!(error.kind, kind, "{sql}: {error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn deep_queries_run_and_one_that_overflows_its_workers_stack_is_refused() {
    let queries = |depth: usize| {
        let steps =
            (1..depth / 2).map(|n| format!(", t{n} AS (SELECT DISTINCT v + 1 v FROM t{})", n - 1));
        let terms = (0..depth).map(|n| format!("value = {n} + turbine"));
        let sum = |terms| format!("SELECT v{} v FROM", " + 1".repeat(terms));
        let spliced = vec![sum(160); depth / 60].join(" (");
        [
            format!("{spliced} (SELECT max(turbine) v FROM readings{}", ") t".repeat(depth / 60)),
            format!("SELECT sum(value{}) FROM readings", " + turbine".repeat(depth)),
            format!("SELECT count(*) FROM readings WHERE {}", Vec::from_iter(terms).join(" OR ")),
            format!("SELECT count(*) FROM (SELECT 1{}) t", " UNION SELECT 2".repeat(depth)),
            format!(
                "WITH t0 AS (SELECT turbine v FROM readings){} SELECT max(v) FROM t{}",
                String::from_iter(steps),
                depth / 2 - 1
            ),
        ]
    };
    let cluster = TestCluster::with_readings(3).await;
    for sql in queries(190) {
        for distribute in [Distribute::Auto, Distribute::On] {
            let settings = Settings { distribute, ..Settings::default() };
            assert_eq!(cluster.try_rows(&sql, &settings).await.map(|rows| rows.len()), Ok(1));
        }
    }
    // Of these, two have an expression that is too deep. `tests/hostile` has the other kinds.
    for sql in &queries(1000)[1..3] {
        assert_eq!(cluster.error(sql).await.kind, ErrorKind::TooLarge);
    }
    for (start, step) in [("SELECT 1", " + 1"), ("SELECT ", "("), ("SELECT NULL::int", "[]")] {
        let sql = format!("{start}{}", step.repeat(200_000));
        assert_eq!(cluster.error(&sql).await.kind, ErrorKind::TooLarge, "{step}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_parameter_takes_its_type_from_the_client_or_its_use_or_is_text() {
    use DataType::{Float32, Float64, Int32, Int64, Utf8, Utf8View};
    let cluster = TestCluster::with_readings(3).await;
    let sql = "SELECT $6, $5::float8 * value FROM readings
               WHERE site = $1 AND time > $2 AND turbine IN ($3, 7) AND value < $7 LIMIT $4";
    let declared = [vec![None; 6], vec![Some(Float32)]].concat();
    let prepared =
        cluster.engine.prepare(&Query::new(sql), &declared, &Settings::default()).await.unwrap();
    let time = ColumnType::Timestamp.arrow();
    assert_eq!(prepared.parameters, [Utf8View, time, Int32, Int64, Float64, Utf8, Float32]);
    let columns: Vec<_> = prepared.schema.fields().iter().map(|field| field.data_type()).collect();
    assert_eq!(columns, [&Utf8, &Float64]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_cluster_describes_itself_even_without_a_majority() {
    let cluster = TestCluster::with_readings(3).await;
    let verdicts = "SELECT outcome, count(*) FROM trefoil_verify('readings') GROUP BY 1 ORDER BY 1";
    assert_eq!(cluster.rows(verdicts).await, ["ok|12"]);
    assert_eq!(cluster.rows("SELECT sum(rows) FROM system.replicas").await, ["2160"]);

    cluster.world.no_majority.store(true, SeqCst);
    cluster.world.suspects.lock().insert(NodeId(4));
    for (sql, expected) in [
        (
            "SELECT 1, current_schema(), left(pg_catalog.version(), 10)",
            &["1|public|PostgreSQL"][..],
        ),
        ("SELECT state, count(*) FROM system.nodes GROUP BY 1 ORDER BY 1", &["down|1", "up|3"]),
        ("SELECT DISTINCT state FROM system.replicas WHERE node = 4", &["unreachable"]),
        ("SELECT table_name, shards, partitions FROM system.tables", &["readings|4|4"]),
        (verdicts, &["not_compared|3", "ok|9"]),
    ] {
        assert_eq!(cluster.rows(sql).await, expected, "{sql}");
    }
    for sql in ["SELECT now()", "SELECT trefoil_snapshot()", "SELECT count(*) FROM readings"] {
        assert_eq!(cluster.error(sql).await.kind, ErrorKind::Unavailable, "{sql}");
    }
}

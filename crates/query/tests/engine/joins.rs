//! A join whose small side is run first has the rows of the join as it is written.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{
    ArrayRef, Float64Array, Int32Array, RecordBatch, StringViewArray, TimestampMicrosecondArray,
};
use trefoil_catalog::Change;
use trefoil_cluster::Settings;
use trefoil_model::{Column, ColumnType, Rows, Table, TableDefinition};

use crate::cluster::{NOW, TestCluster};
use crate::templates::{the_long_way, was_cached};

/// Queries in which `?` is a farm's number, and whether a join is left in their plans.
const QUERIES: &[(&str, bool)] = &[
    (
        "SELECT sensor, avg(value) FROM readings WHERE turbine IN (SELECT turbine FROM assets WHERE farm = 'f?') GROUP BY 1",
        false,
    ),
    (
        "SELECT count(*) FROM readings WHERE turbine NOT IN (SELECT turbine FROM assets WHERE farm = 'f?')",
        false,
    ),
    (
        "SELECT count(*) FROM readings WHERE turbine NOT IN (SELECT nullif(turbine, 2) FROM assets WHERE turbine <= ?)",
        false,
    ),
    (
        "SELECT count(*) FROM readings r WHERE sensor = 's?' OR EXISTS (SELECT FROM assets a WHERE a.turbine = r.turbine AND farm = 'f?')",
        false,
    ),
    (
        "SELECT count(*) FROM readings WHERE (turbine, sensor) IN (SELECT turbine, 's' || turbine FROM assets WHERE farm <> 'f?')",
        false,
    ),
    (
        "SELECT turbine, max(value) FROM readings JOIN assets USING (turbine) WHERE farm = 'f?' GROUP BY 1",
        false,
    ),
    (
        "SELECT farm, avg(value / rating), count(*) FROM assets a JOIN readings r ON r.turbine = a.turbine WHERE sensor = 's?' GROUP BY 1",
        false,
    ),
    (
        "SELECT farm, count(a.turbine), min(value) FROM readings r LEFT JOIN assets a ON r.turbine = a.turbine AND rating > ? GROUP BY 1",
        false,
    ),
    (
        "SELECT count(*) FROM readings r JOIN assets a ON r.turbine = a.turbine AND value > rating * ?",
        false,
    ),
    (
        "SELECT label, sum(value) FROM readings JOIN (VALUES ('s?', 'one'), ('s7', 'two'), (NULL, 'none')) v (sensor, label) USING (sensor) GROUP BY 1",
        false,
    ),
    (
        "SELECT time, farm, value FROM readings JOIN assets USING (turbine) WHERE sensor = 's?' AND value > 120",
        false,
    ),
    (
        "SELECT turbine, count(*) FROM readings WHERE turbine IN (SELECT turbine FROM readings WHERE sensor = 's?' GROUP BY 1 ORDER BY avg(value) LIMIT 3) GROUP BY 1",
        false,
    ),
    // Its range has fewer rows than the assets, but a later one may not.
    (
        "SELECT farm, count(*) FROM readings JOIN assets USING (turbine) WHERE sensor = 's?' AND time >= now() - interval '1 second' GROUP BY 1",
        false,
    ),
    // The key is there twice if the number is 1.
    (
        "SELECT count(*) FROM readings JOIN (VALUES ('s' || 1), ('s?')) v (sensor) USING (sensor) WHERE turbine = 2",
        true,
    ),
    (
        "SELECT farm, n FROM (SELECT turbine, count(*) n FROM readings GROUP BY 1) r JOIN assets USING (turbine) WHERE farm = 'f?'",
        true,
    ),
    (
        "SELECT a.turbine, r.turbine, n FROM (SELECT turbine, count(*) n FROM readings WHERE turbine > ? GROUP BY 1) r FULL JOIN assets a ON a.turbine = r.turbine AND n > rating",
        true,
    ),
    (
        "SELECT a.turbine, count(value) FROM assets a LEFT JOIN readings r ON r.turbine = a.turbine AND r.time >= a.since AND r.time < a.since + interval '3 s' WHERE farm = 'f?' GROUP BY 1",
        true,
    ),
    (
        "SELECT turbine FROM assets a WHERE farm = 'f?' AND NOT EXISTS (SELECT FROM readings r WHERE r.turbine = a.turbine AND value > rating * 9)",
        true,
    ),
    (
        "SELECT r.turbine, r.value FROM readings r JOIN (SELECT turbine, max(time) t FROM readings WHERE sensor = 's?' GROUP BY 1) m ON r.turbine = m.turbine AND r.time = m.t",
        true,
    ),
    (
        "SELECT * FROM readings WHERE sensor = 's?' AND (turbine, time) IN (SELECT turbine, max(time) FROM readings WHERE sensor = 's?' AND time < '2030-01-01 00:09:50' GROUP BY 1)",
        true,
    ),
    (
        "SELECT time, value FROM readings r WHERE value > 9? AND time = (SELECT max(time) FROM readings s WHERE s.site = r.site)",
        true,
    ),
    (
        "SELECT time, value FROM readings WHERE (site, time) IN (SELECT site, max(time) FROM readings WHERE value > 12? GROUP BY 1)",
        true,
    ),
    (
        "SELECT DISTINCT ON (farm) * FROM assets a JOIN LATERAL (SELECT * FROM readings r WHERE r.turbine = a.turbine AND sensor > 's?' ORDER BY time DESC LIMIT 1) r ON true ORDER BY farm, r.time DESC",
        true,
    ),
    (
        "SELECT DISTINCT ON (farm) farm, time, sensor, value FROM readings JOIN assets USING (turbine) WHERE rating > ? ORDER BY farm, time DESC",
        false,
    ),
    (
        "SELECT site, n, total FROM (SELECT site, count(*) n FROM readings GROUP BY 1) a, (SELECT count(*) total FROM readings WHERE turbine > ?) b",
        false,
    ),
    (
        "WITH b AS (SELECT timestamptz '2030-01-01 00:09:5?' AS since, 's1' AS name) SELECT name, count(*) FROM readings JOIN b ON sensor = name WHERE time > since GROUP BY 1",
        false,
    ),
    (
        "SELECT count(*), max(most) FROM (SELECT max(rating) most FROM assets WHERE farm = 'f?') a, readings WHERE value < most",
        false,
    ),
    (
        "SELECT site, n, total FROM (SELECT site, count(*) n FROM readings GROUP BY 1) a, (SELECT region, count(*) total FROM readings WHERE turbine > ? GROUP BY 1) b",
        true,
    ),
];

/// Writes a row for each of some turbines, which are on farms of so many.
async fn write_assets(cluster: &TestCluster, turbines: std::ops::Range<i32>, per_farm: i32) {
    let cluster = cluster.engine.cluster();
    let snapshot = cluster.snapshot(None).await.unwrap();
    let entry = snapshot.catalog.table_at("assets", snapshot.stamp).unwrap();
    let since = turbines.clone().map(|it| NOW - 1_000_000 * i64::from(5 + it % 4));
    let farm = |turbine: i32| (turbine % 7 != 6).then(|| format!("f{}", turbine / per_farm));
    let columns: Vec<ArrayRef> = vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(since).with_timezone_utc()),
        Arc::new(Int32Array::from_iter_values(turbines.clone())),
        Arc::new(turbines.clone().map(farm).collect::<StringViewArray>()),
        Arc::new(Float64Array::from_iter_values(turbines.map(|it| f64::from(it + 1)))),
    ];
    let batch = RecordBatch::try_new(entry.table.arrow_schema(), columns).unwrap();
    let rows = Rows::from_batches(&entry.table, &[batch]).unwrap();
    cluster.write(&snapshot, entry.id, rows.into()).await.unwrap();
}

/// Some of the turbines have no asset, and some of the assets no readings.
async fn with_assets() -> TestCluster {
    use ColumnType::{Float64, Int32, Text, Timestamp};
    let cluster = TestCluster::with_readings(20).await;
    let columns = [("since", Timestamp), ("turbine", Int32), ("farm", Text), ("rating", Float64)];
    let table = Table::new(TableDefinition {
        name: "assets".into(),
        columns: columns.map(|(name, ty)| Column { name: name.into(), ty }).into(),
        primary_key: vec!["since".into(), "turbine".into()],
        layouts: ["since", "turbine since", "turbine"]
            .map(|order| {
                (format!("of_assets_{}", order.len()), order.split(' ').map(String::from).collect())
            })
            .into(),
        shards: Some(1),
        ..TableDefinition::default()
    });
    cluster.engine.cluster().create_table(table.unwrap()).await.unwrap();
    write_assets(&cluster, 1..18, 4).await;
    write_assets(&cluster, 30..33, 15).await;
    cluster
}

async fn sorted(cluster: &TestCluster, sql: &str, settings: &Settings) -> Vec<String> {
    let mut rows = cluster.try_rows(sql, settings).await.expect(sql);
    rows.sort();
    rows
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_rewritten_join_has_the_same_rows_with_a_template_and_without() {
    let (cluster, usual) = (with_assets().await, Settings::default());
    let in_full = Settings { plan_cache: false, ..usual.clone() };
    for (query, keeps_join) in QUERIES {
        let plan = cluster.rows(&format!("EXPLAIN {}", query.replace('?', "1"))).await.concat();
        assert_eq!(plan.contains("JoinExec"), *keeps_join, "{query}: {plan}");
        for number in ["2", "1", "9"] {
            let sql = query.replace('?', number);
            let expected = sorted(&cluster, &sql, &the_long_way(&usual)).await;
            assert_eq!(sorted(&cluster, &sql, &in_full).await, expected, "{sql}");
            assert_eq!(sorted(&cluster, &sql, &usual).await, expected, "{sql}");
        }
        assert!(was_cached(&cluster).await, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_subquery_is_read_again_only_after_a_write_to_its_table_or_at_an_older_snapshot() {
    let cluster = with_assets().await;
    let sql = "SELECT count(DISTINCT turbine) FROM readings
               WHERE turbine IN (SELECT turbine FROM assets WHERE farm = 'f0')";
    let scans = async || {
        let last =
            "SELECT layouts FROM system.queries WHERE state <> 'running' ORDER BY id DESC LIMIT 1";
        cluster.rows(last).await.concat().contains("of_assets")
    };
    let before = Some(cluster.engine.cluster().snapshot(None).await.unwrap().id());
    for reads_assets in [true, false, false] {
        assert_eq!((cluster.rows(sql).await, scans().await), (vec!["3".into()], reads_assets));
        cluster.write_readings(0..1).await;
    }
    write_assets(&cluster, 0..6, 99).await;
    for reads_assets in [true, false] {
        assert_eq!((cluster.rows(sql).await, scans().await), (vec!["6".into()], reads_assets));
    }
    let pinned = Settings { snapshot: before, ..Settings::default() };
    assert_eq!(cluster.try_rows(sql, &pinned).await.unwrap(), ["3"]);
    assert_eq!(cluster.rows(sql).await, ["6"]);
    // A forced recovery may have lost rows.
    cluster.world.change(Change::Recover).unwrap();
    assert_eq!((cluster.rows(sql).await, scans().await), (vec!["6".into()], true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_quiet_small_table_is_filtered_by_the_node_until_it_is_written_to() {
    let cluster = with_assets().await;
    let ask = async |farm: &str| {
        let sql = format!(
            "SELECT turbine FROM assets WHERE farm IN ('{farm}', 'none') AND rating > 2 ORDER BY 1"
        );
        let rows = cluster.rows(&sql).await.join(" ");
        let last = "SELECT blocks > 0 FROM system.queries WHERE state <> 'running' ORDER BY id DESC LIMIT 1";
        (rows, cluster.rows(last).await == ["true"])
    };
    cluster.world.pass(Duration::from_secs(10));
    assert_eq!(ask("f0").await, ("2 3".into(), true));
    assert_eq!(ask("f1").await, ("4 5 7".into(), false));
    assert_eq!(ask("f0").await, ("2 3".into(), false));
    write_assets(&cluster, 0..6, 99).await;
    assert_eq!(ask("f0").await, ("2 3 4 5".into(), true));
    cluster.world.pass(Duration::from_secs(10));
    assert_eq!(ask("f1").await, ("7".into(), true));
    assert_eq!(ask("f0").await, ("2 3 4 5".into(), false));
}

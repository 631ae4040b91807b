//! A query that takes its plan from an earlier one has the answer that it would have had alone.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_model::{Column, ColumnType, Table, TableDefinition};
use trefoil_query::{Distribute, Query, Settings};

use crate::cluster::{NOW, TestCluster, lines};

/// Queries with a gap for a condition, and whether they can have a template.
const SELECTS: &[(&str, bool)] = &[
    ("SELECT count(*), sum(value), now() FROM readings WHERE ?", true),
    (
        "SELECT date_bin(interval '10 seconds', time), sensor, avg(value), now() AS at
         FROM readings WHERE ? GROUP BY 1, 2 ORDER BY 1, 2",
        true,
    ),
    (
        "SELECT floor(extract(epoch from time) / 7) * 7 * 1000, min(value), max(value) - min(value)
         FROM readings WHERE ? GROUP BY 1 HAVING count(value) > 5 ORDER BY 1 DESC LIMIT 4 OFFSET 1",
        true,
    ),
    (
        "SELECT turbine, last(value, time) FROM readings WHERE ? GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        true,
    ),
    ("SELECT DISTINCT site FROM readings WHERE ? ORDER BY 1", true),
    (
        "SELECT site, count(DISTINCT turbine), now() FROM readings WHERE ? GROUP BY 1 ORDER BY 1",
        true,
    ),
    ("SELECT count(DISTINCT turbine), now() FROM readings WHERE ?", true),
    ("SELECT DISTINCT ON (site) site, time, value FROM readings WHERE ? ORDER BY site, time DESC", true),
    (
        "SELECT site, avg(value) FILTER (WHERE sensor = 's1'), max(CASE WHEN sensor = 's2' THEN value END)
         FROM readings WHERE ? GROUP BY 1 ORDER BY 1",
        true,
    ),
    (
        "SELECT count(*), sum(v), array_agg(n ORDER BY v DESC), median(v), bool_and(v > 9), count(DISTINCT n)
         FROM (SELECT avg(value) v, count(*) n FROM readings WHERE ? GROUP BY turbine) a WHERE n > 0",
        true,
    ),
    (
        "SELECT round(v) * 0, turbine % 2, stddev(v), string_agg(sensor, ',') FILTER (WHERE v > 63)
         FROM (SELECT turbine, sensor, avg(value) v FROM readings WHERE ? GROUP BY 1, 2) a
         GROUP BY 1, 2 ORDER BY 1, 2",
        true,
    ),
    ("SELECT now() - time, value FROM readings WHERE ? ORDER BY 2, 1 LIMIT 20", true),
    (
        "WITH a AS (SELECT sensor, avg(value) v FROM readings WHERE ? GROUP BY 1)
         SELECT sensor, v - lag(v) OVER (ORDER BY sensor) FROM a WHERE sensor > 's1' ORDER BY 1",
        true,
    ),
    (
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY site ORDER BY time DESC) n
         FROM readings WHERE ?) a WHERE n = 1 ORDER BY site",
        true,
    ),
    // In each of these, the condition is not on the table's own rows, or the clock is read again.
    (
        "WITH readings AS (SELECT * FROM public.readings ORDER BY value LIMIT 900)
         SELECT count(*) FROM readings WHERE ?",
        false,
    ),
    (
        "SELECT count(*) FROM (SELECT time, site, turbine + 1 AS turbine, sensor FROM readings) a WHERE ?",
        false,
    ),
    ("SELECT count(*), trefoil_snapshot() FROM readings WHERE ?", false),
    ("SELECT count(*) FILTER (WHERE time < now()) FROM readings WHERE ?", false),
    ("SELECT count(*) / (SELECT count(*) FROM readings)::float FROM readings WHERE ?", false),
    ("SELECT count(*), current_date FROM readings WHERE ?", true),
];

/// Conditions, and whether a template can take them.
fn conditions(is_utc: bool) -> Vec<(String, bool)> {
    let at = |seconds: i64| chrono::DateTime::from_timestamp(NOW / 1_000_000 + seconds, 0).unwrap();
    let (early, late) = (at(-45), at(-12));
    let local = early.with_timezone(&chrono_tz::Asia::Kathmandu).naive_local();
    let some = [
        ("turbine IN (1, 2, 9) AND sensor <> 's3'", true),
        ("time > now() - interval '30 seconds' AND turbine BETWEEN -4 AND 11", true),
        ("time <= current_timestamp - '1 day'::interval + interval '23 hours 59 minutes'", true),
        ("(sensor = 's1' OR NOT sensor < 's8') AND site LIKE 'a site with%'", true),
        ("turbine = 1 AND turbine = 2", true),
        ("turbine < 99999999999 AND \"sensor\" NOT IN ('s0', 'it''s')", true),
        (&format!("time BETWEEN '{}' AND '{}'", early.to_rfc3339(), late.to_rfc3339()), true),
        (
            &format!("time >= timestamptz '{local}' AND time < to_timestamp({})", late.timestamp()),
            true,
        ),
        (&format!("time > '{local}.0000005'"), true),
        ("time > now() - interval '30'", true),
        (
            "sensor = ANY(ARRAY['s1', 's2']) AND time > (now() - CAST('9 seconds' AS interval))",
            true,
        ),
        (&format!("time < to_timestamp({}.0000006)", late.timestamp()), true),
        (&format!("time >= timestamp '{}' + interval '1 second'", early.naive_utc()), is_utc),
        (&format!("time > CAST('{}+00:00' AS timestamp)", late.naive_utc()), is_utc),
        (&format!("time > '{local}+05:45'::timestamp"), is_utc),
        (
            "1 = 1 AND ('All' = 'All' OR turbine = 1) AND ('s1' = 'All' OR sensor = 's1') AND true",
            true,
        ),
        ("1 = 2 AND turbine = 1", false),
        ("NOT (1 = 1 OR turbine = 1)", false),
        ("1 = '1' AND turbine = 1", false),
        ("time > now() - interval '1' minute + interval '25' second", true),
        ("time < date_trunc('minute', now()) - interval '2 seconds'", is_utc),
        ("time >= date_trunc('second', now() - interval '7.5 seconds')", is_utc),
        (&format!("time >= to_timestamp({}999/1000)", late.timestamp()), true),
        (&format!("time >= to_timestamp({}001 / 1000.0)", late.timestamp()), true),
        ("turbine = '3'", false),
        ("turbine = 1 OR sensor = 's1'", false),
        ("site LIKE 'a%3'", false),
    ];
    some.map(|(condition, fits)| (condition.into(), fits)).into()
}

async fn was_cached(cluster: &TestCluster) -> bool {
    let last = "SELECT plan FROM system.queries WHERE state <> 'running' ORDER BY id DESC LIMIT 1";
    cluster.rows(last).await == ["cached"]
}

/// Neither a template nor the store's own aggregates.
fn the_long_way(settings: &Settings) -> Settings {
    Settings { plan_cache: false, distribute: Distribute::On, ..settings.clone() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_template_serves_only_the_conditions_and_queries_that_it_is_right_for() {
    let cluster = TestCluster::with_readings(70).await;
    let snapshot = Some(cluster.engine.cluster().snapshot(None).await.unwrap().stamp);
    for zone in ["+00:00", "Asia/Kathmandu"] {
        let settings = Settings { snapshot, time_zone: zone.into(), ..Settings::default() };
        for (select, has_template) in SELECTS {
            for _ in 0..2 {
                cluster.try_rows(&select.replace('?', "turbine = 5"), &settings).await.unwrap();
            }
            for (condition, fits) in conditions(zone == "+00:00") {
                let sql = select.replace('?', &condition);
                let found = cluster.try_rows(&sql, &settings).await.expect(&sql);
                assert_eq!(was_cached(&cluster).await, *has_template && fits, "{sql}");
                let expected = cluster.try_rows(&sql, &the_long_way(&settings)).await.unwrap();
                assert_eq!(found, expected, "{sql} in {zone}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn parameters_vary_inside_the_condition_and_make_another_template_outside_it() {
    let cluster = TestCluster::with_readings(20).await;
    let sql = "SELECT turbine, count(value) FROM readings WHERE sensor = ANY($1) AND time >= $2
               GROUP BY 1 ORDER BY 1 LIMIT $3";
    let settings = Settings::default();
    for (sensors, seconds, limit, is_cached) in [
        (&["s1"][..], 3, 2, false),
        (&["s2"], 4, 2, false),
        (&["s1", "s5"], 9, 2, true),
        (&[], 9, 2, true),
        (&["s1", "s5"], 9, 3, false),
    ] {
        let sensors: Vec<_> = sensors.iter().map(|&sensor| ScalarValue::from(sensor)).collect();
        let parameters = vec![
            ScalarValue::List(ScalarValue::new_list(&sensors, &DataType::Utf8, true)),
            ScalarValue::TimestampMicrosecond(
                Some(NOW - seconds * 1_000_000),
                Some("+00:00".into()),
            ),
            ScalarValue::Int64(Some(limit)),
        ];
        let found = cluster.batches(sql, parameters.clone(), &settings).await.unwrap();
        assert_eq!(was_cached(&cluster).await, is_cached, "{parameters:?}");
        let expected = cluster.batches(sql, parameters, &the_long_way(&settings)).await.unwrap();
        assert_eq!(lines(&found), lines(&expected));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nothing_is_remembered_of_a_table_that_has_been_defined_anew() {
    let cluster = TestCluster::with_readings(5).await;
    let sql = "SELECT max(value), count(*) FROM readings WHERE sensor = 's1'";
    let described = async || {
        let prepared = cluster.engine.prepare(&Query::new(sql), &[], &Settings::default()).await;
        prepared.unwrap().schema.field(0).data_type().clone()
    };
    let before = Some(cluster.engine.cluster().snapshot(None).await.unwrap().stamp);
    let old = cluster.rows(sql).await;
    for _ in 0..2 {
        assert_eq!((described().await, cluster.rows(sql).await), (DataType::Float64, old.clone()));
    }
    assert!(was_cached(&cluster).await);

    let columns = [
        ("value", ColumnType::Int16),
        ("sensor", ColumnType::Text),
        ("time", ColumnType::Timestamp),
    ];
    let table = Table::new(TableDefinition {
        name: "readings".into(),
        columns: columns.map(|(name, ty)| Column { name: name.into(), ty }).into(),
        primary_key: vec!["time".into(), "sensor".into()],
        ..TableDefinition::default()
    });
    cluster.engine.cluster().drop_table("readings").await.unwrap();
    cluster.engine.cluster().create_table(table.unwrap()).await.unwrap();
    for _ in 0..2 {
        assert_eq!(
            (described().await, cluster.rows(sql).await),
            (DataType::Int16, vec!["null|0".into()])
        );
    }
    let pinned = Settings { snapshot: before, ..Settings::default() };
    assert_eq!(cluster.try_rows(sql, &pinned).await.unwrap(), old);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_aggregate_that_the_store_declines_is_planned_again_without_it() {
    let cluster = TestCluster::with_readings(10).await;
    let sql = "SELECT date_bin('10 microseconds', time), count(*) FROM readings WHERE turbine < 9
               GROUP BY 1 ORDER BY 1";
    assert!(cluster.rows(&format!("EXPLAIN {sql}")).await.concat().contains("Totals"));
    assert!(!cluster.rows(&format!("EXPLAIN ANALYZE {sql}")).await.concat().contains("Totals"));
    for _ in 0..3 {
        let rows = cluster.rows(sql).await;
        assert!(rows.len() == 10 && rows.iter().all(|row| row.ends_with("|90")), "{rows:?}");
    }
    assert!(was_cached(&cluster).await);
}

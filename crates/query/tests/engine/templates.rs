//! A query that takes its plan from an earlier one has the answer that it would have had alone.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{Column, ColumnType, Table, TableDefinition};
use trefoil_sql::Query;

use crate::cluster::{NOW, TestCluster, lines};

/// Queries with a gap for a condition, and whether the node can run them from a template.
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
    ("SELECT DISTINCT site FROM public.readings WHERE ? ORDER BY 1", true),
    ("SELECT count(DISTINCT turbine), now() - max(time) FROM readings WHERE ?", true),
    ("SELECT DISTINCT ON (site) site, time, value FROM readings WHERE ? ORDER BY site, time DESC", true),
    (
        "SELECT site, avg(value) FILTER (WHERE sensor = 's1'), max(CASE WHEN sensor = 's2' THEN value END)
         FROM readings WHERE ? GROUP BY 1 ORDER BY 1",
        true,
    ),
    (
        "SELECT count(*), sum(v), median(v), bool_and(v > 9), count(DISTINCT n)
         FROM (SELECT avg(value) v, count(*) n FROM readings WHERE ? GROUP BY turbine) a WHERE n > 0",
        true,
    ),
    ("SELECT now() - time, value FROM readings WHERE ? ORDER BY 2, 1 LIMIT 20", true),
    (
        "WITH a AS (SELECT site, sensor, avg(value) v FROM readings WHERE ? GROUP BY 1, 2)
         SELECT site, sensor, v - lag(v) OVER (PARTITION BY site ORDER BY sensor), sum(v) OVER (),
           avg(v) OVER (ORDER BY sensor, site ROWS 2 PRECEDING), rank() OVER (ORDER BY sensor)
         FROM a WHERE sensor > 's00' ORDER BY 1, 2",
        true,
    ),
    (
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY site ORDER BY time DESC) n
         FROM readings WHERE ?) a WHERE n = 1 ORDER BY site",
        true,
    ),
    (
        "WITH readings AS (SELECT * FROM public.readings ORDER BY value LIMIT 900)
         SELECT count(*) FROM readings WHERE ?",
        true,
    ),
    (
        "SELECT count(*) FROM (SELECT time, site, turbine + 1 AS turbine, sensor, value FROM readings) a WHERE ?",
        true,
    ),
    ("SELECT count(*), trefoil_snapshot(), current_date FROM readings WHERE ?", true),
    ("SELECT count(*) FILTER (WHERE time < now() - interval '9 s') FROM readings WHERE ?", true),
    ("SELECT count(*) / (SELECT count(*) FROM readings)::float FROM readings WHERE ?", true),
    (
        "SELECT site, max(value) FROM readings WHERE ? GROUP BY 1
         UNION ALL SELECT 'all', max(value) FROM readings ORDER BY 1",
        true,
    ),
    ("SELECT string_agg(sensor, repeat(',', 2)) FROM readings WHERE (?) AND value = 64", false),
];

/// Conditions, each in two variants that differ only in their literals.
fn conditions() -> Vec<[String; 2]> {
    let at = |seconds: i64| chrono::DateTime::from_timestamp(NOW / 1_000_000 + seconds, 0).unwrap();
    let of = |n: i64| {
        let (early, late) = (at(-45 + n), at(-12 - n));
        let (local, epoch) =
            (early.naive_utc() + chrono::TimeDelta::minutes(345), late.timestamp());
        [
            format!("turbine IN ({n}, 2, 9) AND sensor <> 's{n}'"),
            format!("time > now() - interval '3{n} seconds' AND turbine BETWEEN -4 AND 1{n}"),
            format!(
                "time <= current_timestamp - '{n} day'::interval + interval '23 hours 59 minutes'"
            ),
            format!("(sensor = 's{n}' OR NOT sensor < 's8') AND site LIKE 'a site with%{n}'"),
            format!("turbine = 1 AND turbine = {n}"),
            format!("turbine < 9999999999{n} AND \"sensor\" NOT IN ('s{n}', 'it''s')"),
            format!("time BETWEEN '{}' AND '{}'", early.to_rfc3339(), late.to_rfc3339()),
            format!("time >= timestamptz '{local}' AND time < to_timestamp({epoch})"),
            format!("time > '{local}.0000005' AND time < to_timestamp({epoch}.0000006)"),
            format!(
                "sensor = ANY(ARRAY['s0', 's{n}']) AND time > (now() - CAST('{n} seconds' AS interval))"
            ),
            format!(
                "sensor = ANY('{{s{n},s7}}') AND time > CAST('{}+00:00' AS timestamp)",
                late.naive_utc()
            ),
            format!(
                "1 = {n} AND ('s{n}' > 's2' OR turbine = 1) AND ('s4' = 'All' OR sensor = 's4') AND true"
            ),
            format!("NOT ({n} = 1 OR turbine = '{n}')"),
            format!("time < date_trunc('minute', now()) - interval '1' second * {n}"),
            format!(
                "time >= to_timestamp({epoch}999/1000) OR time < to_timestamp({}001 / 1000.0)",
                early.timestamp()
            ),
            format!("turbine = {n} OR sensor ~ '[{n}-4]$'"),
            format!("(turbine, sensor) IN (({n}, 's0'), (7, 's{n}')) AND turbine % 2 = 1"),
            format!(
                "value > {n}0.5 AND round(value::numeric, 1) <> {n}1.1 AND upper(sensor) <> 'S{n}'"
            ),
        ]
    };
    of(1).into_iter().zip(of(3)).map(Into::into).collect()
}

pub async fn was_cached(cluster: &TestCluster) -> bool {
    let last = "SELECT plan FROM system.queries WHERE state <> 'running' ORDER BY id DESC LIMIT 1";
    cluster.rows(last).await == ["cached"]
}

/// No template, no summaries or tiles, and joins as they are written.
pub fn the_long_way(settings: &Settings) -> Settings {
    Settings { plan_cache: false, shortcuts: false, ..settings.clone() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_template_gives_the_answer_for_literals_that_it_was_not_built_with() {
    let cluster = TestCluster::with_readings(70).await;
    let snapshot = Some(cluster.engine.cluster().snapshot(None).await.unwrap().id());
    let conditions = conditions();
    // Each query meets a third of the conditions, in one of the zones.
    for (number, (select, has_template)) in SELECTS.iter().enumerate() {
        let zone = ["+00:00", "Asia/Kathmandu"][number % 2];
        let settings = Settings { snapshot, time_zone: zone.into(), ..Settings::default() };
        for variants in conditions.iter().skip(number % 3).step_by(3) {
            for (is_later, condition) in [false, true].into_iter().zip(variants) {
                let sql = select.replace('?', condition);
                let found = cluster.try_rows(&sql, &settings).await.expect(&sql);
                assert_eq!(was_cached(&cluster).await, *has_template && is_later, "{sql}");
                let expected = cluster.try_rows(&sql, &the_long_way(&settings)).await.unwrap();
                assert_eq!(found, expected, "{sql} in {zone}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn literals_that_a_node_cannot_use_go_to_a_worker_and_leave_the_template_as_it_was() {
    let cluster = TestCluster::with_readings(5).await;
    let sql = |time: &str, pattern: &str| {
        format!("SELECT count(*) FROM readings WHERE time > '{time}' AND sensor ~ '{pattern}'")
    };
    let usual = cluster.rows(&sql("2001-01-01", "[12]")).await;
    assert_eq!(cluster.error(&sql("no time", "[12]")).await.kind.sqlstate(), "22007");
    assert_eq!(cluster.rows(&sql("now", "[12]")).await, ["0"]);
    assert_eq!(cluster.rows(&sql("2001-01-01", "(x{99}){9}|[12]")).await, usual);
    assert!(!was_cached(&cluster).await);
    assert_eq!(cluster.rows(&sql("2002-02-02", "[34]")).await, usual);
    assert!(was_cached(&cluster).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn parameters_vary_inside_the_condition_and_make_another_template_outside_it() {
    let cluster = TestCluster::with_readings(20).await;
    let sql = "SELECT turbine, count(value) FROM readings WHERE sensor = ANY($1) AND time >= $2
               GROUP BY 1 ORDER BY 1 LIMIT $3";
    let settings = Settings::default();
    for (sensors, seconds, limit, is_cached) in [
        (&["s1"][..], 3, 2, false),
        (&["s2"], 4, 2, true),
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
    let before = Some(cluster.engine.cluster().snapshot(None).await.unwrap().id());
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
    cluster.world.drop_table("readings");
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

//! An answer does not depend on which replicas gave it, nor on where the plan ran.

use std::sync::Arc;

use datafusion::datasource::MemTable;
use datafusion::execution::SessionStateBuilder;
use datafusion::prelude::{SessionConfig, SessionContext};
use trefoil_cluster::{Distribute, Settings};
use trefoil_model::{ErrorKind, Stamp};
use trefoil_router::Policy;

use crate::cluster::{LAYOUTS, TestCluster, lines, on_layout};

const QUERIES: &[&str] = &[
    "SELECT count(*), sum(value), min(time), max(site) FROM readings",
    "SELECT count(*), avg(value) FROM readings WHERE site = 'nowhere' AND site = 'elsewhere'",
    "SELECT sensor, count(*) FROM readings WHERE site = 'nowhere' GROUP BY ROLLUP (sensor)",
    "SELECT sensor, count(*) FROM readings WHERE site = 'nowhere' AND time < '2000-01-01'
     GROUP BY ROLLUP (sensor)",
    "SELECT (SELECT value FROM readings WHERE site = 'nowhere'), sum(value) / (SELECT count(*)
     FROM readings WHERE value > (SELECT avg(value) FROM readings)) FROM readings",
    "SELECT turbine, (SELECT max(value) FROM readings r WHERE r.turbine = t.turbine
     AND value < (SELECT avg(value) FROM readings)) FROM (SELECT DISTINCT turbine FROM readings) t
     GROUP BY turbine HAVING turbine < (SELECT 3) ORDER BY 1",
    "SELECT max(1), count(DISTINCT 2) FROM readings WHERE site = 'nowhere'",
    "SELECT DISTINCT ON (site) site, time, turbine, value FROM readings WHERE sensor = 's2'
     ORDER BY site, time DESC",
    "SELECT 1 FROM readings WHERE turbine = 3 AND sensor = 's1'",
    "SELECT * FROM readings WHERE value > 125 ORDER BY time, turbine, sensor",
    "SELECT date_bin('10 seconds', time) b, avg(value), count(value) FROM readings
     WHERE sensor = 's3' AND value < 100 GROUP BY 1 ORDER BY 1",
    "SELECT floor(extract(epoch from time) / 60) * 60, sensor, max(value) FROM readings
     WHERE turbine IN (1, 2) GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT turbine, sum(value) s FROM readings GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5",
    "SELECT turbine, last_value(value ORDER BY time) FROM readings WHERE sensor = 's0'
     GROUP BY 1 ORDER BY 1",
    "SELECT sensor, array_agg(value ORDER BY time DESC) FROM readings WHERE turbine = 7
     GROUP BY 1 ORDER BY 1",
    "SELECT region, sensor, count(*) FILTER (WHERE value > 60) FROM readings
     GROUP BY ROLLUP (region, sensor) ORDER BY 1, 2",
    "SELECT region, count(DISTINCT turbine), count(DISTINCT value), median(value) FROM readings
     GROUP BY 1 ORDER BY 1",
    "SELECT DISTINCT site, turbine FROM readings ORDER BY 2",
    "SELECT time, turbine, sensor, value FROM readings
     ORDER BY value DESC NULLS LAST, 1, 2, 3 LIMIT 7 OFFSET 3",
    "SELECT count(*) FROM (SELECT value FROM readings LIMIT 1000 OFFSET 5) t",
    "SELECT round(w.value / 10) bin, avg(p.value), count(*) FROM readings w JOIN readings p
     USING (time, turbine) WHERE w.sensor = 's1' AND p.sensor = 's2' GROUP BY 1 ORDER BY 1",
    "SELECT count(*), count(b.value) FROM (SELECT * FROM readings WHERE sensor = 's1') a
     FULL JOIN (SELECT * FROM readings WHERE sensor = 's2' AND value > 50) b USING (time, turbine)",
    "SELECT turbine, time, value - lag(value) OVER (PARTITION BY turbine ORDER BY time)
     FROM readings WHERE sensor = 's4' ORDER BY 1, 2",
    "SELECT count(*) FROM readings WHERE value > (SELECT max(value) - 1 FROM readings)",
    "SELECT count(*) FROM readings WHERE turbine NOT IN (SELECT turbine FROM readings WHERE value > 125.9)",
    "SELECT site FROM readings WHERE turbine = 1 UNION SELECT sensor FROM readings ORDER BY 1",
    "WITH RECURSIVE n AS (SELECT 0 AS i UNION ALL SELECT i + 1 FROM n WHERE i < 2)
     SELECT i, count(*) FROM n JOIN readings ON turbine = i GROUP BY 1 ORDER BY 1",
    "SELECT v.name, count(*) FROM (VALUES (1, 'one'), (2, 'two')) v (id, name)
     JOIN readings ON turbine = v.id GROUP BY 1 ORDER BY 1",
];

fn staged() -> Settings {
    Settings { distribute: Distribute::On, ..Settings::default() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_layout_policy_and_place_gives_what_one_table_in_memory_gives() {
    let cluster = TestCluster::with_readings(70).await;
    let all =
        cluster.batches("SELECT * FROM readings", Vec::new(), &Settings::default()).await.unwrap();
    assert_eq!(all.iter().map(|batch| batch.num_rows()).sum::<usize>(), 70 * 240);
    let builder = SessionStateBuilder::new().with_default_features();
    let oracle = trefoil_dialect::install(
        builder.with_config(SessionConfig::new().with_target_partitions(1)),
        |_, _| false,
    );
    let oracle = SessionContext::new_with_state(oracle.build());
    let table = MemTable::try_new(all[0].schema(), vec![all]).unwrap();
    oracle.register_table("readings", Arc::new(table)).unwrap();

    let mixed = Settings { routing: Policy::RoundRobin, ..Settings::default() };
    let ways = [LAYOUTS.map(on_layout), [Settings::default(), mixed, staged()]].concat();
    for sql in QUERIES {
        let expected = lines(&oracle.sql(sql).await.unwrap().collect().await.unwrap());
        assert!(!expected.is_empty(), "{sql}");
        for settings in &ways {
            let found = cluster.try_rows(sql, settings).await;
            assert_eq!(found.as_ref(), Ok(&expected), "{sql} with {settings:?}");
        }
    }
}

/// A failed stage is run again on the gateway, which would hide a plan that cannot be shipped.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stages_really_run_when_asked_for_and_not_for_small_plans() {
    let cluster = TestCluster::with_readings(20).await;
    let stays = |sql: &&&str| ["SELECT 1 ", "RECURSIVE", "nowhere"].iter().any(|s| sql.contains(s));
    for sql in QUERIES.iter().filter(|sql| !stays(sql)) {
        let sql = format!("EXPLAIN ANALYZE {sql}");
        let plan = cluster.try_rows(&sql, &staged()).await.unwrap().join("\n");
        assert!(plan.contains("Stage 1") && !plan.contains("blocks read: 0"), "{sql}\n{plan}");
        let plan = cluster.rows(&sql).await.join("\n");
        assert!(!plan.contains("Stage") && !plan.contains("Repartition"), "{sql}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn filters_partial_aggregates_and_top_k_run_on_the_replicas() {
    let cluster = TestCluster::with_readings(5).await;
    for (sql, operators) in [
        (
            "SELECT sensor, median(value) FROM readings WHERE value > 1 GROUP BY 1",
            ["AggregateExec: mode=Partial", "FilterExec"],
        ),
        (
            "SELECT value FROM readings ORDER BY value LIMIT 3",
            ["SortExec: TopK(fetch=3)", "ScanExec: columns=[value]"],
        ),
    ] {
        let plan = cluster.rows(&format!("EXPLAIN {sql}")).await.join("\n");
        assert!(operators.iter().all(|operator| plan.contains(&format!("| {operator}"))), "{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_pinned_snapshot_keeps_its_rows_its_tables_and_its_now() {
    let cluster = TestCluster::with_readings(5).await;
    let sql = "SELECT trefoil_snapshot(), count(*), now(), current_date FROM readings";
    let before = cluster.rows(sql).await;
    let stamp = Stamp(before[0].split('|').next().unwrap().parse().unwrap());
    assert!(before[0].contains("|1200|2030-01-01T00:10:00.") && before[0].ends_with("|2030-01-01"));

    cluster.write_readings(0..1).await;
    assert_eq!(cluster.rows("SELECT count(*) FROM readings").await, ["1440"]);
    cluster.world.drop_table("readings");
    assert_eq!(cluster.error(sql).await.kind, ErrorKind::UndefinedTable);
    let pinned =
        Settings { snapshot: Some(trefoil_model::SnapshotId(stamp.0)), ..Settings::default() };
    assert_eq!(cluster.try_rows(sql, &pinned).await, Ok(before));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn days_and_literals_are_those_of_the_sessions_zone_on_every_node() {
    let cluster = TestCluster::with_readings(5).await;
    let sql = "SELECT date_trunc('day', time), count(*) FROM readings
               WHERE time >= '2029-12-31 19:09:58' GROUP BY 1";
    for settings in [Settings::default(), staged()] {
        let settings = Settings { time_zone: "America/New_York".into(), ..settings };
        assert_eq!(
            cluster.try_rows(sql, &settings).await.unwrap(),
            ["2029-12-31T00:00:00-05:00|480"]
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_query_short_of_memory_spills_or_fails_alone() {
    let cluster = TestCluster::start(48 << 20).await;
    let sorted = "SELECT count(*), sum(n) FROM (SELECT row_number() OVER (ORDER BY v % 1000, v) n
                  FROM generate_series(1, 2000000) s (v)) t";
    assert_eq!(cluster.rows(sorted).await, ["2000000|2000001000000"]);
    let joined = "SELECT count(*) FROM generate_series(1, 4000000) a (v)
                  JOIN generate_series(1, 4000000) b (v) USING (v)";
    assert_eq!(cluster.rows(joined).await, ["4000000"]);
    let outer = "SELECT count(*), count(a.v), count(b.v) FROM generate_series(1, 3000000) a (v)
                 FULL JOIN generate_series(2000001, 5000000) b (v) ON nullif(a.v, 2000001) = b.v";
    assert_eq!(cluster.rows(outer).await, ["5000001|3000000|3000000"]);
    let median = "SELECT median(v % 1001) FROM generate_series(1, 10010000) s (v)";
    assert_eq!(cluster.rows(median).await, ["500.0"]);
    let one_key = "SELECT count(*) FROM generate_series(1, 9000000) a (v)
                   JOIN generate_series(1, 9000000) b (v) ON a.v / 9999999 = b.v / 9999999";
    assert_eq!(cluster.error(one_key).await.kind, ErrorKind::OutOfMemory);
    assert_eq!(cluster.rows("SELECT max(v) FROM generate_series(1, 9) s (v)").await, ["9"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_series_that_ends_now_fills_the_gaps_in_a_panel() {
    let cluster = TestCluster::with_readings(200).await;
    let sql = "SELECT last_value(second) IGNORE NULLS OVER (ORDER BY minute)
               FROM generate_series(date_trunc('minute', now()) - interval '3 minutes', now(),
                                    interval '1 minute') AS minutes(minute)
               LEFT JOIN (SELECT date_bin('1 minute', time) AS bucket,
                                 min(extract(epoch from time))::bigint % 3600 AS second
                          FROM readings WHERE extract(minute from time) <> 8 GROUP BY 1) AS firsts
               ON bucket = minute ORDER BY minute";
    for settings in [Settings::default(), staged()] {
        assert_eq!(cluster.try_rows(sql, &settings).await.unwrap(), ["420", "420", "540", "540"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_store_is_left_the_aggregates_that_it_can_work_out_and_no_others() {
    let cluster = TestCluster::with_readings(70).await;
    let epoch = "floor(extract(epoch from time) / 20) * 20";
    for (key, function, zone, is_pushed_down) in [
        ("date_bin('7 seconds', time, '2001-01-01 00:00:03')", "sum(value)", "+05:30", true),
        ("time_bucket('1 minute', time)", "last(value, time)", "Europe/Berlin", true),
        (epoch, "count(value)", "+00:00", true),
        (&format!("({epoch})::bigint"), "count(site)", "+00:00", true),
        (&format!("{epoch} * 1000"), "min(value)", "+00:00", true),
        (&format!("to_timestamp({epoch})"), "avg(value)", "Europe/Berlin", true),
        ("extract(epoch from date_trunc('minute', time))", "count(*)", "Europe/Berlin", true),
        ("date_trunc('hour', time)", "max(value)", "+05:45", true),
        ("site", "count(DISTINCT turbine), count(DISTINCT sensor)", "+00:00", true),
        ("turbine", "max(time), last(value, time)", "Europe/Berlin", true),
        ("site", "first_value(value * turbine ORDER BY time DESC), max(sensor)", "+00:00", true),
        (epoch, "last_value(time ORDER BY time) FILTER (WHERE turbine < 3)", "+00:00", true),
        (
            epoch,
            "avg(value) FILTER (WHERE sensor = 's1'), sum(CASE WHEN sensor = 's7' THEN value END)",
            "+00:00",
            true,
        ),
        ("site", "(array_agg(value ORDER BY time DESC))[1]", "+00:00", true),
        ("site", "(array_agg(value ORDER BY time DESC))[2]", "+00:00", false),
        ("site", "median(value), avg(value)", "+00:00", false),
        ("site", "string_agg(sensor, ',' ORDER BY time, turbine)", "+00:00", false),
        ("repeat(site, turbine)", "count(*)", "+00:00", false),
        ("site", "first_value(value ORDER BY time), first(value, time), min(time)", "+00:00", true),
        ("site", "last_value(value ORDER BY time) IGNORE NULLS", "+00:00", true),
        ("site", "last(value, time) FILTER (WHERE value > 9)", "+00:00", true),
        ("site", "count(value) FILTER (WHERE sensor = 's7'), max(sensor)", "+00:00", true),
        ("date_trunc('hour', time)", "max(value)", "Europe/Berlin", true),
        ("date_trunc('month', time)", "max(value)", "Asia/Kathmandu", true),
        ("time_bucket('1 day', time, 'Europe/Berlin')", "count(*)", "+00:00", true),
        ("extract(minute from time)::int % 2", "stddev(value)", "America/St_Johns", true),
        ("extract(second from time) < 30", "avg(value)", "+00:00", true),
        ("time", "count(DISTINCT turbine), sum(value)", "Europe/Berlin", true),
        (&format!("({epoch})::real"), "count(*)", "+00:00", true),
        ("turbine / 2", "count(*), count(DISTINCT site)", "+00:00", true),
        ("upper(right(sensor, 1)) < '2'", "count(DISTINCT turbine)", "+00:00", true),
        ("floor(value / 10)", "count(*), max(turbine), max(time)", "+00:00", true),
        ("CASE WHEN value > 60 THEN site END", "avg(value * 1.8 + 32)", "+00:00", true),
        ("value > turbine * 9", "count(DISTINCT sensor)", "+00:00", true),
        ("site", "count(DISTINCT turbine), count(*)", "+00:00", true),
        (epoch, "count(DISTINCT turbine), min(value)", "+00:00", true),
        (epoch, "count(DISTINCT value)", "+00:00", true),
        (
            "sensor",
            "count(DISTINCT value::int), count(DISTINCT time), count(DISTINCT value > 9)",
            "+00:00",
            true,
        ),
        (
            "site",
            "avg(CASE WHEN value > 70 THEN 1.0 ELSE 0 END), avg(CASE WHEN turbine = 1 THEN 1 ELSE 0 END)",
            "+00:00",
            true,
        ),
        ("site", "count(DISTINCT turbine) FILTER (WHERE value > 120), count(*)", "+00:00", true),
        (
            "site",
            "sum(value::real), sum(turbine), sum(turbine::bigint), avg(turbine)",
            "+00:00",
            true,
        ),
        ("site", "sum(round(value::numeric, 1)), max(value::text)", "+00:00", true),
        ("site", "last(value, turbine), last(sensor, time), last(value > 9, time)", "+00:00", true),
        ("site", "avg(value) FILTER (WHERE turbine < 2), bool_or(value > 125)", "+00:00", true),
        (
            "site",
            "corr(value, turbine), regr_count(value, turbine), bit_or(turbine)",
            "+00:00",
            true,
        ),
        (
            "site",
            "var_pop(value) FILTER (WHERE turbine = 1), approx_distinct(sensor)",
            "+00:00",
            true,
        ),
        (
            epoch,
            "approx_percentile_cont(0.9) WITHIN GROUP (ORDER BY CASE WHEN value > 5 THEN value END)",
            "+00:00",
            true,
        ),
        (
            "sensor",
            "sum(CASE WHEN value BETWEEN 20 AND 80 THEN 1 ELSE 0 END),
             sum(CASE WHEN turbine = 2 THEN value ELSE 0 END),
             avg(CASE WHEN value <> 0 THEN 1 / value END), count(*) FILTER (WHERE value < -1)",
            "+00:00",
            true,
        ),
    ] {
        let sql = format!(
            "SELECT * FROM (SELECT {key}, {function} FROM readings r WHERE sensor < 's4' GROUP BY 1) a
             ORDER BY 1"
        );
        let settings = Settings { time_zone: zone.into(), ..Settings::default() };
        let plan = cluster.try_rows(&format!("EXPLAIN {sql}"), &settings).await.unwrap().join("\n");
        assert_eq!(plan.contains("| Totals"), is_pushed_down, "{sql}\n{plan}");
        let general = Settings { distribute: Distribute::On, ..settings.clone() };
        let expected = cluster.try_rows(&sql, &general).await.unwrap();
        assert_eq!(cluster.try_rows(&sql, &settings).await.unwrap(), expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_condition_that_fits_no_filter_is_checked_by_the_store_if_it_is_bounded() {
    let cluster = TestCluster::with_readings(20).await;
    let (each, present) = ("date_bin('1 second', time), turbine, sensor", "value IS NOT NULL");
    let pivot = "site, avg(value) FILTER (WHERE sensor = 's1')";
    for (items, condition, keys, is_pushed_down) in [
        ("site, avg(value)", "site LIKE 'a_site%3'", "1", true),
        ("sensor, count(*)", "sensor ~ '[135]$' AND upper(sensor) <> 'S3'", "1", true),
        ("turbine, sensor, last(value, time)", "turbine = 1 OR sensor = 's1'", "1, 2", true),
        ("site, count(DISTINCT turbine)", "turbine % 2 = 0", "1", true),
        ("site, last_value(value ORDER BY time)", "sensor ILIKE 'S_'", "1", true),
        (pivot, "sensor ~ '[12]' AND value IS NOT NULL", "1", true),
        (&format!("{each}, count(*), count(value), min(value)"), present, "1, 2, 3", true),
        (&format!("{each}, count(DISTINCT site)"), present, "1, 2, 3", true),
        ("count(*), sum(value)", present, "()", true),
        ("turbine, avg(value)", "sensor ~ '[135]$'", "1", true),
        ("turbine, sensor, last(value, time)", present, "1, 2", true),
        ("turbine, avg(value)", "turbine < 3 OR value IS NOT NULL", "1", true),
        ("turbine, count(*)", "value IS NULL", "1", true),
        ("turbine, count(*)", "value NOT BETWEEN 5 AND 90 AND value <> 100", "1", true),
        ("turbine, stddev(value)", "value IN (1, 2, 3.5) OR NOT value <= 70", "1", true),
        ("turbine, max(value)", "value < 'NaN' AND value >= -0.0 AND abs(value) < 50", "1", true),
        (
            "count(DISTINCT value), sum(CASE WHEN value > 0 THEN 1 ELSE 0 END)",
            "value > 1e9",
            "()",
            true,
        ),
        ("count(*), stddev(value), bool_and(value > 0)", "value > 1e9", "()", true),
        ("turbine, count(*)", "length(repeat(site, value::int)) > 90", "1", false),
    ] {
        let keys = format!("GROUP BY {keys}").replace("GROUP BY ()", "");
        let sql = format!("SELECT {items} FROM readings r WHERE ({condition}) {keys} ORDER BY 1");
        let plan = cluster.rows(&format!("EXPLAIN {sql}")).await.join("\n");
        assert_eq!(plan.contains("| Totals"), is_pushed_down, "{sql}\n{plan}");
        let expected = cluster.try_rows(&sql, &staged()).await.unwrap();
        assert!(!expected.is_empty(), "{sql}");
        for _ in 0..3 {
            assert_eq!(cluster.rows(&sql).await, expected, "{sql}");
        }
    }
}

/// A formula of tags is worked out for every series that the filter leaves, rows or no rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_formula_fails_a_query_only_if_one_of_its_rows_fails_it() {
    let cluster = TestCluster::with_readings(20).await;
    let sql = |condition| {
        format!("SELECT 6 / (turbine - 3), count(*) FROM readings WHERE {condition} GROUP BY 1")
    };
    assert!(cluster.rows(&sql("value > 1e9")).await.is_empty());
    assert_eq!(cluster.error(&sql("value < 1e9")).await.kind, ErrorKind::DivisionByZero);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_window_that_keeps_only_the_latest_rows_reads_only_those() {
    let cluster = TestCluster::with_readings(20).await;
    for (window, kept, is_pushed_down) in [
        ("row_number() OVER (PARTITION BY turbine, sensor ORDER BY time DESC)", "n = 1", true),
        ("row_number() OVER (ORDER BY time DESC, value DESC)", "value > 1 AND n = 1", true),
        ("rank() OVER (PARTITION BY site ORDER BY time DESC)", "n = 1", true),
        ("row_number() OVER (PARTITION BY site ORDER BY time DESC)", "n = 40", false),
        ("row_number() OVER (PARTITION BY site ORDER BY time DESC)", "n = 1 OR value < 1", false),
        ("row_number() OVER (PARTITION BY site ORDER BY time)", "n = 1", false),
        ("row_number() OVER (PARTITION BY value ORDER BY time DESC)", "n = 1", false),
        ("ntile(3) OVER (PARTITION BY site ORDER BY time DESC)", "n = 1", false),
        (
            "count(*) OVER (PARTITION BY site ORDER BY time DESC ROWS 50 PRECEDING),
             row_number() OVER (PARTITION BY site ORDER BY time DESC)",
            "n = 1",
            false,
        ),
    ] {
        let sql = format!(
            "SELECT * FROM (SELECT *, {window} AS n FROM readings WHERE turbine > 2) a
             WHERE {kept} ORDER BY time, turbine, sensor"
        );
        let plan = cluster.rows(&format!("EXPLAIN {sql}")).await.join("\n");
        assert_eq!(plan.contains("| Totals"), is_pushed_down, "{sql}\n{plan}");
        assert_eq!(Ok(cluster.rows(&sql).await), cluster.try_rows(&sql, &staged()).await, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn replicas_refuse_a_query_that_had_its_snapshot_before_a_forced_recovery() {
    let cluster = TestCluster::with_readings(2).await;
    // This cluster lets any pin pass, as a real one does until the recovery.
    let snapshot = Some(cluster.engine.cluster().snapshot(None).await.unwrap().id());
    cluster.world.change(trefoil_catalog::Change::Recover).unwrap();
    let began_before = Settings { snapshot, ..Settings::default() };
    let refusal = cluster.try_rows("SELECT sum(value) FROM readings", &began_before).await;
    assert_eq!(refusal.unwrap_err().kind, trefoil_model::ErrorKind::SnapshotTooOld);
}

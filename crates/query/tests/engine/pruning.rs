//! What a `WHERE` clause becomes, and where it is sent.

use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::ErrorKind;
use trefoil_router::Policy;

use crate::cluster::{NOW, TestCluster, lines, on_layout};

/// The rest of each line that starts with `label`.
fn said<'a>(plan: &'a [String], label: &str) -> Vec<&'a str> {
    plan.iter().filter_map(|line| line.trim_start().strip_prefix(label)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn predicates_become_filters_that_lose_no_row() {
    const EXACT: bool = true;
    let cluster = TestCluster::with_readings(130).await;
    let from_9 = "time >= '2030-01-01T00:09:00Z'";
    let until_9 = "time <= '2030-01-01T00:08:59.999999Z'";
    for (predicate, filter, exact) in [
        (
            "sensor = 's1' AND turbine IN (5, 3, 4, 9)",
            "turbine in (3, 4, 5, 9) and sensor in ('s1')",
            EXACT,
        ),
        ("sensor = 's1' OR 's2' = sensor", "sensor in ('s1', 's2')", EXACT),
        ("sensor <> 's1'", "(sensor < 's1' or sensor > 's1')", EXACT),
        ("turbine NOT BETWEEN 2 AND 20", "(turbine < 2 or turbine > 20)", EXACT),
        ("turbine < 5000000000", "(turbine < 5000000000)", EXACT),
        ("sensor = ANY(ARRAY['s1', 's2'])", "sensor in ('s1', 's2')", EXACT),
        ("region LIKE 'no%'", "(region >= 'no' and region < 'np')", EXACT),
        ("region NOT LIKE 'no%'", "(region < 'no' or region >= 'np')", EXACT),
        ("region LIKE 'no_t%'", "(region >= 'no' and region < 'np') and region LIKE no_t%", EXACT),
        ("region NOT LIKE 'no_x%'", "region NOT LIKE no_x%", EXACT),
        ("region ILIKE 'NO%'", r#"~~*(region, Utf8View("NO%"))"#, EXACT),
        ("sensor NOT IN ('s1', 's2', 's3', 's4', NULL)", "false", EXACT),
        ("turbine = 1 OR sensor = 's1'", "turbine = 1 OR sensor = s1", EXACT),
        (
            "(turbine = 1 AND value > 9) OR (turbine = 2 AND sensor = 's1')",
            "turbine in (1, 2)",
            !EXACT,
        ),
        ("time >= '2030-01-01T00:09:00Z'", from_9, EXACT),
        ("time < '2030-01-01 01:09:00+01'", until_9, EXACT),
        ("time >= timestamp '2030-01-01 00:09:00'", from_9, EXACT),
        ("time > timestamptz '2030-01-01 00:08:59.9999994Z'", from_9, EXACT),
        ("time >= to_timestamp(1893456540)", from_9, EXACT),
        ("time >= date_trunc('minute', now()) - interval '1 minute'", from_9, EXACT),
        ("time >= date '2030-01-01'", "time >= '2030-01-01T00:00:00Z'", EXACT),
        ("date_bin('1 minute', time) > '2030-01-01T00:08:00Z'", from_9, EXACT),
        ("date_trunc('minute', time) < '2030-01-01T00:08:30Z'", until_9, EXACT),
        ("floor(extract(epoch from time) / 60) * 60 >= 1893456500", from_9, EXACT),
        ("extract(epoch from time) >= 1893456540", from_9, EXACT),
        ("time + interval '1 minute' >= '2030-01-01T00:10:00Z'", from_9, EXACT),
        ("extract(second from time) >= 30", "none", !EXACT),
    ] {
        let sql = format!("SELECT count(*) FROM readings WHERE {predicate}");
        let plan = cluster.rows(&format!("EXPLAIN {sql}")).await;
        assert_eq!(said(&plan, "filter: "), [filter], "{predicate}: {plan:#?}");
        assert_eq!(
            filter == "false" || !plan.concat().contains("where=["),
            exact,
            "{predicate}: {plan:#?}"
        );
        let unpruned = format!("SELECT count(*) FILTER (WHERE {predicate}) FROM readings");
        assert_eq!(cluster.rows(&sql).await, cluster.rows(&unpruned).await, "{predicate}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_scalar_subquery_prunes_as_a_literal_does() {
    let cluster = TestCluster::with_readings(5).await;
    let sql = "EXPLAIN SELECT * FROM readings WHERE time >= (SELECT max(time) FROM readings)";
    let plan = cluster.rows(sql).await;
    assert_eq!(said(&plan, "filter: "), ["none", "time >= '2030-01-01T00:09:59Z'"]);
    let of_no_rows = "SELECT (SELECT turbine FROM readings WHERE site = 'nowhere')";
    assert_eq!(cluster.rows(of_no_rows).await, ["null"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn parameters_prune_as_literals_do() {
    let cluster = TestCluster::with_readings(310).await;
    let sql = "EXPLAIN SELECT value FROM readings WHERE site = $1 AND time >= $2 LIMIT $3";
    let since = ScalarValue::TimestampMicrosecond(Some(NOW - 60_000_000), Some("+00:00".into()));
    for since in [since, "2030-01-01 00:09:00+00".into()] {
        let parameters = vec!["x".into(), since, 5i64.into()];
        let plan = lines(&cluster.batches(sql, parameters, &Settings::default()).await.unwrap());
        assert_eq!(said(&plan, "filter: "), ["time >= '2030-01-01T00:09:00Z' and site in ('x')"]);
        assert_eq!(said(&plan, "partitions: "), ["1 of 8"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_kind_of_query_goes_to_the_layout_that_reads_least() {
    let cluster = TestCluster::with_readings(200).await;
    for (predicate, best) in [
        ("time > now() - interval '10 seconds'", "by_time"),
        ("region = 'north' AND turbine = 1", "by_region"),
        ("sensor = 's5'", "by_sensor"),
    ] {
        let sql = format!("SELECT avg(value) FROM readings WHERE {predicate}");
        let scanning = Settings { shortcuts: false, ..Settings::default() };
        let plan = cluster.try_rows(&format!("EXPLAIN ANALYZE {sql}"), &scanning).await.unwrap();
        assert_eq!(said(&plan, "chosen: "), [best], "{plan:#?}");
        let read = said(&plan, "blocks read: ")[0];
        assert!(plan.contains(&format!("  {best}: {read} blocks estimated")), "{plan:#?}");

        let other = if best == "by_time" { "by_sensor" } else { "by_time" };
        cluster.try_rows(&sql, &Settings { shortcuts: false, ..on_layout(other) }).await.unwrap();
        let last = "SELECT layouts, blocks FROM system.queries WHERE state = 'finished'
                    ORDER BY id DESC LIMIT 1";
        let last = cluster.rows(last).await.remove(0);
        let blocks = last.strip_prefix(&format!("{other}|")).expect(&last);
        assert!(blocks.parse::<u64>().unwrap() > read.parse().unwrap(), "{last} against {read}");
    }
    let unknown = cluster.try_rows("SELECT * FROM readings", &on_layout("by_moon")).await;
    assert_eq!(unknown.unwrap_err().kind, ErrorKind::UndefinedObject);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn estimates_for_a_value_that_is_absent_do_not_mislead_the_next_query() {
    let cluster = TestCluster::with_readings(60).await;
    for (column, values, best) in [
        ("sensor", &["'none'", "'s1'", "'none'", "'s2'"][..], "by_sensor"),
        ("turbine", &["0", "5", "10", "15", "20"], "by_region"),
    ] {
        for value in values {
            // By the estimates alone: on a busy machine, lag outweighs a difference of a few blocks.
            let settings = Settings { routing: Policy::FewestBlocks, ..Settings::default() };
            let sql = format!("SELECT sum(value) FROM readings WHERE {column} = {value}");
            cluster.try_rows(&sql, &settings).await.unwrap();
        }
        let used = format!(
            "SELECT DISTINCT layouts FROM system.queries WHERE blocks > 0 AND sql LIKE '%{column} =%'"
        );
        assert_eq!(cluster.rows(&used).await, [best]);
    }
}

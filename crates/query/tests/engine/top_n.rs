//! Queries that want only the first or the last rows in time.

use trefoil_cluster::{Distribute, Settings};

use crate::cluster::{LAYOUTS, TestCluster, on_layout};

async fn blocks_read(cluster: &TestCluster, sql: &str) -> u64 {
    let scanning = Settings { shortcuts: false, ..Settings::default() };
    let plan = cluster.try_rows(&format!("EXPLAIN ANALYZE {sql}"), &scanning).await.unwrap();
    let counts = plan.iter().filter_map(|line| line.trim().strip_prefix("blocks read: "));
    counts.map(|count| count.parse::<u64>().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_ends_of_a_large_table_are_read_without_its_middle() {
    const SHORT: bool = true;
    let cluster = TestCluster::with_readings(1300).await;
    let whole = blocks_read(&cluster, "SELECT sum(value) FROM readings").await;
    for (sql, is_short) in [
        ("SELECT * FROM {} LIMIT 10", SHORT),
        ("SELECT * FROM {} ORDER BY time DESC LIMIT 10", SHORT),
        ("SELECT value, time AS t FROM {} ORDER BY t DESC, value DESC LIMIT 5 OFFSET 500", SHORT),
        ("SELECT value FROM {} WHERE time > '2029-12-31 23:50' ORDER BY time LIMIT 300", SHORT),
        ("SELECT max(time) FROM {}", SHORT),
        ("SELECT min(time) FROM {} WHERE value > 100", SHORT),
        ("SELECT sum(value) FROM (SELECT * FROM {} ORDER BY time DESC LIMIT 9) last", SHORT),
        // The first cut leaves too few rows, and then every cut does.
        ("SELECT * FROM {} WHERE value > 125.5 ORDER BY time DESC LIMIT 20", !SHORT),
        ("SELECT * FROM {} WHERE value = 126 ORDER BY time DESC LIMIT 200", !SHORT),
        ("SELECT max(time) FROM {} WHERE value < 0", !SHORT),
        // These need every row.
        ("SELECT min(time), max(time) FROM {}", !SHORT),
        ("SELECT max(time) FILTER (WHERE time < '2030-01-01') FROM {}", !SHORT),
        ("SELECT time, count(*) OVER () FROM {} ORDER BY time LIMIT 3", !SHORT),
        ("SELECT DISTINCT time FROM {} ORDER BY time DESC LIMIT 30", !SHORT),
        ("SELECT value AS time FROM {} ORDER BY time DESC LIMIT 30", !SHORT),
    ] {
        let disguised = "(SELECT time + interval '1 second' - interval '1 second' AS time,
                          region, site, turbine, sensor, value FROM readings) r";
        let expected = cluster.rows(&sql.replace("{}", disguised)).await;
        let sql = sql.replace("{}", "readings r");
        assert_eq!(cluster.rows(&sql).await, expected, "{sql}");
        if is_short {
            let staged = Settings { distribute: Distribute::On, ..Settings::default() };
            for settings in LAYOUTS.map(on_layout).iter().chain([&staged]) {
                assert_eq!(cluster.try_rows(&sql, settings).await.unwrap(), expected, "{sql}");
            }
            let blocks = blocks_read(&cluster, &sql).await;
            assert!(blocks < whole / 2, "{sql} read {blocks} of {whole} blocks");
        }
    }

    let bare = "SELECT value, sensor FROM readings LIMIT 10";
    let in_order = bare.replace("LIMIT", "ORDER BY time, value, sensor LIMIT");
    assert_eq!(cluster.rows(bare).await, cluster.rows(&in_order).await);
    assert!(blocks_read(&cluster, bare).await < whole / 2);

    // By value, no summary or tile can answer these, so their blocks show what was read.
    let buckets = "SELECT date_bin('1 second', time) AS t, avg(abs(value)) FROM readings";
    for rest in [
        "GROUP BY 1 ORDER BY 1 DESC LIMIT 5",
        "WHERE time < '2030-01-01 00:03' GROUP BY 1, site ORDER BY 1 DESC, 2 LIMIT 9 OFFSET 20",
        "GROUP BY 1 HAVING extract(second FROM min(time)) = 7 ORDER BY 1 DESC LIMIT 1",
        "WHERE time > '2029-12-31 23:50' GROUP BY 1 ORDER BY 1 LIMIT 3",
    ] {
        let (sql, scanning) =
            (format!("{buckets} {rest}"), Settings { shortcuts: false, ..Settings::default() });
        let found = cluster.try_rows(&sql, &scanning).await.unwrap();
        let last =
            "SELECT blocks FROM system.queries WHERE state <> 'running' ORDER BY id DESC LIMIT 1";
        let blocks: u64 = cluster.rows(last).await[0].parse().unwrap();
        assert!(blocks < whole / 2, "{sql} read {blocks} of {whole} blocks");
        let in_full = Settings { plan_cache: false, ..scanning };
        assert_eq!(found, cluster.try_rows(&sql, &in_full).await.unwrap(), "{sql}");
    }
}

//! A replica that is late, without having failed, is overtaken, avoided, and later trusted again.

use std::time::Duration;

use trefoil_model::NodeId;

use crate::cluster::{Fault, TestCluster};

const QUERIES: [&str; 3] = [
    "SELECT count(*), sum(value) FROM readings",
    "SELECT sensor, count(*), stddev(value) FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT time, turbine, value FROM readings WHERE sensor = 's3' ORDER BY 1, 2",
];
const PATIENCE: Duration = Duration::from_secs(60);

async fn hedging_after(tolerated_wait: Duration) -> TestCluster {
    let cluster = TestCluster::hedging_after(tolerated_wait, 1 << 30).await;
    cluster.create_readings(10).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_hedge_overtakes_a_node_that_is_silent_and_never_suspected() {
    for sql in QUERIES {
        // So long that the first query leaves no replica looking late, and so unfit for a hedge.
        let cluster = hedging_after(Duration::from_secs(1)).await;
        let expected = cluster.rows(sql).await;
        cluster.link(2).freeze();
        let found = tokio::time::timeout(PATIENCE, cluster.rows(sql)).await;
        assert_eq!(found.expect("only a hedge can end it"), expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_that_stays_silent_is_overtaken_even_by_replicas_that_have_been_late() {
    // So short that every replica looks late after the first query.
    let cluster = hedging_after(Duration::ZERO).await;
    let expected = cluster.rows(QUERIES[0]).await;
    cluster.link(2).freeze();
    let found = tokio::time::timeout(PATIENCE, cluster.rows(QUERIES[0])).await;
    assert_eq!(found.expect("only a hedge can end it"), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn hedges_that_race_their_requests_count_each_row_once() {
    let (patient, eager) =
        (TestCluster::with_readings(10).await, hedging_after(Duration::ZERO).await);
    for sql in QUERIES {
        let expected = patient.rows(sql).await;
        for found in futures::future::join_all((0..30).map(|_| eager.rows(sql))).await {
            assert_eq!(found, expected, "{sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_late_replica_is_avoided_until_probes_find_it_prompt() {
    let cluster = hedging_after(Duration::from_millis(20)).await;
    let explain = format!("EXPLAIN {}", QUERIES[0]);
    let is_chosen = async || {
        let plan = cluster.rows(&explain).await.concat();
        let nodes = plan.split("nodes=[").nth(1).unwrap().split(']').next().unwrap();
        nodes.contains('2')
    };
    assert!(is_chosen().await);
    cluster.world.afflict(Fault::Hang, |_, holder| holder == NodeId(2));
    let avoided = async {
        while is_chosen().await {
            cluster.rows(QUERIES[0]).await;
        }
    };
    tokio::time::timeout(PATIENCE, avoided).await.expect("it is avoided");

    // From here on no query is sent to any replica.
    cluster.world.faults.lock().clear();
    let trusted = async {
        while !is_chosen().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, trusted).await.expect("it is trusted again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_replica_that_lags_says_so_and_is_left_without_a_hedge_or_a_wait() {
    let cluster = hedging_after(Duration::from_secs(90)).await;
    let expected = cluster.rows(QUERIES[0]).await;
    cluster.world.afflict(Fault::Lag, |_, holder| holder == NodeId(2));
    assert_eq!(cluster.rows(QUERIES[0]).await, expected);
    // One that had been waited for in vain would count as failed, and not be asked again so soon.
    let asked = cluster.world.hangs.lock().values().sum::<usize>();
    assert_eq!(cluster.rows(QUERIES[0]).await, expected);
    assert_eq!((asked > 0, cluster.world.hangs.lock().values().sum::<usize>()), (true, 2 * asked));
}

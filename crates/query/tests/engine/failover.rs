//! A failed replica or node costs time, or at worst the query, but never a row too few or too many.

use std::sync::atomic::Ordering::SeqCst;

use futures::StreamExt;
use trefoil_cluster::{Distribute, Settings};
use trefoil_model::{ErrorKind, NodeId};
use trefoil_sql::Query;

use crate::cluster::{Fault, TestCluster, on_layout, until};

const TOTALS: &str = "SELECT count(*), sum(value) FROM readings";

fn on_node(node: u32) -> impl Fn(trefoil_model::PartitionId, NodeId) -> bool {
    move |_, holder| holder == NodeId(node)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_dead_node_is_gone_round_unless_its_layout_is_insisted_on() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    cluster.link(2).cut();
    assert_eq!(cluster.rows(TOTALS).await, expected);
    let error = cluster.try_rows(TOTALS, &on_layout("by_sensor")).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_sound_replica_of_each_partition_is_enough() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    let table = cluster.engine.cluster().catalog().tables.values().next().unwrap().clone();
    let rotten = Fault::Fail(ErrorKind::Corrupt.error("a bad checksum"));
    // Every node now fails for some partition, and is the only hope of another.
    cluster.world.afflict(rotten.clone(), |id, node| {
        let partition = table.partitions().find(|partition| partition.id == id).unwrap();
        partition.replicas.iter().any(|replica| replica.member.node == node && replica.layout < 2)
    });
    assert_eq!(cluster.rows(TOTALS).await, expected);

    cluster.world.afflict(rotten, |_, _| true);
    let error = cluster.error(TOTALS).await;
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.ends_with("a bad checksum"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reply_that_breaks_off_is_not_counted() {
    let sql = "SELECT time, turbine, sensor, value FROM readings";
    // Which of the other nodes are asked for that many rows depends on the placement.
    let mut cuts = 0;
    for node in [2, 3] {
        let cluster = TestCluster::with_readings(300).await;
        let mut expected = cluster.rows(sql).await;
        cluster.link(node).cut_after(400_000);
        let mut found = cluster.rows(sql).await;
        cuts += usize::from(cluster.link(node).is_cut());
        expected.sort();
        found.sort();
        assert!(found == expected, "{} rows instead of {}", found.len(), expected.len());
    }
    assert!(cuts > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_long_reply_that_breaks_off_restarts_the_query_unless_it_draws_below_its_select_list() {
    let cluster = TestCluster::with_readings(300).await;
    let padding = "x".repeat(798);
    let wide = &format!("SELECT time, nullif(sensor, '') || '{padding}' AS padding FROM readings");
    // The window keeps the aggregate out of the leaf, and holds the answer back until the end.
    let counted = format!("SELECT max(n) FROM (SELECT count(padding) OVER () n FROM ({wide}) a) b");
    // By price, these rows would come from a layout of which node 3 has too few to reach the cut.
    let by_blocks = trefoil_cluster::Settings {
        routing: trefoil_router::Policy::FewestBlocks,
        ..Default::default()
    };
    cluster.link(3).cut_after(12 << 20);
    assert_eq!(cluster.try_rows(&counted, &by_blocks).await.unwrap(), ["72000"]);
    assert!(cluster.link(3).is_cut());

    let cluster = TestCluster::with_readings(300).await;
    cluster.link(3).cut_after(12 << 20);
    let mut found = cluster.try_rows(wide, &by_blocks).await.unwrap();
    assert!(cluster.link(3).is_cut());
    let mut expected = cluster.rows(wide).await;
    found.sort();
    expected.sort();
    assert!(found == expected, "{} rows instead of {}", found.len(), expected.len());

    let cluster = TestCluster::with_readings(300).await;
    cluster.link(3).cut_after(12 << 20);
    let drawn = format!("SELECT *, random() FROM ({wide}) a UNION ALL SELECT now(), '', 0");
    let error = cluster.try_rows(&drawn, &by_blocks).await.unwrap_err();
    assert_eq!((error.kind, error.advice()), (ErrorKind::Unavailable, "Run the query again."));
}

fn by_blocks() -> Settings {
    Settings { routing: trefoil_router::Policy::FewestBlocks, ..Settings::default() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_answer_with_random_values_goes_on_with_each_row_once() {
    // Only the value that is drawn for tells these rows apart.
    let row = "(extract(epoch FROM time)::bigint % 1000 * 1000 + turbine) * 2";
    let padded = format!("nullif(sensor, '') || '{}'", "x".repeat(798));
    let query = |draw| format!("SELECT {padded}, {row} + floor({draw})::bigint FROM readings");
    let cluster = TestCluster::with_readings(300).await;
    cluster.link(3).cut_after(12 << 20);
    let mut found = cluster.try_rows(&query("random()"), &by_blocks()).await.unwrap();
    assert!(cluster.link(3).is_cut());
    let mut expected = cluster.rows(&query("0.5")).await;
    found.sort();
    expected.sort();
    assert!(found == expected, "{} rows instead of {}", found.len(), expected.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "is older than the horizon")]
async fn a_long_answer_survives_the_loss_of_a_node_when_its_snapshot_has_become_old() {
    // Node 3 has far more of it than the buffers on its way can hold.
    let column = |nth| format!("nullif(sensor, '{nth}') || '{}'", "x".repeat(798));
    let sql = format!("SELECT {} FROM readings", Vec::from_iter((0..8).map(column)).join(", "));
    let cluster = TestCluster::with_readings(300).await;
    let answer = cluster.engine.run(&Query::new(&sql), Vec::new(), &by_blocks()).await;
    let mut batches = answer.unwrap().batches;
    batches.next().await.unwrap().unwrap();
    cluster.world.pass(std::time::Duration::from_secs(20 * 60));
    cluster.write_readings(-20..-19).await;
    cluster.link(3).cut();
    while let Some(batch) = batches.next().await {
        batch.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_last_replica_that_is_left_is_asked_again_if_its_node_is_back() {
    let (sql, only) = ("SELECT time, turbine, sensor, value FROM readings", on_layout("by_sensor"));
    let cluster = TestCluster::with_readings(300).await;
    let mut expected = cluster.rows(sql).await;
    cluster.link(2).break_once();
    let mut found = cluster.try_rows(sql, &only).await.unwrap();
    assert!(!cluster.link(2).is_to_break());
    expected.sort();
    found.sort();
    assert!(found == expected, "{} rows instead of {}", found.len(), expected.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_frozen_node_is_given_up_once_it_is_suspect() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    cluster.world.afflict(Fault::Freeze, on_node(2));
    let (found, ()) = tokio::join!(cluster.rows(TOTALS), async {
        until("the node is asked", || cluster.link(2).is_frozen()).await;
        cluster.world.suspects.lock().insert(NodeId(2));
    });
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_replica_that_never_reaches_its_fence_is_passed_over() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    cluster.world.afflict(Fault::Hang, on_node(2));
    assert_eq!(cluster.rows(TOTALS).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn replicas_that_are_all_behind_take_turns_and_a_suspect_is_not_waited_for() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    cluster.link(2).freeze();
    cluster.world.suspects.lock().insert(NodeId(2));
    cluster.world.afflict(Fault::Hang, |_, _| true);
    let (found, ()) = tokio::join!(cluster.rows(TOTALS), async {
        let is_asked_again = || cluster.world.hangs.lock().values().any(|&hangs| hangs > 2);
        until("a replica has been passed over twice", is_asked_again).await;
        cluster.world.faults.lock().clear();
    });
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_replica_that_stays_behind_for_long_outlasts_one_that_is_down() {
    let cluster = TestCluster::with_readings(10).await;
    let expected = cluster.rows(TOTALS).await;
    cluster.link(2).cut();
    cluster.world.suspects.lock().insert(NodeId(2));
    cluster.world.afflict(Fault::Behind(4), |_, _| true);
    assert_eq!(cluster.rows(TOTALS).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lost_stage_is_run_again_at_the_same_snapshot() {
    let cluster = TestCluster::with_readings(10).await;
    let sql = "SELECT sensor, count(*), sum(value) FROM readings GROUP BY 1 ORDER BY 1";
    let staged = Settings { distribute: Distribute::On, ..Settings::default() };
    let expected = cluster.rows(sql).await;
    cluster.world.afflict(Fault::Freeze, on_node(2));
    let (found, ()) = tokio::join!(cluster.try_rows(sql, &staged), async {
        until("the stage has begun", || cluster.link(2).is_frozen()).await;
        cluster.write_readings(-20..-19).await;
        cluster.link(2).cut();
    });
    assert_eq!(found, Ok(expected));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_frozen_stage_is_given_up_once_its_node_is_suspect() {
    let cluster = TestCluster::with_readings(10).await;
    let staged = Settings { distribute: Distribute::On, ..Settings::default() };
    let expected = cluster.rows(TOTALS).await;
    cluster.world.afflict(Fault::Freeze, on_node(2));
    let (found, ()) = tokio::join!(cluster.try_rows(TOTALS, &staged), async {
        until("the stage has begun", || cluster.link(2).is_frozen()).await;
        cluster.world.suspects.lock().insert(NodeId(2));
    });
    assert_eq!(found, Ok(expected));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dropping_an_answer_stops_the_work_on_every_node() {
    let cluster = TestCluster::with_readings(10).await;
    cluster.world.afflict(Fault::Hang, |_, _| true);
    let hanging = || cluster.world.hanging.load(SeqCst);
    for (distribute, plan_cache) in
        [(Distribute::Off, true), (Distribute::Off, false), (Distribute::On, true)]
    {
        // With one layout there is no other replica to pass on to, so only cancelling ends the wait.
        let settings = Settings { distribute, plan_cache, ..on_layout("by_time") };
        // A query that is run from a template has its rows by the time that it gives an answer.
        let first_batch = async {
            let answer = cluster.engine.run(&Query::new(TOTALS), Vec::new(), &settings).await;
            answer.unwrap().batches.next().await
        };
        tokio::select! {
            _ = first_batch => panic!("no replica has answered"),
            () = until("every partition is asked", || hanging() == 4) => {}
        }
        until("the work stops", || hanging() == 0).await;
    }
    let states = cluster.rows("SELECT state FROM system.queries ORDER BY id").await;
    assert_eq!(states, ["cancelled", "cancelled", "cancelled", "running"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn errors_and_panics_on_replicas_reach_the_client_as_they_are() {
    let cluster = TestCluster::with_readings(10).await;
    for distribute in [Distribute::Off, Distribute::On] {
        let settings = Settings { distribute, ..Settings::default() };
        let error = async |sql| cluster.try_rows(sql, &settings).await.unwrap_err();
        let division = error("SELECT sum(1 / (turbine - 20)) FROM readings").await;
        assert_eq!(division.kind, ErrorKind::DivisionByZero);

        let too_old = ErrorKind::SnapshotTooOld.error("too old").with_hint("Be quicker.");
        cluster.world.afflict(Fault::Fail(too_old.clone()), on_node(3));
        assert_eq!(error(TOTALS).await, too_old);
        cluster.world.afflict(Fault::Panic, on_node(3));
        assert!(error(TOTALS).await.message.contains("a replica has a bug"));
        cluster.world.faults.lock().clear();
        assert!(cluster.try_rows(TOTALS, &settings).await.is_ok());
    }
}

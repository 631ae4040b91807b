//! More queries than a node can take: the excess is refused, and each class has its own budget.

use futures::FutureExt;
use futures::future::join_all;
use trefoil_cluster::{Distribute, Settings};
use trefoil_model::ErrorKind;
use trefoil_sql::Query;

use crate::cluster::TestCluster;

const COUNT: &str = "SELECT count(*) FROM readings";

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flood_is_refused_and_the_node_recovers_by_itself() {
    let cluster = TestCluster::with_readings(3).await;
    let (query, settings) = (Query::new(COUNT), Settings::default());
    // Nobody reads these answers, so none of the queries ends.
    let flood = (0..10_000).map(|_| cluster.engine.run(&query, Vec::new(), &settings));
    let outcomes = join_all(flood).await;
    let refusals: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    assert!((5_000..10_000).contains(&refusals.len()), "{}", refusals.len());
    assert_eq!(refusals.iter().find(|error| error.kind != ErrorKind::Overloaded), None);
    drop(outcomes);
    assert_eq!(cluster.rows(COUNT).await, ["720"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn panels_pass_the_analysts_who_are_waiting() {
    let cluster = TestCluster::with_readings(3).await;
    let study = Query::new("SELECT stddev(value) FROM readings");
    let staged = Settings { distribute: Distribute::On, ..Settings::default() };
    let studies = (0..1_000).map(|_| cluster.engine.run(&study, Vec::new(), &staged));
    let mut studies = Box::pin(join_all(studies));
    assert!(studies.as_mut().now_or_never().is_none());
    tokio::select! {
        _ = studies => panic!("the analysts had no budget"),
        rows = cluster.rows(COUNT) => assert_eq!(rows, ["720"]),
    }
}

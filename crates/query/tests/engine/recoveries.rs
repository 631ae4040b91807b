//! What a client is told when a forced recovery ends the snapshot that it reads at.

use std::sync::Arc;
use std::time::Instant;

use futures::TryStreamExt;
use trefoil_catalog::Change;
use trefoil_model::{Client, ErrorKind, FIRST_USER, Protocol, Result};
use trefoil_session::{Budget, Outcome, Session};
use trefoil_sql::statement::Statement;

use crate::cluster::{Fault, TestCluster, lines};

const COUNT: &str = "SELECT count(*) FROM readings";

fn connect(cluster: &TestCluster) -> Session {
    let catalog = cluster.engine.cluster().catalog();
    let user = catalog.users.get(FIRST_USER).unwrap();
    let client = Client {
        user: FIRST_USER.into(),
        user_id: user.id,
        password_id: user.password_id,
        outlives_password: true,
        role: None,
        address: ([127, 0, 0, 1], 1).into(),
        protocol: Protocol::Postgres,
    };
    Session::new(cluster.engine.clone(), Budget::new(1 << 26), Arc::new(client))
}

async fn run(session: &mut Session, sql: &str) -> Result<Vec<String>> {
    let statement = Statement::parse_all(sql)?.remove(0);
    match session.execute(&statement, &[], &[], Instant::now()).await? {
        Outcome::Rows(answer) | Outcome::CopyOut(answer, _) => {
            Ok(lines(&answer.batches.try_collect::<Vec<_>>().await?))
        }
        _ => Ok(Vec::new()),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_statement_that_a_recovery_overtakes_can_be_sent_again_unless_it_was_pinned() {
    for sql in [
        COUNT,
        "SELECT * FROM readings",
        "SELECT (SELECT max(value) FROM readings)",
        "COPY readings TO STDOUT",
        "INSERT INTO readings SELECT * FROM readings",
        "BACKUP TO '/backups'",
    ] {
        let cluster = TestCluster::with_readings(3).await;
        let mut session = connect(&cluster);
        cluster.world.afflict(Fault::AwaitRecovery, |_, _| true);
        let refusal = run(&mut session, sql).await.unwrap_err();
        assert_eq!(session.fail(refusal.clone()).kind, ErrorKind::Unavailable, "{sql}: {refusal}");
        run(&mut session, sql).await.unwrap();
    }

    let cluster = TestCluster::with_readings(3).await;
    let mut session = connect(&cluster);
    let pin = run(&mut session, "SELECT trefoil_snapshot()").await.unwrap().remove(0);
    run(&mut session, &format!("SET trefoil.snapshot = {pin}")).await.unwrap();
    cluster.world.afflict(Fault::AwaitRecovery, |_, _| true);
    assert_eq!(run(&mut session, COUNT).await.unwrap_err().kind, ErrorKind::SnapshotTooOld);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_connection_that_allows_stale_reads_takes_a_new_snapshot_after_a_recovery() {
    let cluster = TestCluster::with_readings(3).await;
    let mut session = connect(&cluster);
    run(&mut session, "SET trefoil.max_staleness = '10min'").await.unwrap();
    assert_eq!(run(&mut session, COUNT).await.unwrap(), ["720"]);
    cluster.world.change(Change::Recover).unwrap();
    assert_eq!(run(&mut session, COUNT).await.unwrap(), ["720"]);
}

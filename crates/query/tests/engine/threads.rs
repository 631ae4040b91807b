//! The engine's own threads end without harm to their process.

use std::process::Command;

use crate::cluster::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn engines_build_templates_and_stop() {
    for _ in 0..3 {
        let cluster = TestCluster::with_readings(3).await;
        for _ in 0..3 {
            assert_eq!(cluster.rows("SELECT count(*) FROM readings").await, ["720"]);
        }
    }
}

#[test]
fn no_thread_ends_while_it_is_being_detached() {
    let dir = tempfile::tempdir().unwrap();
    let library = dir.path().join("slow_detach.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/harness/slow_detach.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).args([source, "-ldl"]);
    assert!(compiler.status().unwrap().success());

    let mut test = Command::new(std::env::current_exe().unwrap());
    test.args(["--exact", "threads::engines_build_templates_and_stop"]).env("LD_PRELOAD", library);
    let output = test.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}

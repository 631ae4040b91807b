//! Each stand-in against its original, on the same plan.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::util::pretty::pretty_format_batches;
use datafusion::datasource::MemTable;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::SessionConfig;

use super::{gather, with_stand_ins};
use crate::tests::shuffle::{awkward, context, table};

/// Holds the two answers equal, and checks that `operator` had a stand-in.
async fn compare(rows: &RecordBatch, batch: usize, operator: &str, sql: &str) {
    let piece = |start: usize| {
        let some = start as u32..(start + batch).min(rows.num_rows()) as u32;
        take_record_batch(rows, &UInt32Array::from_iter_values(some)).unwrap()
    };
    let batches: Vec<_> = (0..rows.num_rows()).step_by(batch).map(piece).collect();
    let context = context(SessionConfig::new().with_target_partitions(1).with_batch_size(batch));
    let table = MemTable::try_new(rows.schema(), vec![batches]).unwrap();
    context.register_table("t", Arc::new(table)).unwrap();
    let plan = async || context.sql(sql).await.unwrap().create_physical_plan().await.unwrap();

    let (original, changed) = (plan().await, with_stand_ins(plan().await).unwrap());
    let shown = displayable(&*changed).indent(false).to_string();
    assert!(shown.lines().any(|it| it.contains(operator) && it.ends_with("on words")), "{shown}");
    let answer = async |plan| {
        let batches = collect(plan, context.task_ctx()).await.unwrap();
        pretty_format_batches(&batches).unwrap().to_string()
    };
    assert!(answer(original).await == answer(changed).await, "{sql}");
}

async fn compare_all(operator: &str, queries: &[&str]) {
    compare_on(&awkward(), operator, queries).await;
}

async fn compare_on(rows: &RecordBatch, operator: &str, queries: &[&str]) {
    // With nulls among the texts and the integers too.
    let with = "WITH u AS (SELECT time, nullif(tag, 'b') AS tag, nullif(n, 3) AS n, v FROM t)";
    for sql in queries {
        for batch in [7, 8192] {
            compare(rows, batch, operator, &format!("{with} {sql}")).await;
        }
    }
}

#[tokio::test]
async fn a_sort_puts_rows_and_nulls_where_its_original_does() {
    let queries = [
        "SELECT * FROM u ORDER BY tag, time",
        "SELECT * FROM u ORDER BY tag DESC, n NULLS FIRST, v DESC",
        "SELECT * FROM u ORDER BY v DESC NULLS LAST, time DESC",
        "SELECT n * 700000000000000000 / 2 - 1, tag FROM u WHERE n < 13 ORDER BY -n, 2 NULLS FIRST",
        "SELECT * FROM u WHERE n > 99 ORDER BY tag",
    ];
    compare_all("SortExec", &queries).await;
}

#[tokio::test]
async fn a_window_sees_the_same_partitions_as_its_original() {
    let queries = [
        "SELECT *, lag(v) OVER w, lead(tag, 3, 'none') OVER w, row_number() OVER w FROM u \
         WINDOW w AS (PARTITION BY tag ORDER BY time) ORDER BY 1",
        "SELECT *, rank() OVER w, dense_rank() OVER w FROM u \
         WINDOW w AS (PARTITION BY n, v ORDER BY tag) ORDER BY 1",
        "SELECT *, lag(v, -2) OVER w, lag(n, 1000, 7) OVER w, lead(n, 0) OVER w FROM u \
         WINDOW w AS (ORDER BY v DESC) ORDER BY 1",
    ];
    compare_all("BoundedWindowAggExec", &queries).await;
}

#[tokio::test]
async fn an_aggregate_over_frames_has_the_rows_that_its_original_has() {
    let seconds = |count: u8| format!("INTERVAL '{count} seconds'");
    for frame in [
        "time".into(),
        "time ROWS 5 PRECEDING".into(),
        "v DESC ROWS BETWEEN 2 FOLLOWING AND 9 FOLLOWING".into(),
        "n RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING".into(),
        "time GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING".into(),
        "time RANGE INTERVAL '1 day' PRECEDING".into(),
        format!("time DESC RANGE {} PRECEDING", seconds(2)),
        format!("time RANGE BETWEEN {} PRECEDING AND {} FOLLOWING", seconds(3), seconds(1)),
        format!("time RANGE BETWEEN {} FOLLOWING AND {} FOLLOWING", seconds(4), seconds(4)),
    ] {
        let sql = format!(
            "SELECT *, avg(v) OVER w, max(v) OVER w, stddev(v) OVER w, min(tag) OVER w, \
             regr_count(v, n) OVER w FROM u WINDOW w AS (PARTITION BY tag ORDER BY {frame}) ORDER BY 1"
        );
        compare_all("BoundedWindowAggExec", &[&sql]).await;
    }
}

#[tokio::test]
async fn a_join_finds_every_pair_and_none_for_a_null() {
    let queries = [
        "SELECT a.v, b.v, b.tag FROM u a JOIN u b ON a.time = b.time AND a.tag = b.tag ORDER BY 1",
        "SELECT count(*) FROM u a JOIN u b ON a.tag = b.tag",
        "SELECT * FROM u a JOIN t b USING (time, n, tag) WHERE a.v > 0 ORDER BY 1",
        "SELECT a.n, b.v FROM u a JOIN u b ON a.n = b.n + 1 WHERE a.tag = 'odd' ORDER BY 1",
        "SELECT b.tag FROM u a JOIN u b ON a.tag = b.tag WHERE a.v = 0.3 AND a.n < 6 ORDER BY 1",
        "SELECT b.v FROM u a JOIN u b ON a.tag = b.tag WHERE a.n > 99 ORDER BY 1",
        // Its tags reach these still coded.
        "SELECT a.tag, max(b.tag), count(*) FILTER (WHERE b.tag < 'c') \
         FROM u a JOIN u b USING (time) GROUP BY 1 ORDER BY 1",
        "SELECT a.tag, b.tag, lag(b.tag) OVER (PARTITION BY a.tag ORDER BY b.v) \
         FROM u a JOIN u b USING (time) ORDER BY upper(b.tag), 1",
    ];
    compare_all("HashJoinExec", &queries).await;
}

#[tokio::test]
async fn a_join_on_spans_finds_the_pairs_that_trying_each_does() {
    for kind in ["", "LEFT", "RIGHT", "FULL"] {
        for span in [
            "b.time >= a.time AND b.time < a.time + INTERVAL '3 seconds'",
            "a.n BETWEEN b.n - 2 AND b.n * 2",
            "a.n <= b.n + 3 AND b.n <= a.n * a.n AND a.v <> b.v",
            "a.time > b.time AND (b.n IS NULL OR b.n > a.n)",
            "a.n > b.n + 99",
        ] {
            for (operator, key) in [("HashJoin", "a.tag = b.tag AND"), ("NestedLoopJoin", "")] {
                let sql = format!(
                    "SELECT * FROM u a {kind} JOIN u b ON {key} {span} ORDER BY 1, 2, 3, 4, 5, 6, 7, 8"
                );
                compare_on(&awkward().slice(0, 60), operator, &[&sql]).await;
            }
        }
        let sql = format!("SELECT * FROM u a {kind} JOIN u b ON a.n = b.n + 9 ORDER BY 1, 5");
        compare_all("HashJoin", &[&sql]).await;
    }
}

#[tokio::test]
async fn a_grouping_keeps_nulls_and_texts_apart_whichever_comes_first() {
    let measures = "count(*), sum(v), max(time), count(v) FILTER (WHERE n > 9), median(v), \
                    percentile_disc(0.3) WITHIN GROUP (ORDER BY n DESC), corr(v, n), \
                    percentile_disc(0.9) WITHIN GROUP (ORDER BY n), max(tag), \
                    percentile_disc(0.9) WITHIN GROUP (ORDER BY n) FILTER (WHERE v > 0), \
                    percentile_disc(0.9) WITHIN GROUP (ORDER BY v)";
    for tag in ["a", "b", "odd", "a tag too long to be inline"] {
        let sql = format!("SELECT nullif(tag, '{tag}'), {measures} FROM t GROUP BY 1 ORDER BY 1");
        compare_all("mode=Partial", &[&sql]).await;
    }
}

#[tokio::test]
async fn more_rows_and_groups_than_a_stand_in_holds_give_the_same_answer() {
    let names: Vec<String> = (0..70_000).map(|n| format!("a long name, number {n}")).collect();
    let row = |n: usize| ((n * 7919 % 1000) as i64, &*names[n % names.len()], Some(n as f64));
    let rows = table(&(0..gather::MAX_ROWS + 9).map(row).collect::<Vec<_>>());
    let steps = "SELECT v * lag(v) OVER (PARTITION BY n ORDER BY v) AS x FROM t";
    compare(&rows, 8192, "Window", &format!("SELECT sum(x), count(x) FROM ({steps})")).await;
    let groups = "SELECT tag, max(v) - min(v) AS x FROM t GROUP BY 1";
    compare(&rows, 8192, "mode=Partial", &format!("SELECT sum(x), count(tag) FROM ({groups})"))
        .await;
}

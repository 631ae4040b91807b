use datafusion::prelude::SessionConfig;

use super::shuffle::{answer, awkward, check, context, table, values};
use super::ties::tied;

#[tokio::test]
async fn rows_that_tie_in_a_window_go_by_the_other_columns() {
    // In the total order, v is 3, 2 | 3, 1, null | 3, with bars between the values of n.
    for (call, want) in [
        ("row_number() OVER (ORDER BY n)", "1, 2, 3, 4, 5, 6"),
        ("row_number() OVER ()", "1, 3, 2, 4, 5, 6"),
        ("rank() OVER (ORDER BY n)", "1, 1, 3, 3, 3, 6"),
        ("ntile(4) OVER (ORDER BY n)", "1, 1, 2, 2, 3, 4"),
        ("lag(v) OVER (ORDER BY n)", "null, 3.0, 2.0, 3.0, 1.0, null"),
        ("lag(v) IGNORE NULLS OVER (ORDER BY n)", "null, 3.0, 2.0, 3.0, 1.0, 1.0"),
        ("lag(v, 2, 0) IGNORE NULLS OVER (ORDER BY n)", "0.0, 0.0, 3.0, 2.0, 3.0, 3.0"),
        ("lead(v) IGNORE NULLS OVER (ORDER BY n)", "2.0, 3.0, 1.0, 3.0, 3.0, null"),
        ("sum(v) OVER (ORDER BY n)", "5.0, 5.0, 9.0, 9.0, 9.0, 12.0"),
        ("sum(v) OVER (ORDER BY n ROWS 1 PRECEDING)", "3.0, 5.0, 5.0, 4.0, 1.0, 3.0"),
        ("sum(v) FILTER (WHERE tag = 'b') OVER (ORDER BY n)", "2.0, 2.0, 3.0, 3.0, 3.0, 3.0"),
        ("count(*) FILTER (WHERE tag = 'b') OVER (ORDER BY n)", "1, 1, 3, 3, 3, 3"),
        ("first_value(v) OVER (ORDER BY n RANGE CURRENT ROW)", "3.0, 3.0, 3.0, 3.0, 3.0, 3.0"),
        ("last_value(v) OVER (ORDER BY n)", "2.0, 2.0, null, null, null, 3.0"),
        ("last_value(v) IGNORE NULLS OVER (ORDER BY n)", "2.0, 2.0, 1.0, 1.0, 1.0, 3.0"),
        ("last_value(v) OVER (PARTITION BY n)", "2.0, 2.0, null, null, null, 3.0"),
        ("nth_value(v, 4) OVER (ORDER BY n)", "null, null, 1.0, 1.0, 1.0, 1.0"),
        (
            "string_agg(tag, '') OVER (ORDER BY n GROUPS 1 PRECEDING)",
            "ab, ab, ababb, ababb, ababb, abbc",
        ),
        (
            "array_agg(n) OVER (ORDER BY n ROWS 1 PRECEDING)",
            "[0], [0, 0], [0, 1], [1, 1], [1, 1], [1, 2]",
        ),
    ] {
        let sql =
            format!("SELECT w FROM (SELECT n, tag, v, {call} AS w FROM t) ORDER BY n, tag, v");
        assert_eq!(answer(&tied(), &sql).await, want, "{call}");
    }
}

#[tokio::test]
async fn what_leaves_a_sliding_frame_leaves_no_trace() {
    let cases = [(
        "SELECT sum(v) OVER w, max(v) OVER w, var_pop(v) OVER w FROM t
         WINDOW w AS (ORDER BY time RANGE interval '1 second' PRECEDING) ORDER BY time OFFSET 3",
        "NaN NaN NaN, 3.0 2.0 0.25, 6.0 4.0 1.0",
    )];
    check(&values(&[1e100, f64::INFINITY, f64::NAN, 1.0, 2.0, 4.0]), &cases).await;
}

#[tokio::test]
async fn sliding_frames_agree_with_a_join() {
    let rows = awkward();
    for function in ["avg(b.v)", "stddev(b.v)", "min(b.v)", "median(b.v)", "last(b.v, b.time)"] {
        let window = format!(
            "SELECT DISTINCT n, {function} OVER (PARTITION BY tag ORDER BY n
             RANGE BETWEEN 4 PRECEDING AND 2 PRECEDING) FROM t b"
        );
        let join = format!(
            "SELECT DISTINCT a.n, {function} FROM (SELECT DISTINCT tag, n FROM t) a
             LEFT JOIN t b ON a.tag = b.tag AND a.n - b.n BETWEEN 2 AND 4 GROUP BY a.tag, a.n"
        );
        assert_eq!(answer(&rows, &window).await, answer(&rows, &join).await, "{function}");
    }
}

#[tokio::test]
async fn several_windows_in_one_query_have_one_answer() {
    let rows = awkward();
    for sql in [
        "SELECT row_number() OVER (ORDER BY n), row_number() OVER (ORDER BY n DESC), rank() OVER (ORDER BY n) FROM t",
        "SELECT v, lag(tag) OVER w, last_value(v) OVER w, sum(v) OVER w, lead(v) OVER (PARTITION BY v) FROM t WINDOW w AS (ORDER BY n)",
        "SELECT tag, v FROM t QUALIFY row_number() OVER (PARTITION BY tag ORDER BY time DESC) = 1",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY tag ORDER BY n) r FROM t) WHERE r <= 3",
        "SELECT tag, n, sum(sum(v)) OVER (ORDER BY n ROWS 2 PRECEDING) AS s FROM t GROUP BY 1, 2 ORDER BY s LIMIT 40",
        "SELECT row_number() OVER (), (SELECT max(u.v) FROM t u WHERE u.n = t.n) FROM t",
        "SELECT row_number() OVER () FROM t",
    ] {
        answer(&rows, sql).await;
    }
}

#[tokio::test]
async fn a_column_is_not_read_only_to_break_ties() {
    let context = context(SessionConfig::new());
    context.register_batch("t", tied()).unwrap();
    let query = context.sql("SELECT lag(v) OVER (ORDER BY time) FROM t").await.unwrap();
    let plan = query.into_optimized_plan().unwrap().to_string();
    assert!(plan.ends_with("TableScan: t projection=[time, v]"), "{plan}");
}

#[tokio::test]
async fn a_null_has_all_the_nulls_in_a_range_frame_that_ends_before_it() {
    let rows: Vec<_> = (0..60).map(|n| (n, "a", (n < 4).then_some(n as f64))).collect();
    for (frame, want) in [
        ("v RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING", "0 null, 1 0, 2 1, 2 2, 56 59"),
        ("v RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING", "0 null, 1 0, 2 1, 3 2, 60 59"),
        ("v DESC RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING", "0 null, 1 3, 2 2, 2 3, 56 59"),
        ("v DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING", "56 59, 57 59, 58 59, 59 59"),
    ] {
        let sql = format!(
            "SELECT DISTINCT count(n) OVER w, max(n) OVER w FROM t \
             WINDOW w AS (ORDER BY {frame}) ORDER BY 1, 2"
        );
        assert_eq!(answer(&table(&rows), &sql).await, want, "{frame}");
    }
}

use arrow::array::RecordBatch;
use datafusion::prelude::SessionConfig;

use super::shuffle::{answer, awkward, check, check_refused, context, table};

pub fn tied() -> RecordBatch {
    table(&[
        (0, "b", Some(2.0)),
        (0, "a", Some(3.0)),
        (1, "b", Some(1.0)),
        (1, "b", None),
        (1, "a", Some(3.0)),
        (2, "c", Some(3.0)),
    ])
}

#[tokio::test]
async fn ties_go_by_the_other_columns_from_left_to_right() {
    let cases = [
        ("SELECT tag, v FROM t ORDER BY n", "a 3.0, b 2.0, a 3.0, b 1.0, b null, c 3.0"),
        ("SELECT v, tag FROM t ORDER BY n DESC LIMIT 2 OFFSET 1", "1.0 b, 3.0 a"),
        ("SELECT tag, max(v) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1", "a 3.0"),
        ("SELECT tag FROM t GROUP BY tag ORDER BY avg(v) DESC LIMIT 2", "a, c"),
        ("SELECT tag, n FROM t GROUP BY 1, 2 ORDER BY 1 LIMIT 3", "a 0, a 1, b 0"),
        ("SELECT tag, unnest([2, 1]) FROM t GROUP BY tag ORDER BY 1 LIMIT 3", "a 1, a 2, b 1"),
        (
            "SELECT * FROM (SELECT tag, unnest(l) FROM (SELECT tag, array_agg(-n ORDER BY n) l FROM t GROUP BY 1)) ORDER BY 1 LIMIT 1",
            "a -1",
        ),
    ];
    check(&tied(), &cases).await;
}

#[tokio::test]
async fn a_limit_without_an_order_takes_the_least_rows() {
    let cases = [
        ("SELECT v, tag FROM t LIMIT 2", "1.0 b, 2.0 b"),
        ("SELECT n, tag FROM t OFFSET 4", "1 b, 2 c"),
        ("SELECT DISTINCT tag FROM t LIMIT 2", "a, b"),
        ("SELECT sum(v) FROM (SELECT v FROM t LIMIT 3)", "6.0"),
        ("SELECT n FROM t UNION ALL SELECT -n FROM t LIMIT 2", "-2, -1"),
        ("SELECT tag FROM (SELECT * FROM t ORDER BY n DESC) s LIMIT 2", "a, c"),
        ("SELECT tag FROM (SELECT * FROM t ORDER BY n DESC) s OFFSET 4", "a, b"),
        ("SELECT [v] FROM t LIMIT 2", "[1.0], [2.0]"),
        ("SELECT 1 FROM t LIMIT 2", "1, 1"),
        ("SELECT n FROM t WHERE EXISTS (SELECT u.v FROM t u WHERE u.n = t.n + 2 LIMIT 1)", "0, 0"),
        ("SELECT (SELECT v FROM t LIMIT 1)", "1.0"),
    ];
    check(&tied(), &cases).await;
}

#[tokio::test]
async fn distinct_on_takes_all_its_columns_from_one_row() {
    let cases = [
        (
            "SELECT DISTINCT ON (tag) tag, n, v FROM t ORDER BY tag DESC, n DESC",
            "c 2 3.0, b 1 1.0, a 1 3.0",
        ),
        ("SELECT DISTINCT ON (tag) v, n FROM t", "1.0 1, 3.0 0, 3.0 2"),
        ("SELECT DISTINCT ON (n % 2) tag, v FROM t ORDER BY n % 2 DESC, v LIMIT 1", "b 1.0"),
        ("SELECT DISTINCT ON (1) tag, n FROM t", "a 0, b 0, c 2"),
        ("SELECT DISTINCT ON (tag) tag FROM t ORDER BY tag", "a, b, c"),
    ];
    check(&tied(), &cases).await;
}

#[tokio::test]
async fn aggregates_that_see_an_order_go_by_their_argument_last() {
    let cases = [
        (
            "SELECT array_agg(v), string_agg(tag, '') FROM t",
            "[1.0, 2.0, 3.0, 3.0, 3.0, null] aabbbc",
        ),
        (
            "SELECT string_agg(tag, '' ORDER BY n DESC), string_agg(DISTINCT tag, '') FROM t",
            "cabbab abc",
        ),
        ("SELECT first_value(v), last_value(tag), nth_value(v, 2) FROM t", "1.0 c 2.0"),
        (
            "SELECT n, first_value(tag ORDER BY v DESC NULLS LAST) FROM t GROUP BY 1",
            "0 a, 1 a, 2 c",
        ),
        ("SELECT (array_agg(v))[2] FROM t", "2.0"),
    ];
    check(&tied(), &cases).await;
    check_refused(
        &tied(),
        "SELECT array_agg(DISTINCT tag ORDER BY n) FROM t",
        "only by its argument",
    )
    .await;
}

#[tokio::test]
async fn set_operations_with_all_count_the_copies_of_a_row() {
    let cases = [
        ("SELECT v FROM t INTERSECT ALL SELECT v FROM t WHERE n > 0", "null, 1.0, 3.0, 3.0"),
        ("SELECT v FROM t EXCEPT ALL SELECT v FROM t WHERE n > 0", "2.0, 3.0"),
        ("SELECT tag FROM t EXCEPT ALL SELECT 'b' EXCEPT ALL SELECT 'a'", "a, b, b, c"),
        ("SELECT v FROM t EXCEPT SELECT v FROM t WHERE n > 0", "2.0"),
    ];
    check(&tied(), &cases).await;
}

#[tokio::test]
async fn any_and_all_tell_a_subquery_from_the_query_around_it() {
    let cases = [
        ("SELECT n FROM t WHERE n > ALL (SELECT n FROM t WHERE v < 3)", "2"),
        ("SELECT n FROM t WHERE v < ANY (SELECT v FROM t WHERE v < 3)", "1"),
        (
            "SELECT n, tag FROM t WHERE n >= ALL (SELECT u.n FROM t u WHERE u.tag = t.tag AND u.v < 3)",
            "0 a, 1 a, 1 b, 1 b, 2 c",
        ),
    ];
    check(&tied(), &cases).await;
}

#[tokio::test]
async fn no_order_of_awkward_rows_changes_an_answer() {
    let rows = awkward();
    for sql in [
        "SELECT * FROM t ORDER BY n",
        "SELECT v FROM t WHERE tag = 'odd' ORDER BY v LIMIT 20",
        "SELECT n, v FROM t WHERE tag = 'odd' ORDER BY v DESC NULLS LAST LIMIT 30 OFFSET 5",
        "SELECT v, n FROM t LIMIT 250",
        "SELECT n, max(v) FROM t GROUP BY n ORDER BY 2 DESC LIMIT 10",
        "SELECT DISTINCT ON (tag, n) * FROM t",
        "SELECT DISTINCT ON (v) v, tag FROM t ORDER BY v, time DESC",
        "SELECT a.v, b.v FROM t a JOIN t b ON a.v = b.v AND a.n = b.n ORDER BY a.tag LIMIT 300",
        "SELECT tag, array_agg(v ORDER BY n), array_agg(v ORDER BY n DESC), last_value(v ORDER BY n) FROM t GROUP BY 1",
        "WITH s AS (SELECT tag, n, avg(v) a FROM t GROUP BY 1, 2 LIMIT 50) SELECT n, sum(a) FROM s GROUP BY 1",
    ] {
        answer(&rows, sql).await;
    }
}

#[tokio::test]
async fn a_sort_by_all_the_groups_gets_no_more_keys() {
    let context = context(SessionConfig::new());
    context.register_batch("t", tied()).unwrap();
    let sql = "SELECT date_bin('1 minute', time) AS m, avg(v), max(v) FROM t GROUP BY 1 ORDER BY 1";
    let plan = context.sql(sql).await.unwrap().into_optimized_plan().unwrap().to_string();
    assert_eq!(plan.lines().next(), Some("Sort: m ASC NULLS LAST"));
}

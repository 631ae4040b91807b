use super::shuffle::{check, check_refused, table, values};

const NAN: f64 = f64::NAN;
const INF: f64 = f64::INFINITY;

#[tokio::test]
async fn there_is_one_zero_and_one_nan_which_is_the_greatest() {
    let cases = [
        ("SELECT n FROM t ORDER BY v", "4, 0, 1, 5, 2, 3"),
        ("SELECT n FROM t ORDER BY v DESC", "2, 3, 5, 0, 1, 4"),
        ("SELECT v FROM t WHERE n < 2 ORDER BY v DESC LIMIT 1", "-0.0"),
        ("SELECT v, count(*) FROM t GROUP BY v ORDER BY v", "-inf 1, 0.0 2, inf 1, NaN 2"),
        (
            "SELECT v, count(*) FROM t GROUP BY ROLLUP (v) ORDER BY v",
            "-inf 1, 0.0 2, inf 1, NaN 2, null 6",
        ),
        ("SELECT v FROM t GROUP BY v HAVING v > 0 AND count(*) = 2", "NaN"),
        ("SELECT DISTINCT v FROM t ORDER BY v", "-inf, 0.0, inf, NaN"),
        ("SELECT DISTINCT ON (v) n FROM t ORDER BY v", "4, 0, 5, 2"),
        ("SELECT v FROM t UNION SELECT v FROM t ORDER BY v", "-inf, 0.0, inf, NaN"),
        ("SELECT count(DISTINCT v), count(DISTINCT -v::real) FROM t", "4 4"),
        ("SELECT array_agg(DISTINCT v) FROM t", "[-inf, 0.0, inf, NaN]"),
        ("SELECT n FROM t WHERE v > 1e308", "2, 3, 5"),
        ("SELECT n FROM t WHERE v = 'NaN'::double OR v BETWEEN 0 AND 1", "0, 1, 2, 3"),
        ("SELECT n FROM t WHERE v IN (-0.0, 1, 2, 3, 4)", "0, 1"),
        ("SELECT n FROM t WHERE v IN (SELECT v FROM t WHERE n IN (1, 3))", "0, 1, 2, 3"),
        ("SELECT (SELECT count(*) FROM t u WHERE u.v = t.v) FROM t WHERE n < 2", "2, 2"),
        ("SELECT n FROM t WHERE v > ALL (SELECT u.v FROM t u WHERE u.n < 2)", "2, 3, 5"),
        ("SELECT count(*) FROM t a JOIN t b ON a.v = b.v", "10"),
        ("SELECT count(v) FROM t a JOIN t b USING (v)", "10"),
        (
            "SELECT v FROM t WHERE n IN (0, 2) INTERSECT SELECT v FROM t WHERE n IN (1, 3)",
            "0.0, NaN",
        ),
        ("SELECT rank() OVER (ORDER BY v) FROM t ORDER BY n", "2, 2, 5, 5, 1, 4"),
        ("SELECT count(*) OVER (PARTITION BY v) FROM t ORDER BY n", "2, 2, 2, 2, 1, 1"),
    ];
    check(&values(&[0.0, -0.0, NAN, -NAN, -INF, INF]), &cases).await;
}

#[tokio::test]
async fn aggregates_of_odd_values_have_one_outcome() {
    let cases = [
        (&[0.0, -0.0][..], "-0.0 0.0 0.0 0.0 0.0 0.0"),
        (&[-INF, -INF], "-inf -inf -inf -inf NaN -inf"),
        (&[INF, -INF], "-inf inf NaN NaN NaN NaN"),
        (&[-NAN, 1.0, 2.0], "1.0 NaN NaN NaN NaN 2.0"),
    ];
    let sql = "SELECT min(v), max(v), sum(v), avg(v), stddev(v), median(v) FROM t";
    for (input, want) in cases {
        check(&values(input), &[(sql, want), (&format!("{sql} GROUP BY tag"), want)]).await;
    }
    let largest = values(&[f64::MAX, f64::MAX]);
    check_refused(&largest, "SELECT sum(v) FROM t", "overflow").await;
    let sql = "SELECT min(v), max(v), avg(v), stddev(v), median(v) FROM t";
    let want = format!("{0:e} {0:e} {0:e} 0.0 {0:e}", f64::MAX);
    let cases = [(sql, want.as_str()), (&format!("{sql} GROUP BY tag"), &want)];
    check(&largest, &cases).await;
}

#[tokio::test]
async fn nulls_sort_above_everything_and_aggregates_pass_over_them() {
    let cases = [
        ("SELECT v FROM t ORDER BY v", "1.0, NaN, null"),
        ("SELECT v FROM t ORDER BY v DESC", "null, NaN, 1.0"),
        ("SELECT v FROM t ORDER BY tag", "1.0, NaN, null"),
        ("SELECT count(v), min(v), regr_count(v, n) FROM t", "2 1.0 2"),
    ];
    check(&table(&[(0, "a", None), (1, "a", Some(-NAN)), (2, "a", Some(1.0))]), &cases).await;
}

use super::shuffle::{answer, awkward, check, check_refused, table, values};

#[tokio::test]
async fn sums_are_rounded_once_whatever_surrounds_them() {
    let cases = [
        ("SELECT sum(v), avg(v), mean(v) FROM t", "1.0 0.3333333333333333 0.3333333333333333"),
        ("SELECT tag, sum(v), avg(v) FROM t GROUP BY tag", "a 1.0 0.3333333333333333"),
        ("SELECT sum(DISTINCT v), avg(DISTINCT v) FROM t", "1.0 0.3333333333333333"),
        ("SELECT sum(v) FILTER (WHERE n < 9), sum(v) FILTER (WHERE n > 9) FROM t", "1.0 null"),
        ("SELECT tag, sum(v) FILTER (WHERE nullif(n, 0) < 2) FROM t GROUP BY 1", "a 1.0"),
        ("SELECT n FROM t WHERE v = (SELECT sum(v) FROM t)", "1"),
        ("SELECT (SELECT sum(v) FROM t u WHERE u.tag = t.tag) FROM t", "1.0, 1.0, 1.0"),
        (
            "SELECT sum(v), avg(v), sum(n), avg(n), sum(NULL) FROM t WHERE n < 0",
            "null null null null null",
        ),
        ("SELECT tag, sum(v) FROM t GROUP BY ROLLUP (tag)", "null 1.0, a 1.0"),
    ];
    check(&values(&[1e100, 1.0, -1e100]), &cases).await;
}

#[tokio::test]
async fn the_optimiser_does_not_bring_rounding_back() {
    let cases = [
        // Not sum(v) + count(v), which is 4 and 7.
        ("SELECT sum(v + 1), sum(v + 2) FROM t", "2.0 3.0"),
        // Not a sum of one sum for each n / 2, which is 0.
        ("SELECT sum(v), count(DISTINCT n / 2) FROM t", "1.0 2"),
    ];
    check(&values(&[1e100, 1.0, -1e100]), &cases).await;
}

#[tokio::test]
async fn a_group_that_comes_in_long_runs_sums_as_it_does_scattered() {
    let rows: Vec<_> = (0..3000)
        .map(|i| (i, ["a", "b"][i as usize / 700 % 2], (i % 997 != 0).then_some(i as f64 / 10.0)))
        .collect();
    let sql = "SELECT tag, sum(v), avg(v), min(v), max(v), sum(n), last(v, time) FROM t GROUP BY 1";
    assert!(answer(&table(&rows), sql).await.starts_with("a 204421.5 "));
}

#[tokio::test]
async fn integers_overflow_only_if_their_whole_sum_does() {
    let big = 9e18;
    let cases = [
        ("SELECT sum(v::bigint), avg(v::bigint) FROM t", "9000000000000000000 3e18"),
        (
            "SELECT avg(abs(v)::bigint), sum(abs(v)::bigint::numeric(30, 0)) FROM t",
            "9e18 27000000000000000000",
        ),
        (
            "SELECT avg(least(n, 1)::numeric(9, 1)), avg(-least(n, 1)::numeric(9, 1)) FROM t",
            "0.66667 -0.66667",
        ),
        ("SELECT sum(time - (time - interval '1 second')) FROM t", "PT3S"),
    ];
    let rows = values(&[big, big, -big]);
    check(&rows, &cases).await;
    check_refused(&rows, "SELECT sum(abs(v)::bigint) FROM t", "out of range").await;
    check_refused(&rows, "SELECT sum(tag) FROM t", "sum takes one number").await;
}

#[tokio::test]
async fn first_and_last_break_ties_by_the_value() {
    let rows = table(&[
        (0, "x", Some(5.0)),
        (0, "y", Some(3.0)),
        (1, "x", Some(9.0)),
        (2, "x", None),
        (2, "y", Some(1.0)),
        (2, "z", Some(2.0)),
    ]);
    let cases = [
        (
            "SELECT first(v, time), last(v, time), first(tag, time), last(tag, time) FROM t",
            "3.0 2.0 x z",
        ),
        ("SELECT tag, last(v, time) FROM t GROUP BY 1", "x null, y 1.0, z 2.0"),
        ("SELECT first(n, v), last(n, v), last(v, tag), last(v > 1, time) FROM t", "2 1 2.0 true"),
        (
            "SELECT min(tag), max(tag), max(n), max(time), any_value(v) FROM t",
            "x z 2 2027-01-04T00:00:02Z 1.0",
        ),
    ];
    check(&rows, &cases).await;
}

#[tokio::test]
async fn statistics_stay_accurate_for_large_values_with_a_small_spread() {
    let cases = [
        (
            "SELECT var_samp(v), variance(v), stddev(v), var_pop(v) FROM t",
            "4.0 4.0 2.0 2.6666666666666665",
        ),
        (
            "SELECT corr(v, n), covar_samp(v, n), regr_slope(v, n), regr_r2(v, n) FROM t",
            "1.0 2.0 2.0 1.0",
        ),
        (
            "SELECT regr_intercept(v, n), regr_count(v, n), regr_avgx(v, n) FROM t",
            "1000000000000000.0 3 1.0",
        ),
        ("SELECT regr_sxx(v, n), regr_syy(v, n), regr_sxy(v, n) FROM t", "2.0 8.0 4.0"),
        ("SELECT stddev(n + 9000000000000000000) FROM t", "1.0"),
        ("SELECT stddev(v), stddev_pop(v), corr(v, n) FROM t WHERE n = 0", "null 0.0 null"),
        ("SELECT regr_count(v, n), var_pop(v) FROM t WHERE n < 0", "0 null"),
    ];
    check(&values(&[1e15, 1e15 + 2.0, 1e15 + 4.0]), &cases).await;
}

#[tokio::test]
async fn percentiles_are_those_of_postgresql() {
    let cases = [
        ("SELECT median(v), median(n), approx_median(v) FROM t", "25.0 1.5 25.0"),
        ("SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY v) FROM t", "17.5"),
        ("SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY v DESC) FROM t GROUP BY tag", "32.5"),
        ("SELECT approx_percentile_cont(0.25) WITHIN GROUP (ORDER BY v DESC) FROM t", "32.5"),
        (
            "SELECT percentile_cont(v, 1), percentile_disc(v, 0), percentile_disc(v, 0.5) FROM t",
            "40.0 10.0 20.0",
        ),
        (
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY time DESC) FROM t",
            "2027-01-04T00:00:02Z",
        ),
        (
            "SELECT median(v), percentile_disc(tag, 0.5), approx_median(v) FROM t WHERE n < 0",
            "null null null",
        ),
    ];
    let rows = values(&[40.0, 10.0, 30.0, 20.0]);
    check(&rows, &cases).await;
    check_refused(&rows, "SELECT percentile_cont(v, 1.5) FROM t", "between 0 and 1").await;
    check_refused(&rows, "SELECT percentile_cont(v, n) FROM t", "must be a constant").await;
}

#[tokio::test]
async fn distinct_aggregates_agree_with_aggregates_of_distinct_rows() {
    let rows = awkward();
    let direct = "SELECT tag, count(DISTINCT v), sum(DISTINCT v), stddev(DISTINCT v), median(DISTINCT v), \
                  count(DISTINCT n) > 0 FROM t GROUP BY 1";
    let staged = "SELECT tag, count(v), sum(v), stddev(v), median(v), true \
                  FROM (SELECT DISTINCT tag, v FROM t) GROUP BY 1";
    assert_eq!(answer(&rows, direct).await, answer(&rows, staged).await);
}

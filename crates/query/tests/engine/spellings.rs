//! What PostgreSQL's users write, and DataFusion alone would refuse or answer otherwise.

use trefoil_cluster::{Distribute, Settings};
use trefoil_model::ErrorKind;
use trefoil_sql::Query;

use crate::cluster::TestCluster;

async fn check(cluster: &TestCluster, cases: &[(&str, &str)]) {
    let mut wrong = Vec::new();
    for distribute in [Distribute::Auto, Distribute::On] {
        let settings = Settings { distribute, ..Settings::default() };
        for &(sql, want) in cases {
            let got = cluster.try_rows(sql, &settings).await.map(|rows| rows.join(" "));
            if got.as_deref() != Ok(want) {
                wrong.push(format!("{sql}\n   got: {got:?}\n  want: {want}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_column_shared_by_using_comes_from_the_side_that_has_a_row() {
    let cluster = TestCluster::with_readings(3).await;
    let with =
        "WITH a(x, p) AS (VALUES (1, 'a'), (2, 'b')), b(x, q) AS (VALUES (2, 'c'), (3, 'd')),
                c(x, r) AS (VALUES (3, 'e'), (4, 'f'))";
    for (sql, want) in [
        ("SELECT x FROM a FULL JOIN b USING (x) ORDER BY x", "1 2 3"),
        ("SELECT x FROM a RIGHT JOIN b USING (x) ORDER BY x", "2 3"),
        ("SELECT * FROM a FULL JOIN b USING (x) ORDER BY x", "1|a|null 2|b|c 3|null|d"),
        ("SELECT * FROM a RIGHT JOIN b USING (x) ORDER BY x DESC", "3|null|d 2|b|c"),
        ("SELECT x, a.x, b.x FROM a FULL JOIN b USING (x) ORDER BY 1", "1|1|null 2|2|2 3|null|3"),
        ("SELECT q FROM a FULL JOIN b USING (x) WHERE x > 1 ORDER BY x DESC", "d c"),
        ("SELECT x FROM a FULL JOIN b USING (x) ORDER BY -x", "3 2 1"),
        ("SELECT x, count(*) FROM a FULL JOIN b USING (x) GROUP BY x HAVING x > 2", "3|1"),
        ("SELECT max(x) FROM (SELECT x::int FROM a FULL JOIN b USING (x)) j", "3"),
        ("SELECT x FROM a FULL JOIN b USING (x) WHERE x IN (SELECT x FROM c)", "3"),
        ("SELECT x, r FROM a FULL JOIN b USING (x) JOIN c USING (x)", "3|e"),
        ("SELECT sum(x), count(*) FROM a FULL JOIN b USING (x) FULL JOIN c USING (x)", "10|4"),
        ("SELECT x FROM a NATURAL FULL JOIN b ORDER BY x", "1 2 3"),
        ("SELECT x FROM (a FULL JOIN b USING (x)) ORDER BY x", "1 2 3"),
    ] {
        check(&cluster, &[(&format!("{with} {sql}"), want)]).await;
    }
    let twice = format!("{with} SELECT x FROM a JOIN b ON p = q RIGHT JOIN c USING (x)");
    assert_eq!(cluster.error(&twice).await.kind.sqlstate(), "42702");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn integers_that_overflow_are_an_error() {
    let cluster = TestCluster::with_readings(3).await;
    for sql in [
        "SELECT 9223372036854775807 + 1",
        "SELECT -(-9223372036854775807 - 1)",
        "VALUES (4611686018427387904 * 2)",
        "SELECT sum(turbine * 2147483647::int) FROM readings",
        "SELECT count(*) FROM readings WHERE -9223372036854775807 - turbine < 0",
    ] {
        let error = cluster.error(sql).await;
        assert_eq!(error.kind, ErrorKind::NumberOutOfRange, "{sql}: {error}");
    }
    cluster.error("SELECT * FROM generate_series(1, 9223372036854775807 + 2)").await;
    let cases = [
        ("SELECT max(-turbine * 2 + 1 - turbine), min(turbine + NULL) FROM readings", "1|null"),
        ("SELECT turbine + 1 FROM readings GROUP BY turbine + 1 ORDER BY 1 LIMIT 1 + 1", "1 2"),
        (
            "SELECT row_number() OVER (ORDER BY n) - rank() OVER (ORDER BY -n)
             FROM generate_series(1, 3) s(n) ORDER BY n",
            "-2 0 2",
        ),
    ];
    check(&cluster, &cases).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn columns_are_named_as_in_postgresql_even_twice() {
    let cluster = TestCluster::with_readings(3).await;
    for (sql, want) in [
        ("SELECT 1, 1, 2 AS x, 3 AS x", "?column? ?column? x x"),
        (
            "SELECT count(*), avg(value), avg(value), avg(turbine) FROM readings",
            "count avg avg avg",
        ),
        (
            "SELECT a.time, b.time FROM readings a JOIN readings b USING (value) LIMIT 1",
            "time time",
        ),
        (
            "SELECT value::int, value, 1::int, extract(hour from time) FROM readings",
            "value value int4 extract",
        ),
        ("SELECT value, * FROM readings LIMIT 1", "value time region site turbine sensor value"),
        ("SELECT (SELECT max(value) FROM readings), CASE WHEN true THEN 1 END", "max case"),
        ("SELECT now(), current_schema, localtimestamp", "now current_schema localtimestamp"),
        ("SELECT 1, 1 UNION SELECT 2, 2 ORDER BY 2", "?column? ?column?"),
        ("SELECT * FROM (SELECT sum(value), sum(turbine) FROM readings) sums", "sum sum"),
    ] {
        let settings = Settings::default();
        let prepared = cluster.engine.prepare(&Query::new(sql), &[], &settings).await.expect(sql);
        let batches = cluster.batches(sql, Vec::new(), &settings).await.expect(sql);
        for schema in [prepared.schema, batches[0].schema()] {
            let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
            assert_eq!(names.join(" "), want, "{sql}");
        }
    }
    let cases = [
        ("SELECT count FROM (SELECT count(*) FROM readings) counted", "720"),
        (
            "SELECT region, max(turbine) FROM readings GROUP BY 1 ORDER BY max DESC",
            "south|23 north|20",
        ),
        ("SELECT v::int FROM (VALUES (1.25), (1.0)) t(v) GROUP BY v HAVING v > 1", "1"),
        ("SELECT DISTINCT turbine % 2 FROM readings ORDER BY turbine % 2 DESC", "1 0"),
        ("SELECT * FROM (SELECT max(1)), (SELECT max(2))", "1|2"),
        ("SELECT turbine::text FROM readings ORDER BY -turbine LIMIT 1", "23"),
    ];
    check(&cluster, &cases).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn short_times_and_standard_clauses_are_understood() {
    let cluster = TestCluster::with_readings(61).await;
    let turbines = "SELECT DISTINCT turbine FROM readings ORDER BY turbine";
    let cases = [
        ("SELECT count(*) FROM readings WHERE time < '2030-01-01 00:09'", "240"),
        ("SELECT count(*) FROM readings WHERE time < timestamp '2030-01-01T00:09'", "240"),
        ("SELECT count(*) FROM readings WHERE time = '2030-01-01 01:09+01'::timestamptz", "240"),
        ("SELECT count(*) FROM readings WHERE time IN ('2030-01-01T00:09Z', now())", "240"),
        (
            "SELECT count(*) FROM readings WHERE time BETWEEN '2030-01-01 00:08' AND '2030-01-01 00:09'",
            "480",
        ),
        ("SELECT count(DISTINCT date_bin('1 hour', time, '2030-01-01 00:09')) FROM readings", "2"),
        ("SELECT extract(minute from t) FROM (VALUES (timestamp '2030-01-01 00:09')) v(t)", "9.0"),
        (
            "SELECT count(*) FROM generate_series(
               timestamp '2030-01-01 00:00', timestamp '2030-01-01 00:09', interval '1 minute')",
            "10",
        ),
        (
            "SELECT count(*) FROM generate_series(now() - interval '1 hour', now(), '1 minute')",
            "61",
        ),
        (&format!("{turbines} FETCH FIRST 2 ROWS ONLY"), "0 1"),
        (&format!("{turbines} FETCH FIRST 2 ROWS WITH TIES"), "0 1"),
        (&format!("{turbines} OFFSET 5 ROWS FETCH NEXT ROW ONLY"), "5"),
        ("SELECT current_schema", "public"),
    ];
    check(&cluster, &cases).await;

    let in_india = Settings { time_zone: "Asia/Kolkata".into(), ..Settings::default() };
    let hour = cluster.try_rows("SELECT extract(hour from localtimestamp)", &in_india).await;
    assert_eq!(hour.unwrap(), ["5.0"]);
}

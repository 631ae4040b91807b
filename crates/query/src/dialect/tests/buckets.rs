use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, TimestampMicrosecondArray};
use datafusion::prelude::SessionConfig;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::shuffle::{answer, check, check_refused, context, table};

#[tokio::test]
async fn buckets_are_written_as_in_postgresql_and_timescale() {
    let rows = table(&[(-1, "a", None), (61, "a", None), (119, "a", None)]);
    let minutes = "2027-01-03T23:59:00Z 1, 2027-01-04T00:01:00Z 2";
    for bucket in [
        "date_bin('1 minute', time)",
        "date_bin(interval '60 seconds', time, timestamptz '2000-01-01')",
        "date_bin('1 minute', time, '2040-01-01T00:00:00Z')",
        "date_bin('1 minute'::interval, time, timestamp '1970-01-01')",
        "time_bucket('1 minute', time)",
        "time_bucket('1m', time)",
        "to_timestamp(floor(extract(epoch from time) / 60) * 60)",
    ] {
        let sql = format!("SELECT {bucket}, count(*) FROM t GROUP BY 1 ORDER BY 1");
        assert_eq!(answer(&rows, &sql).await, minutes, "{bucket}");
    }
    for (bucket, want) in [
        ("time_bucket('1 week', time)", "2026-12-28T00:00:00Z, 2027-01-04T00:00:00Z"),
        ("time_bucket('3 months', time)", "2027-01-01T00:00:00Z"),
        ("date_bin('1 month', time, '2030-05-04')", "2026-12-04T00:00:00Z, 2027-01-04T00:00:00Z"),
        ("time_bucket('1 day', time, 'Europe/Berlin')", "2027-01-03T23:00:00Z"),
        ("time_bucket('1 hour', time, interval '30 minutes')", "2027-01-03T23:30:00Z"),
        ("date_bin('1 hour', nullif(time, time))", "null"),
    ] {
        assert_eq!(answer(&rows, &format!("SELECT DISTINCT {bucket} FROM t")).await, want);
    }
    check_refused(&rows, "SELECT date_bin('0 seconds', time) FROM t", "positive width").await;
}

#[tokio::test]
async fn buckets_in_a_time_zone_follow_its_changes_of_clock() {
    for (width, time, want) in [
        ("1 day", "2027-03-28T12:00:00Z", "2027-03-27T23:00:00Z"),
        ("2 hours", "2027-03-28T01:30:00Z", "2027-03-28T01:00:00Z"),
        ("1 hour", "2027-10-31T00:30:00Z", "2027-10-31T00:00:00Z"),
        ("1 hour", "2027-10-31T01:30:00Z", "2027-10-31T01:00:00Z"),
    ] {
        let sql = format!("SELECT time_bucket('{width}', '{time}', 'Europe/Berlin')");
        assert_eq!(answer(&table(&[]), &sql).await, want);
    }
}

#[tokio::test]
async fn to_timestamp_rounds_to_the_microsecond() {
    let cases = [
        ("SELECT to_timestamp(1799020800.123456)", "2027-01-04T00:00:00.123456Z"),
        (
            "SELECT to_timestamp(-0.25), to_timestamp(0)",
            "1969-12-31T23:59:59.750Z 1970-01-01T00:00:00Z",
        ),
        (
            "SELECT to_timestamp('2027-01-04T01:00:00+01:00'), to_timestamp(NULL)",
            "2027-01-04T00:00:00Z null",
        ),
        ("SELECT to_timestamp('04/01/2027 10:00', '%d/%m/%Y %H:%M')", "2027-01-04T10:00:00Z"),
    ];
    check(&table(&[]), &cases).await;
    check_refused(&table(&[]), "SELECT to_timestamp('NaN'::double)", "out of range").await;
}

#[tokio::test]
async fn epoch_buckets_by_integers_have_the_bits_of_the_formula() {
    let mut rng = StdRng::seed_from_u64(0);
    for seconds in [1, 7, 60, 86_400, 1 << 30] {
        let width: i64 = seconds * 1_000_000;
        let times = (0..500).map(|_| {
            let time = rng.random::<i64>() >> rng.random_range(1..20);
            time / width * width + rng.random_range(-1..=1)
        });
        let times: ArrayRef = Arc::new(TimestampMicrosecondArray::from_iter_values(times));
        let rows = RecordBatch::try_from_iter([("time", times)]).unwrap();
        let floor = format!("floor(extract(epoch from time) / {seconds})");
        let rewritten = format!("SELECT time::bigint, {floor} * {seconds} FROM t");
        let untouched = format!("SELECT time::bigint, ceil({floor}) * {seconds} FROM t");
        assert_eq!(answer(&rows, &rewritten).await, answer(&rows, &untouched).await);

        let context = context(SessionConfig::new());
        context.register_batch("t", rows).unwrap();
        for (sql, expected) in [(rewritten, true), (untouched, false)] {
            let plan = context.sql(&sql).await.unwrap().into_optimized_plan().unwrap();
            assert_eq!(plan.to_string().contains("trefoil_epoch_bucket"), expected);
        }
    }
}

#[tokio::test]
async fn gaps_are_filled_by_a_series_and_a_window() {
    let rows = table(&[(5, "a", Some(1.0)), (6, "a", Some(2.0)), (190, "a", Some(7.0))]);
    let sql = "SELECT a, last_value(a) IGNORE NULLS OVER (ORDER BY minute)
        FROM generate_series(to_timestamp(1799020800), '2027-01-04T00:03:00Z', '1 minute') AS g(minute)
        LEFT JOIN (SELECT date_bin('1 minute', time) AS b, avg(v) AS a FROM t GROUP BY 1) ON b = minute
        ORDER BY minute";
    assert_eq!(answer(&rows, sql).await, "1.5 1.5, null 1.5, null 1.5, 7.0 7.0");
}

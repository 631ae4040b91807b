use super::shuffle::{answer, check_refused, table};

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

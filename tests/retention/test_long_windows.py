"""Sparse history gets long windows, which must not keep its rows far beyond their time."""

from harness.known_issues import expect, known_issue


@known_issue("a window of up to 512 days goes only as a whole")
def test_drop_chunks_leaves_a_week_at_most_of_history_that_was_loaded_before_any_policy(db):
    db.execute("CREATE TABLE r (time timestamptz NOT NULL, kw float8)")
    db.execute("SELECT create_hypertable('r', 'time')")
    db.execute("INSERT INTO r SELECT timestamptz '2020-01-01Z' + n * interval '1 hour', 1 FROM generate_series(0, 16000) n")
    db.execute("SELECT drop_chunks('r', older_than => timestamptz '2021-09-01Z')")
    [(oldest,)] = db.execute("SELECT min(time)::date::text FROM r")
    expect(oldest >= "2021-08-24", oldest)

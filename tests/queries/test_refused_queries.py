"""Queries that PostgreSQL answers, and that should be answered here."""

from psycopg import errors

from harness.known_issues import broken_by, known_issue, known_under_load


@known_under_load("a fragment may be no larger than one input, which it repeats at each use")
def test_a_join_to_a_hundred_thousand_spans_is_answered(db):
    db.execute("CREATE TABLE r (time timestamptz, unit text, kw float8, PRIMARY KEY (time, unit))")
    db.execute("INSERT INTO r SELECT to_timestamp(n / 10000 * 1800), 'u' || n % 10000, 2 FROM generate_series(0, 479999) n")
    db.execute("""CREATE TABLE stops AS SELECT 'u' || n % 10000 AS unit, n % 3 AS cause, to_timestamp(n / 10000 * 7200) AS since,
        to_timestamp(n / 10000 * 7200 + 1800) AS until FROM generate_series(0, 119999) n""")
    with broken_by(errors.OutOfMemory, "names are too long"):
        answer = db.execute("""SELECT count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY kw)
            FROM r JOIN stops s ON s.unit = r.unit AND time >= since AND time < until
            WHERE time >= '1970-01-01Z' AND time < '1970-01-02Z' GROUP BY cause""").fetchall()
    assert answer == [(40000, 2)] * 3


@known_under_load("the window's end is put into the bucket's expression, as if a row had that time")
def test_a_join_on_a_bucket_as_a_number_takes_a_window_without_an_end(db):
    db.execute("CREATE TABLE r (time timestamptz, unit int, kw float8, PRIMARY KEY (time, unit))")
    db.execute("INSERT INTO r SELECT to_timestamp(n / 200), n % 200, 1 FROM generate_series(0, 39999) n")
    db.execute("CREATE TABLE tariff (hour bigint PRIMARY KEY, cents float8)")
    db.execute("INSERT INTO tariff SELECT 3600 * n, 3 FROM generate_series(0, 2500) n")
    with broken_by(errors.NumericValueOutOfRange):
        answer = db.execute("""SELECT sum(kw * cents) FROM r JOIN tariff ON hour = extract(epoch FROM date_trunc('hour', time))::bigint
            WHERE time > '1969-01-01' AND time < 'infinity'""").fetchall()
    assert answer == [(120000,)]


@known_issue("the 64th condition stays in the request that it does not fit")
def test_a_query_may_have_64_conditional_counts(db):
    db.execute("CREATE TABLE r (time timestamptz PRIMARY KEY, alarm int)")
    db.execute("INSERT INTO r SELECT to_timestamp(n), n % 64 FROM generate_series(1, 640) n")
    counts = ", ".join(f"sum(CASE WHEN alarm = {alarm} THEN 1 ELSE 0 END)" for alarm in range(64))
    with broken_by(errors.InternalError_, "cannot group by"):
        assert db.execute(f"SELECT {counts} FROM r").fetchall() == [(10,) * 64]


@known_issue("an interval's time is 64 bits of nanoseconds")
def test_a_sum_of_intervals_may_pass_292_years(db):
    with broken_by(errors.NumericValueOutOfRange):
        assert db.execute("SELECT sum(n * interval '1000000 hours')::text FROM generate_series(1, 2) n").fetchall() == [("3000000:00:00",)]


@known_issue("the catalog's evaluator has no case for ALL")
def test_a_query_of_the_catalog_may_use_not_like_all(db):
    with broken_by(errors.UndefinedFunction):
        assert ("public",) in db.execute("SELECT nspname FROM pg_namespace WHERE nspname NOT LIKE ALL (ARRAY['pg%', 'x%'])").fetchall()


@known_under_load("the sort counts far more than the window's texts hold")
def test_a_sort_after_first_value_of_a_text_spills(up):
    node = up(1, query_memory="64MiB")
    node.sql("CREATE TABLE r (time timestamptz, unit int, kind int, remark text, PRIMARY KEY (time, unit)) WITH (shards = 2)")
    node.sql("INSERT INTO r SELECT to_timestamp(n / 100), n % 100, n / 100 % 7, 'a remark of some length ' || n % 999 FROM generate_series(1, 800000) n")
    query = "SELECT *, first_value(remark) OVER (PARTITION BY kind ORDER BY time, unit) FROM r ORDER BY unit, time OFFSET 799999"
    with broken_by(errors.OutOfMemory, "even by spilling"):
        assert len(node.sql(query)) == 1


@known_under_load("a LIMIT needs far more memory than the whole answer, perhaps since every tag breaks its ties")
def test_ten_rows_of_a_table_with_700_tags_fit_the_memory(up):
    node = up(1, query_memory="64MiB")
    tags = [f"label_{n}" for n in range(700)]
    columns = ", ".join(f"{tag} text DEFAULT ''" for tag in tags)
    node.sql(f"CREATE TABLE r (time timestamptz, {columns}, v float8, PRIMARY KEY (time, {', '.join(tags)})) WITH (shards = 1)")
    node.sql("INSERT INTO r (time, label_0, v) SELECT to_timestamp(n / 1000), (n % 1000)::text, 1 FROM generate_series(1, 10000) n")
    with broken_by(errors.OutOfMemory):
        assert len(node.sql("SELECT * FROM r LIMIT 10")) == 10

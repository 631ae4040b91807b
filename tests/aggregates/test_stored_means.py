"""A materialized view gives the same values, whether it has stored them or not."""

import psycopg
import pytest


def test_a_mean_of_integers_rounds_alike_once_it_is_stored(up):
    node = up(1).node(1)
    node.sql("CREATE TABLE t (time timestamptz, k int, n int, f float8, PRIMARY KEY (time, k))")
    fill = "INSERT INTO t VALUES ('{0}', 1, 2, 2), ('{0}', 2, 3, 3)".format
    query = "SELECT time_bucket('1 hour', time) AS hour, avg(f) AS of_floats, avg(n) AS of_integers FROM t GROUP BY 1"

    def rounded(source):
        return node.sql(f"SELECT DISTINCT round(of_floats), round(of_integers), of_integers::int FROM {source}")

    node.sql(fill("2026-03-01"))
    node.sql(f"CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS {query} WITH NO DATA")
    assert rounded(f"({query}) q") == rounded("hourly") == [(2, 3, 3)]
    node.sql("REFRESH MATERIALIZED VIEW hourly")
    assert rounded("hourly WHERE hour = '2026-03-01'") == [(2, 3, 3)]
    node.sql(fill("2026-03-20"))
    node.sql(f"CREATE MATERIALIZED VIEW plain AS {query}")
    node.sql("CREATE MATERIALIZED VIEW second AS TABLE plain; CREATE VIEW shown AS TABLE second")
    for source in "hourly", "plain", "second", "shown":
        assert rounded(source) == [(2, 3, 3)], source


def test_no_aggregate_converts_times_by_its_readers_zone(up):
    node = up(1).node(1)
    node.sql("CREATE TABLE t (time timestamptz, k int, PRIMARY KEY (time, k))")
    create = """CREATE MATERIALIZED VIEW {} WITH (timescaledb.continuous)
        AS SELECT time_bucket('1 hour', time), max(time AT {}) FROM t GROUP BY 1""".format
    for zone in "LOCAL", "TIME ZONE 'IST'":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="time zone"):
            node.sql(create("refused", zone))
    for n, zone in enumerate(["UTC", "JST", "Asia/Kolkata"]):
        node.sql(create(f"taken_{n}", f"TIME ZONE '{zone}'"))


def test_a_mean_of_integers_rounds_alike_after_create_table_as(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE means AS SELECT avg(n) AS mean FROM generate_series(2, 3) n")
        assert connection.execute("SELECT round(mean), mean::int FROM means").fetchone() == (3, 3)


def test_create_table_as_stores_a_numeric_where_postgres_does(shared_cluster, postgres):
    create = """CREATE TEMP TABLE seconds AS SELECT extract(epoch FROM timestamptz '2026-03-01 00:00:00.123456Z' + n * interval '1 s'),
        ARRAY[avg(n) + 0.5] AS means, avg(n)::float8 AS float FROM generate_series(1, 2) n GROUP BY n ORDER BY n -- two rows"""
    read = "SELECT *, pg_typeof(extract)::text, pg_typeof(means)::text, pg_typeof(float)::text FROM seconds ORDER BY 1"
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in ours, theirs:
            connection.execute(create)
        assert ours.execute(read).fetchall() == theirs.execute(read).fetchall()


@pytest.mark.parametrize(("ty", "largest"), [("float8", "1e308"), ("real", "3.4e38")])
def test_a_sum_that_overflows_fails_a_query_but_no_refresh(up, ty, largest):
    node = up(1).node(1)
    node.sql(f"CREATE TABLE t (time timestamptz, k int, v {ty}, PRIMARY KEY (time, k))")
    node.sql(f"INSERT INTO t VALUES ('2026-03-01', 1, {largest}), ('2026-03-01', 2, {largest}), ('2026-03-02', 1, 5)")
    query = "SELECT time_bucket('1 day', time) AS day, sum(v) AS total FROM t GROUP BY 1"
    for sql in [query, "SELECT sum(v) FROM t", f"SELECT max(total) FROM ({query}) days", f"{query} ORDER BY 2 LIMIT 1"] * 3:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            node.sql(sql)
    node.sql(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query} WITH NO DATA")
    for _ in range(2):
        assert node.sql("SELECT total FROM daily ORDER BY day") == [(float("inf"),), (5,)]
        node.sql("REFRESH MATERIALIZED VIEW daily")


@pytest.mark.parametrize("rows", ["SELECT {0}, {0}, {1} ORDER BY 1", "VALUES ({0}, {0}, {1})", "VALUES ((SELECT {0}), 1, 2)"])
def test_a_numeric_column_gets_the_microseconds_of_a_times_seconds(shared_cluster, postgres, rows):
    seconds = "extract(epoch FROM timestamptz '2026-03-01 00:00:00.123456Z')"
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in ours, theirs:
            connection.execute("CREATE TEMP TABLE seconds (of_double numeric, exact numeric(20, 6), float float8)")
            connection.execute(f"INSERT INTO seconds (exact, float, of_double) {rows.format(seconds, f'{seconds}::float8')}")
        assert ours.execute("TABLE seconds").fetchall() == theirs.execute("TABLE seconds").fetchall()

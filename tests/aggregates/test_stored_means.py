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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table's column is a double precision")
def test_a_mean_of_integers_rounds_alike_after_create_table_as(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE means AS SELECT avg(n) AS mean FROM generate_series(2, 3) n")
        assert connection.execute("SELECT round(mean), mean::int FROM means").fetchone() == (3, 3)

"""A duplicate key refuses its statement whole, and undoes its batch."""

import pytest
from psycopg import errors


def test_a_duplicate_key_saves_no_row_in_any_shard(shared_cluster):
    shared_cluster.sql("CREATE TABLE sharded (k int PRIMARY KEY) WITH (shards = 4)")
    shared_cluster.sql("INSERT INTO sharded VALUES (1)")
    with pytest.raises(errors.UniqueViolation):
        shared_cluster.sql("INSERT INTO sharded SELECT generate_series(1, 20)")
    shared_cluster.sql("DELETE FROM sharded WHERE k = 1")
    shared_cluster.sql("INSERT INTO sharded SELECT generate_series(1, 20)")
    assert shared_cluster.value("SELECT count(*) FROM sharded") == 20


@pytest.mark.parametrize("before", [0, 1, 37, 99])
@pytest.mark.parametrize("is_stored", [False, True])
def test_a_duplicate_key_in_a_batch_undoes_the_statements_before_it(shared_cluster, before, is_stored):
    shared_cluster.sql("DROP TABLE IF EXISTS batched; CREATE TABLE batched (k int PRIMARY KEY)")
    shared_cluster.sql("INSERT INTO batched VALUES (-1)")
    keys = [*range(before), -1 if is_stored else before - 1, *range(before, 99)]
    with shared_cluster.connect() as connection:
        with pytest.raises(errors.UniqueViolation):
            connection.cursor().executemany("INSERT INTO batched VALUES (%s)", [[key] for key in keys])
        assert [k for (k,) in connection.execute("SELECT k FROM batched ORDER BY k")] == [-1]


def test_an_insert_with_a_key_twice_after_four_million_rows_saves_nothing(up):
    one = up(1, memory="2GiB").connect()
    one.execute("CREATE TABLE t (a timestamptz PRIMARY KEY, b bigint, c bigint) WITH (on_duplicate = 'error')")
    time = "timestamptz '2026-03-01Z' + coalesce(nullif(g, 6000000), 5900000) * interval '1 ms'"
    rows = f"SELECT {time}, g, g FROM generate_series(1::bigint, 6000000) g"
    with pytest.raises(errors.UniqueViolation):
        one.execute(f"INSERT INTO t {rows}")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize(
    "rights",
    [
        "GRANT ALL ON t TO narrow; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (k = 0)",
        "GRANT INSERT ON t TO narrow",
    ],
)
def test_a_long_insert_whose_last_row_is_forbidden_saves_nothing(up, rights):
    node = up(1, memory="2GiB").node(1)
    node.sql("CREATE USER narrow PASSWORD 'a-long-secret'")
    node.sql("CREATE TABLE t (time timestamptz, k bigint, v bigint, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    node.sql(f"INSERT INTO t VALUES (to_timestamp(1772323200 + 4500), 1, 0); {rights}")
    rows = "SELECT to_timestamp(1772323200 + g / 1000::float8), g / 4500000, g FROM generate_series(1::bigint, 4500000) g"
    with node.connect(user="narrow", password="a-long-secret") as narrow, pytest.raises(errors.InsufficientPrivilege):
        narrow.execute(f"INSERT INTO t {rows}")
    assert node.value("SELECT count(*) FROM t") == 1

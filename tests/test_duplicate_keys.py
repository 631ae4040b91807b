"""A duplicate key refuses its own statement, whole, and no other."""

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
def test_a_duplicate_key_in_a_batch_leaves_the_statements_before_it_saved(shared_cluster, before, is_stored):
    shared_cluster.sql("DROP TABLE IF EXISTS batched; CREATE TABLE batched (k int PRIMARY KEY)")
    shared_cluster.sql("INSERT INTO batched VALUES (-1)")
    keys = [*range(before), -1 if is_stored else before - 1, *range(before, 99)]
    with shared_cluster.connect() as connection:
        with pytest.raises(errors.UniqueViolation, match=f"the {before} rows of earlier" if before else "0 rows"):
            connection.cursor().executemany("INSERT INTO batched VALUES (%s)", [[key] for key in keys])
        assert [k for (k,) in connection.execute("SELECT k FROM batched ORDER BY k")] == [*range(-1, before)]

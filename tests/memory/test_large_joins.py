"""A join that does not fit in memory is divided into files, so its time does not grow with the square of its size."""

import pytest


@pytest.mark.parametrize("kind", ["INNER", "FULL"])
def test_a_join_of_three_sides_with_long_texts_reads_each_only_a_few_times(up, kind):
    cluster, rows = up(1, query_memory="64MiB"), 300_000
    cluster.sql(f"CREATE TABLE t AS SELECT id, repeat(md5(id::text), 8) AS note FROM generate_series(1, {rows}) id")
    joins = f"t a {kind} JOIN t b ON b.id = a.id + 1 {kind} JOIN t c ON c.id = b.id + 1"
    answer = cluster.sql(f"SELECT count(*), sum(octet_length(a.note || b.note || c.note)) FROM {joins}")
    assert answer == [(rows + (2 if kind == "FULL" else -2), (rows - 2) * 768)]
    cluster.sql("SELECT note FROM t AS once")
    cost = "SELECT sum(replica_cpu_ms) FROM system.query_totals WHERE kind ILIKE '%{}%'"
    assert cluster.value(cost.format("join")) < 100 * cluster.value(cost.format("once"))

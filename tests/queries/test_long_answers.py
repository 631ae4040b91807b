"""An answer goes on when nodes that it is read from are restarted or lost, with no row twice and none missing."""

import hashlib
import signal

import psycopg
import pytest

from harness import eventually
from harness.steps.long_answers import ROWS, fetch_through_restarts


def answer():
    """Each row is there many times."""
    texts = [hashlib.md5(str(n).encode()).hexdigest() * 8 for n in range(1000)]
    return sorted((n % 100, texts[n % 1000]) for n in range(ROWS))


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_rolling_restart_fails_no_long_answer_on_another_node(up, how):
    rows = fetch_through_restarts(up(nodes=4), "SELECT k, v FROM t", "off", how, first=50_000)
    assert len(rows) == ROWS and (sorted(rows) == answer()) is True


@pytest.mark.parametrize("order", ["", "ORDER BY 1, 2"], ids=["unordered", "ordered"])
def test_a_rolling_restart_fails_no_query_in_stages_on_another_node(up, order):
    rows = fetch_through_restarts(up(nodes=4), f"SELECT a.k, b.v FROM t a JOIN t b USING (time, k) {order}", "on")
    assert len(rows) == ROWS and ((rows if order else sorted(rows)) == answer()) is True


@pytest.mark.parametrize("source, distribute", [("t", "off"), ("t FULL JOIN (SELECT time, k FROM t) b USING (time, k)", "on")], ids=["plain", "in stages"])
def test_a_rolling_restart_fails_no_long_answer_with_random_values(up, source, distribute):
    rows = fetch_through_restarts(up(nodes=4), f"SELECT k + random() / 2, v, random() FROM {source}", distribute)
    assert len(rows) == ROWS and (sorted((int(k), v) for k, v, _ in rows) == answer()) is True
    assert len({drawn for _, _, drawn in rows}) > ROWS * 0.99


def test_noting_the_rows_that_are_sent_makes_no_copies_of_a_long_text_that_many_share(up):
    cluster = up(nodes=1, threads=2, memory="1GiB")
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01', 0, 'short'), ('2026-01-01', 1, repeat('y', 6000000))")
    cluster.sql("INSERT INTO t SELECT '2026-01-02', n, '' FROM generate_series(1, 200) AS g(n)")
    # A short row comes first, which says nothing of the size of the next.
    query = """
        SELECT a.k, b.v FROM t b JOIN t a ON b.k = (a.k > 1)::int
        WHERE a.time = '2026-01-02' AND b.time = '2026-01-01' ORDER BY a.k"""
    with cluster.connect() as connection, connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        assert [len(line) > 6_000_000 for line in copy] == [False] + [True] * 199


def test_a_join_holds_many_different_tags_in_little_more_memory_than_they_take(up):
    cluster = up(nodes=1, threads=2, memory="1GiB")
    cluster.sql("CREATE TABLE t (time timestamptz, s text, PRIMARY KEY (time, s)) WITH (shards = 1)")
    for first in range(0, 300_000, 100_000):
        series = f"generate_series({first}, {first + 99_999}) AS g(n)"
        eventually(lambda: cluster.sql(f"INSERT INTO t SELECT '2026-01-01', repeat(md5(n::text), 3) FROM {series}"))
    assert cluster.value("SELECT count(s || n) FROM t, generate_series(1, 2) AS g(n)") == 600_000


class Interrupted(Exception):
    """A query failed because another node was restarted."""


@pytest.mark.xfail(strict=True, raises=Interrupted, reason="another run would give other rows")
def test_a_rolling_restart_fails_no_long_answer_whose_rows_are_chosen_at_random(up):
    try:
        rows = fetch_through_restarts(up(nodes=4), "SELECT k, v FROM t WHERE random() < 2", "off")
    except psycopg.errors.CannotConnectNow as error:
        if "part of the way" not in str(error):
            raise
        raise Interrupted from error
    assert len(rows) == ROWS

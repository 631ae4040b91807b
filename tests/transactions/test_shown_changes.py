"""However a transaction reads back the changes that wait, its rollback still undoes them."""

import contextlib
import random

import pytest

from harness.steps.rollbacks import FILL, KINDS, LOOK, ROWS, put, rows
from harness.steps.waiting_writes import goes_as_with

DAYS = "SELECT time_bucket('1 day', time) AS day, count(*), sum(v) FROM t GROUP BY 1"


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u CASCADE")
    with contextlib.closing(shared_cluster.connect()) as connection:
        yield connection


@pytest.mark.parametrize(
    "changes",
    [
        "TRUNCATE t",
        "DELETE FROM t WHERE time = '2026-03-02 06:00Z'",
        "DELETE FROM t WHERE v % 9 = 0; UPDATE t SET v = -1 WHERE v = 50; INSERT INTO t VALUES (1, 7, '2025-01-01Z')",
    ],
)
def test_a_continuous_aggregate_shows_them(one, shared_cluster, changes):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (time_window = '30 days', shards = 1)")
    one.execute("INSERT INTO t SELECT 1, g, timestamptz '2026-03-01Z' + g * interval '6 h' FROM generate_series(0, 119) g")
    one.execute(f"CREATE MATERIALIZED VIEW days WITH (timescaledb.continuous) AS {DAYS}")
    one.execute("CALL refresh_continuous_aggregate('days', NULL, NULL)")
    before = sorted(shared_cluster.sql(DAYS))
    for end in "ROLLBACK", "COMMIT":
        one.execute(f"BEGIN; {changes}")
        after = sorted(one.execute("TABLE days"))
        assert sorted(one.execute(DAYS)) == after != before
        assert sorted(shared_cluster.sql(DAYS)) == sorted(shared_cluster.sql("TABLE days")) == before
        one.execute(end)
    assert sorted(shared_cluster.sql("TABLE days")) == after


def test_a_row_policy_shows_those_that_it_lets_through(one, shared_cluster):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
    one.execute("CREATE USER narrow PASSWORD 'a-long-secret'")
    one.execute("GRANT ALL ON t TO narrow; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    one.execute("CREATE POLICY own ON t USING (k < 3); CREATE POLICY more ON t FOR INSERT WITH CHECK (k = 9)")
    with contextlib.closing(shared_cluster.node(1).connect(user="narrow", password="a-long-secret")) as narrow:
        narrow.execute(f"BEGIN; DELETE FROM t WHERE k = 1; {put((0, 0), (9, 90))}; UPDATE t SET v = v + 1")
        assert narrow.execute(LOOK).fetchall() == [(0, 1), (2, 21)]
        assert rows(shared_cluster) == ROWS
        narrow.execute("COMMIT")
    assert rows(shared_cluster) == [(0, 1), (2, 21), (3, 30), (9, 90)]


@pytest.mark.parametrize("seed", range(2))
def test_writes_that_fill_nulls_are_shown(shared_cluster, postgres, seed):
    draw, steps = random.Random(seed), ["UPDATE t SET v = NULL WHERE k > 1"]
    rules = ["excluded.v", "t.v", "coalesce(excluded.v, t.v)", *["coalesce(t.v, excluded.v)"] * 3]
    for end in ["ROLLBACK"] * 5 + ["COMMIT"]:
        steps += ["BEGIN", f"DELETE FROM t WHERE k = {draw.randrange(1, 4)}"]
        for _ in range(4):
            values = ", ".join(f"({k}, {draw.choice(['NULL', draw.randrange(99)])})" for k in draw.sample(range(6), 4))
            steps += [f"INSERT INTO t VALUES {values} ON CONFLICT (k) DO UPDATE SET v = {draw.choice(rules)}", LOOK]
        steps.append(end)
    goes_as_with(postgres, shared_cluster.node(1), "keyed", " | ".join(steps))


@pytest.mark.parametrize(
    "condition",
    [
        "k IN (SELECT generate_series(10, 299))",
        f"k IN {tuple(range(0, 290))} AND s <> '3'",
        f"s IN {tuple(map(str, range(0, 290)))} AND k % 100 <> 7",
        "k + length(s) > 10 AND time > '2026-03-01 00:00:03Z'",
    ],
    ids=["a subquery", "many numbers", "many texts", "two tags"],
)
def test_so_is_a_large_deletion_of_listed_series(one, shared_cluster, condition):
    one.execute("CREATE TABLE t (time timestamptz, k int, s text, v int, PRIMARY KEY (time, k, s))")
    one.execute("""INSERT INTO t SELECT timestamptz '2026-03-01Z' + g / 300 * interval '1 s', g % 300, (g % 300)::text, g
        FROM generate_series(0, 119999) g""")
    look = "SELECT count(*), sum(v) FROM t"
    before, after = shared_cluster.sql(look), shared_cluster.sql(f"{look} WHERE NOT ({condition})")
    assert one.execute("BEGIN").execute(f"DELETE FROM t WHERE {condition}").rowcount > 100_000
    assert (one.execute(look).fetchall(), shared_cluster.sql(look)) == (after, before)
    one.execute("COMMIT")
    assert shared_cluster.sql(look) == after


def test_so_is_a_reload_of_thousands_of_statements(one, shared_cluster):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}")
    one.execute("BEGIN; DELETE FROM t")
    for k in range(2100):
        one.execute(put((k % 2000, k)))
    assert one.execute("SELECT count(*), min(v) FROM t").fetchone() == (2000, 100)
    assert rows(shared_cluster) == ROWS

"""A transaction reads its own writes by every way of reading, and nobody else does."""

import contextlib
import random

import pytest
from psycopg import errors

from harness import eventually
from harness.steps.transactions import FILL, KINDS, LOOK, REPLACING, ROWS, goes_as_with, put, rows
from harness.workloads import until_whole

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
        "INSERT INTO t VALUES (2, 5, '2026-03-02Z')",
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
def test_a_large_deletion_of_listed_series_is_shown(one, shared_cluster, condition):
    one.execute("CREATE TABLE t (time timestamptz, k int, s text, v int, PRIMARY KEY (time, k, s))")
    one.execute("""INSERT INTO t SELECT timestamptz '2026-03-01Z' + g / 300 * interval '1 s', g % 300, (g % 300)::text, g
        FROM generate_series(0, 119999) g""")
    look = "SELECT count(*), sum(v) FROM t"
    before, after = shared_cluster.sql(look), shared_cluster.sql(f"{look} WHERE NOT ({condition})")
    assert one.execute("BEGIN").execute(f"DELETE FROM t WHERE {condition}").rowcount > 100_000
    assert (one.execute(look).fetchall(), shared_cluster.sql(look)) == (after, before)
    one.execute("COMMIT")
    assert shared_cluster.sql(look) == after


def test_a_reload_of_thousands_of_statements_is_shown(one, shared_cluster):
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}")
    one.execute("BEGIN; DELETE FROM t")
    for k in range(2100):
        one.execute(put((k % 2000, k)))
    assert one.execute("SELECT count(*), min(v) FROM t").fetchone() == (2000, 100)
    assert rows(shared_cluster) == ROWS


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("setting", ["layout = by_time", "layout = by_k", "distribute = on", "max_staleness = '1min'"])
def test_cached_panels_neither_hide_them_nor_show_them_to_others(one, shared_cluster, level, setting):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (layouts = 'by_time (time), by_k (k)', shards = 2, time_window = '1 day')")
    one.execute("INSERT INTO t SELECT g % 10, 1, timestamptz '2026-03-01Z' + g * interval '10 s' FROM generate_series(0, 9999) g")
    panels = [DAYS, "SELECT k, sum(v) FROM t GROUP BY 1", "SELECT DISTINCT k FROM t", "SELECT sum(v) FROM t WHERE k = 77"]
    panels += ["SELECT DISTINCT ON (k) k, v FROM t ORDER BY k, time DESC", "SELECT v FROM t ORDER BY time DESC LIMIT 1"]

    def look(connection):
        answers = [[sorted(connection.execute(panel, prepare=True)) for panel in panels] for _ in range(2)]
        assert answers[0] == answers[1]
        return answers[0]

    with shared_cluster.connect() as other:
        one.execute(f"SET trefoil.{setting}")
        before = look(one)
        for end in "ROLLBACK", "COMMIT":
            one.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO t VALUES (77, 5, '2026-03-01Z'), (1, 6, '2026-03-09Z')")
            one.execute("UPDATE t SET v = 2 WHERE k = 2; DELETE FROM t WHERE k = 3")
            after = look(one)
            assert all(own != old for own, old in zip(after, before))
            assert look(other) == before
            one.execute(end)
            assert look(one) == look(other) == (after if end == "COMMIT" else before)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_a_copy_a_cursor_and_a_refresh_read_them(one, shared_cluster, level):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE TABLE u AS SELECT 7 AS k, 70 AS v")
    one.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t; INSERT INTO t TABLE u; REFRESH MATERIALIZED VIEW m")
    with one.cursor().copy("COPY t TO STDOUT") as copy:
        assert list(copy.rows()) == [("7", "70")]
    one.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t; UPDATE t SET v = 71")
    assert (one.execute("TABLE m").fetchall(), shared_cluster.sql("TABLE m ORDER BY k")) == ([(7, 70)], ROWS)
    one.execute("COMMIT")
    assert one.execute("FETCH ALL c").fetchall() == shared_cluster.sql("TABLE m") == [(7, 70)]
    assert rows(shared_cluster) == [(7, 71)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_tables_first_rows_can_be_changed_before_the_commit(one, shared_cluster, kind):
    one.execute(f"CREATE TABLE t {KINDS[kind]}")
    one.execute(f"BEGIN; TRUNCATE t; {FILL}; UPDATE t SET v = 0 WHERE k = 1; DELETE FROM t WHERE k = 2; COMMIT")
    assert rows(shared_cluster) == [(1, 0), (3, 30)]


def test_they_outlast_the_loss_of_any_other_node(cluster):
    cluster.sql(f"CREATE TABLE t {REPLACING}; {FILL}")
    with contextlib.closing(cluster.node(1).connect()) as one:
        one.execute("BEGIN; DELETE FROM t WHERE k = 1; SAVEPOINT s")

        def run(statement):
            one.execute("ROLLBACK TO s")
            return one.execute(statement)

        for node in cluster.nodes[1:]:
            assert eventually(lambda: run(LOOK)).fetchall()[0] == (2, 20)
            node.kill()
            eventually(lambda: run(put((node.number + 2, 0))))
            one.execute("SAVEPOINT s")
            node.start()
            until_whole(cluster)
        assert one.execute(LOOK).fetchall() == [*ROWS[1:], (4, 0), (5, 0)]
        one.execute("COMMIT")
    assert rows(cluster) == [*ROWS[1:], (4, 0), (5, 0)]
    cluster.verify()


READING = "INSERT INTO u VALUES ({}, {}, '2026-03-01 00:00:00.000000{}Z')".format


def test_a_rounded_row_is_refused_at_once_if_it_would_change_a_stored_reading(one):
    one.execute(f"CREATE TABLE u {REPLACING}; INSERT INTO u VALUES (1, 0), (2, 0), (3, 0), (4, NULL)")
    one.execute("BEGIN; DELETE FROM u WHERE k = 1")
    for k, v in (1, 5), (2, 0), (4, 5), (5, 5):
        one.execute(READING(k, v, 1))
    with pytest.raises(errors.DataException, match="rounds"), one.transaction():
        one.execute(READING(3, 5, 1))
    one.execute("COMMIT")
    assert one.execute("SELECT v FROM u ORDER BY k").fetchall() == [(5,), (0,), (0,), (5,), (5,)]


@pytest.mark.parametrize("deleted", [1, 2])
def test_a_rounded_time_replaces_no_reading_of_its_own_transaction(one, deleted):
    one.execute(f"CREATE TABLE u {REPLACING}; INSERT INTO u VALUES ({deleted}, 0)")
    one.execute(f"BEGIN; DELETE FROM u; {READING(1, 5, 1)}; {READING(1, 5, 1)}")
    with pytest.raises(errors.DataException, match="rounds"):
        one.execute(READING(1, 6, 2))


@pytest.mark.parametrize("setting", ["plan_cache = on", "plan_cache = off", "distribute = on"])
@pytest.mark.parametrize("change", ["ADD n bigint DEFAULT 3", "ALTER n2 TYPE bigint; ALTER TABLE r RENAME n2 TO n"])
def test_a_snapshot_aggregates_a_column_that_its_transaction_has_added_since(node, change, setting):
    node.sql("""CREATE TABLE r (time timestamptz, k int, kw float8, n2 int, PRIMARY KEY (time, k));
        INSERT INTO r VALUES (now(), 1, 1, 3), (now(), 2, 1, 3);
        CREATE MATERIALIZED VIEW a WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', time), sum(kw) FROM r GROUP BY 1""")
    with node.connect() as db:
        db.execute(f"SET trefoil.{setting}; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE r")
        db.execute(f"ALTER TABLE r {change}")
        assert db.execute("SELECT sum(n), max(n) FROM r").fetchall() == [(6, 3)]
        db.execute("COMMIT")

"""Each cell of an INSERT's VALUES goes to its column by itself, wherever it does so in PostgreSQL."""

import psycopg
import pytest

ROWS = """(1, 9007199254740993, 0.1234567890123456789, '2026-01-01 12:00', '007'),
    (2, 1::float8, 1::real, date '2026-01-02', {})"""


@pytest.fixture
def both(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for it in ours, theirs:
            it.execute("CREATE TEMP TABLE t (k int PRIMARY KEY, n bigint, exact numeric, at timestamp, note text DEFAULT 'none')")
        yield ours, theirs


@pytest.mark.parametrize(
    "sql, parameters",
    [
        (f"WITH x AS (SELECT 1) INSERT INTO t VALUES {ROWS.format('DEFAULT')}", None),
        (f"WITH x AS (SELECT count(*) FROM t) INSERT INTO t VALUES {ROWS.format('(TABLE x)')} ON CONFLICT DO NOTHING", None),
        (f"WITH x AS (SELECT %s + 1) INSERT INTO t (VALUES {ROWS.format('(TABLE x)')})", ["5"]),
        (f"INSERT INTO t ((VALUES {ROWS.format(7)})) ON CONFLICT DO NOTHING", None),
        ("WITH x AS (SELECT %s) INSERT INTO t (k, n) VALUES (1, %s), (2, %s)", [1, "9007199254740993", 1.0]),
        ("INSERT INTO t (k, n) (VALUES (1, %s), (2, %s))", [9007199254740993, 1.0]),
        ("WITH x AS (SELECT 3) INSERT INTO t (VALUES (1), (2)) UNION TABLE x", None),
        ("INSERT INTO t (VALUES (1), (2) ORDER BY 1 DESC LIMIT 1)", None),
        ("INSERT INTO t (VALUES (1), (2)) LIMIT 1", None),
    ],
)
def test_no_cell_takes_its_type_from_another_row(both, sql, parameters):
    for it in both:
        it.execute(sql, parameters)
    ours, theirs = (it.execute("TABLE t ORDER BY k").fetchall() for it in both)
    assert ours == theirs


def test_all_cells_see_one_draw_of_a_cte(both):
    rows = ", ".join(f"({k} + 0, (TABLE x))" for k in range(300))
    both[0].execute(f"WITH x AS (SELECT random()) INSERT INTO t (k, exact) VALUES {rows}")
    assert both[0].execute("SELECT count(*), count(DISTINCT exact) FROM t").fetchone() == (300, 1)


@pytest.mark.parametrize("cte", ["DELETE FROM t RETURNING k", "INSERT INTO t VALUES (3)", "SELECT 1 +"])
def test_a_cte_that_no_cell_uses_is_not_passed_over(both, cte):
    with pytest.raises((psycopg.errors.FeatureNotSupported, psycopg.errors.SyntaxError)):
        both[0].execute(f"WITH x AS ({cte}) INSERT INTO t VALUES (1), (2)")
    assert both[0].execute("TABLE t").fetchall() == []

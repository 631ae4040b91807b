"""No way in or out changes a value, or a table, without saying so."""

import contextlib
from decimal import Decimal

import adbc_driver_manager
import pyarrow.parquet
import pytest
from psycopg import errors

from harness import flight
from harness.known_issues import broken_by, expect, known_issue
from harness.steps.collectors import send
from harness.steps.import_export import run


@pytest.mark.parametrize(
    ("ty", "usual", "other"),
    [("int", "7", "07"), ("int", "7", "+7"), ("date", "2026-03-01", "2026-03-01T10:00"), ("numeric(4, 1)", "1.5", "1.54")],
)
def test_lines_whose_tags_differ_only_in_spelling_do_not_replace_each_other(node, ty, usual, other):
    def lines(*tags, at):
        return send(node.node(1), *(f"r,site={at},unit={unit} kw={kw} 60" for unit, kw in tags))[0]

    node.sql(f"CREATE TABLE r (time timestamptz, site text, unit {ty}, kw float8, PRIMARY KEY (time, site, unit)) WITH (shards = 1)")
    assert [lines((usual, 0), at="a"), lines((usual, 1), at="a"), lines((other, 2), at="a")] == [204, 204, 400]
    assert [lines((other, 1), at="b"), lines((other, 1), at="b"), lines((usual, 2), at="b")] == [204, 204, 400]
    assert lines((usual, 1), (other, 2), at="c") == 422
    assert node.sql("SELECT kw FROM r") == [(1,)] * 3


def correct(node, table, ty, tag):
    node.sql(f"CREATE TABLE {table} (time timestamptz, unit {ty}, kw float8, PRIMARY KEY (time, unit)) WITH (shards = 1)")
    assert send(node.node(1), f"{table},unit={tag} kw=1 60")[0] == 204
    return send(node.node(1), f"{table},unit={tag} kw=2 60")[0], node.sql(f"SELECT kw FROM {table}")


def test_a_line_is_corrected_in_any_spelling_of_which_its_tag_loses_nothing(node):
    tags = [("boolean", "True"), ("numeric(4, 2)", "1.5"), ("date", "20260301")]
    tags += [("timestamptz(0)", "2026-01-01T01:00:00+01"), ("timestamp", "2026-01-01T10:00"), ("time", "10:00")]
    for at, (ty, tag) in enumerate(tags):
        assert correct(node, f"r{at}", ty, tag) == (204, [(2,)]), ty


@known_issue("nothing records whether 7 or 07 wrote a row")
def test_a_line_with_a_padded_number_for_a_tag_is_corrected(node):
    expect((got := correct(node, "r", "int", "07")) == (204, [(2,)]), got)


@known_issue("the column is added before the stored row is seen")
def test_a_line_that_is_refused_for_a_stored_row_adds_no_column(node):
    node.sql("CREATE TABLE r (time timestamptz PRIMARY KEY, kw float8) WITH (on_duplicate = 'match')")
    assert send(node.node(1), "r kw=1 60")[0] == 204
    assert send(node.node(1), "r kw=2,pitch=3 60")[0] in range(400, 500)
    [row] = node.sql("TABLE r")
    expect(row._fields == ("time", "kw"), row)


@known_issue("UPDATE casts as PostgreSQL does, and INSERT does not")
def test_update_rounds_no_fraction_that_insert_refuses(db):
    db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)")
    with contextlib.suppress(errors.DataError):
        db.execute("UPDATE t SET n = n / 2.0")
    expect((rows := db.execute("SELECT n FROM t").fetchall()) == [(7,)], rows)


def test_flight_rounds_no_exact_numeric_in_a_column_that_has_a_quotient(node):
    union = "SELECT amount FROM t UNION ALL SELECT amount / 7 FROM t"
    node.sql("CREATE TABLE t (amount numeric, n int); INSERT INTO t VALUES (9876543210.123456789012, 0), (1, 3)")
    node.sql(f"CREATE MATERIALIZED VIEW stored AS {union}")
    mixed = [union, "TABLE stored", "SELECT CASE WHEN n > 0 THEN amount / n ELSE amount END FROM t"]
    mixed += ["SELECT -coalesce(amount / nullif(n, 0), amount) FROM t"]
    rounded = ["SELECT coalesce(avg(amount), 0) FROM t", "SELECT count(*) FROM t UNION ALL SELECT avg(n) FROM t"]
    rounded += ["SELECT amount + amount / 7 FROM t", "SELECT CASE WHEN n > 0 THEN amount / n ELSE 0 END FROM t"]
    with flight.connect(node.node(1)) as connection, connection.cursor() as cursor:
        for query in mixed + rounded:
            cursor.execute(query)
            expected = [it if query in mixed else float(it) for (it,) in node.sql(query)]
            assert sorted(it for (it,) in cursor.fetchall()) == sorted(expected), query


def by_flight(node, query, amount):
    """The first column of a query of `t`, which has a row with this amount, and one with a third to compute."""
    with flight.connect(node.node(1)) as connection, connection.cursor() as cursor:
        node.sql("CREATE TABLE IF NOT EXISTS t (amount numeric, n int); TRUNCATE t")
        node.sql(f"INSERT INTO t VALUES ('{amount}', 0), (1, 3)")
        cursor.execute(query)
        return [it for (it,) in cursor.fetchall()]


MIXED = "CASE WHEN n > 0 THEN amount / n ELSE amount END"


def test_flight_sends_long_quotients_and_arrays_of_a_column_that_has_exact_numerics_too(node):
    squares = "SELECT CASE WHEN n > 0 THEN (amount / n) * (amount / n) ELSE amount END FROM t ORDER BY n"
    assert by_flight(node, squares, 2) == [2, Decimal("0.11111111111111111110888888888888888889")]
    assert by_flight(node, f"SELECT array_agg({MIXED} ORDER BY n) FROM t", 2) == [[2, 1 / 3]]


@known_issue("Arrow's decimals have one scale, and no NaN")
@pytest.mark.parametrize("amount", ["NaN", "1e-45"])
def test_flight_sends_any_double_in_such_a_column(node, amount):
    with broken_by(adbc_driver_manager.Error, "22003"):
        assert len(by_flight(node, f"SELECT {MIXED} FROM t", amount)) == 2


@known_issue("what is computed from such a column counts as a quotient, and arrays get no decimals")
@pytest.mark.parametrize("column", [f"{MIXED} + 1", f"ARRAY[{MIXED}]"])
def test_flight_rounds_no_exact_numeric_that_is_computed_from_such_a_column(node, column):
    [got] = by_flight(node, f"SELECT {column} FROM t WHERE n = 0", "9876543210.123456789012")
    expect([(got,)] == node.sql(f"SELECT {column} FROM t WHERE n = 0"), got)


@known_issue("a column of Parquet has one scale")
def test_a_numeric_keeps_its_last_zeros_through_parquet(node, tmp_path):
    node.sql("CREATE TABLE t (k int PRIMARY KEY, price numeric); INSERT INTO t VALUES (1, 1.50), (2, 2.5)")
    node.sql("CREATE TABLE back (k int PRIMARY KEY, price numeric)")
    run(node, "export", "t", file := tmp_path / "t.parquet")
    assert pyarrow.parquet.read_table(file).num_rows == 2
    run(node, "import", "back", file)
    expect((rows := node.sql("SELECT price::text FROM back ORDER BY k")) == [("1.50",), ("2.5",)], rows)

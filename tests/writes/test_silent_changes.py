"""No way in or out changes a value, or a table, without saying so."""

import contextlib
from decimal import Decimal

import adbc_driver_manager
import pyarrow.parquet
from psycopg import errors

from harness import flight
from harness.known_issues import expect, known_issue
from harness.steps.collectors import send
from harness.steps.import_export import run


@known_issue("the second line looks like a correction once its tag has been converted")
def test_lines_whose_tags_differ_only_in_spelling_do_not_replace_each_other(node):
    node.sql("CREATE TABLE r (time timestamptz, unit int, kw float8, PRIMARY KEY (time, unit)) WITH (on_duplicate = 'replace')")
    assert send(node.node(1), "r,unit=7 kw=1 60")[0] == 204
    send(node.node(1), "r,unit=07 kw=2 60")
    expect((1,) in (rows := node.sql("SELECT kw FROM r")), rows)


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


@known_issue("a column with any quotient counts as one")
def test_flight_rounds_no_exact_numeric_in_a_column_that_has_a_quotient(node):
    exact = Decimal("9876543210.123456789012")
    node.sql(f"CREATE TABLE t (amount numeric); INSERT INTO t VALUES ({exact})")
    with flight.connect(node.node(1)) as connection, connection.cursor() as cursor:
        try:
            cursor.execute("SELECT amount FROM t UNION ALL SELECT amount / 7 FROM t")
            rows = cursor.fetchall()
        except adbc_driver_manager.Error as error:
            assert "22003" in str(error)
        else:
            expect((exact,) in rows, rows)


@known_issue("a column of Parquet has one scale")
def test_a_numeric_keeps_its_last_zeros_through_parquet(node, tmp_path):
    node.sql("CREATE TABLE t (k int PRIMARY KEY, price numeric); INSERT INTO t VALUES (1, 1.50), (2, 2.5)")
    node.sql("CREATE TABLE back (k int PRIMARY KEY, price numeric)")
    run(node, "export", "t", file := tmp_path / "t.parquet")
    assert pyarrow.parquet.read_table(file).num_rows == 2
    run(node, "import", "back", file)
    expect((rows := node.sql("SELECT price::text FROM back ORDER BY k")) == [("1.50",), ("2.5",)], rows)

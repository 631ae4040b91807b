"""What clients of PostgreSQL and TimescaleDB do as a matter of course."""

from concurrent.futures import wait

import adbc_driver_manager
import psycopg
import pytest
from psycopg import errors

from harness import flight
from harness.known_issues import broken_by, expect, known_issue, known_under_load
from harness.steps.transactions import in_background


@known_issue("errors have no field for the routine, by which asyncpg and JDBC know to prepare again")
def test_a_driver_is_told_to_prepare_again_once_a_table_has_gained_a_column(node, db):
    db.execute("CREATE TABLE t AS SELECT 1 AS a")
    db.execute("SELECT * FROM t", prepare=True)
    node.sql("ALTER TABLE t ADD b int")
    with pytest.raises(errors.FeatureNotSupported) as caught:
        db.execute("SELECT * FROM t", prepare=True)
    expect(caught.value.diag.source_function == "RevalidateCachedQuery", caught.value.diag.source_function)


@known_issue("only BEGIN counts as a transaction for DECLARE")
def test_a_message_of_several_statements_may_declare_a_cursor(db):
    with broken_by(errors.NoActiveSqlTransaction):
        db.execute("DECLARE c CURSOR FOR SELECT 1; FETCH c")


@known_issue("COPY's grammar lacks them")
def test_copy_takes_postgresqls_options_or_calls_them_unsupported(db):
    db.execute("CREATE TABLE t (n int)")
    refusals = set()
    for rest in "FROM STDIN (FORMAT csv, HEADER match)", "FROM STDIN (HEADER) WHERE n > 0", "TO STDOUT (FORMAT csv, FORCE_QUOTE *)":
        try:
            with db.cursor().copy(f"COPY t {rest}") as copy:
                copy.write("n\n1\n") if "STDIN" in rest else list(copy)
        except psycopg.Error as error:
            refusals.add(error.sqlstate)
    expect(refusals <= {"0A000"}, refusals)


@known_issue("both have one stored name")
def test_a_name_with_a_dot_is_not_that_of_a_table_in_a_schema(db):
    db.execute('CREATE SCHEMA mast; CREATE TABLE "mast.wind" (n int)')
    with broken_by(errors.DuplicateTable):
        db.execute("CREATE TABLE mast.wind (n int)")


@known_issue("they get a query's ticket, which is then refused")
def test_flight_runs_timescales_functions(node):
    node.sql("CREATE TABLE r (time timestamptz PRIMARY KEY)")
    with flight.connect(node.node(1)) as connection, connection.cursor() as cursor, broken_by(adbc_driver_manager.Error, "not that of a query"):
        cursor.execute("SELECT add_retention_policy('r', interval '1 year')")
        cursor.fetchall()


@known_under_load("only a Sync or an error marks a client as idle")
def test_an_idle_pipeline_that_has_altered_a_table_lets_its_writers_go_on(node, db):
    db.execute("CREATE TABLE r (time timestamptz PRIMARY KEY)")
    with node.connect() as writer:
        with db.pipeline():
            db.execute("ALTER TABLE r ADD kw float8")
            db.execute("SELECT 1").fetchall()
            write = in_background(writer, "INSERT INTO r (time) VALUES (now())")
            late = wait([write], 6).not_done
        write.result(60)
    expect(not late, "the write waited for over 6 s")

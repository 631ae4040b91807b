"""Rows and tables that are known to be merged, dropped or left out. See docs/known-issues.md."""

import contextlib

import psycopg
import pytest

from test_http import post
from test_known_issues_disks import StillBroken, known_issue
from test_migrate import migrate


@known_issue("a node knows the nanoseconds only of each series' last row through itself")
@pytest.mark.parametrize(
    ("table", "writes"),
    [
        ("through_two_nodes", [(1, 100), (2, 200)]),
        ("out_of_order", [(1, 100), (1, 5100), (1, 200)]),
    ],
)
def test_two_writes_in_one_microsecond_are_both_kept_or_one_is_refused(
    shared_cluster, table, writes
):
    shared_cluster.sql(f"CREATE TABLE {table} (time timestamptz PRIMARY KEY, n int)")
    saved = []
    for node, nanos in writes:
        insert = f"INSERT INTO {table} VALUES ('2026-10-07 00:00:00.{nanos:09}Z', {nanos})"
        with contextlib.suppress(psycopg.errors.DataException):
            shared_cluster.node(node).sql(insert)
            saved.append((nanos,))
    if (found := shared_cluster.sql(f"SELECT n FROM {table} ORDER BY n")) != sorted(saved):
        raise StillBroken(f"{found} is left of {saved}")


@known_issue("the next line is sought after the next quote, since a text may have line breaks")
def test_an_open_quote_in_line_protocol_costs_only_its_own_line(shared_cluster):
    shared_cluster.sql("CREATE TABLE notes (time timestamptz PRIMARY KEY, n int, note text)")
    lines = b'notes n=1i,note="open 1000\nnotes n=2i 2000\nnotes n=3i,note="shut" 3000\n'
    status, _ = post(shared_cluster.node(1), "/api/v2/write", lines + b"notes n=4i 4000\n")
    found = [row.n for row in shared_cluster.sql("SELECT n FROM notes ORDER BY n")]
    assert status == 422 and 4 in found
    if found != [2, 3, 4]:
        raise StillBroken(f"only the lines {found} are saved")


@known_issue("the table is named without its schema, so the catalog's is found")
def test_migrate_copies_a_table_that_has_the_name_of_one_of_the_catalogs(up):
    source, target = up(1), up(1)
    source.sql("CREATE TABLE public.pg_tables (time timestamptz PRIMARY KEY, n int)")
    source.sql("INSERT INTO public.pg_tables VALUES ('2026-10-07', 1)")
    done = migrate(source, target, check=False)
    if done.returncode and "pg_tables: rows cannot be loaded" in done.stderr:
        raise StillBroken(done.stderr)
    assert done.returncode == 0, done.stderr
    assert target.sql("SELECT n FROM public.pg_tables") == [(1,)]

"""Rows and tables that are known to be merged, dropped or left out. See docs/known-issues.md."""

import contextlib

import psycopg
import pytest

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

"""Rows and tables that are known to be merged, dropped or left out. See docs/known-issues.md."""

import psycopg
import pytest

from test_http import post
from test_known_issues_disks import StillBroken, known_issue
from test_migrate import migrate


@known_issue("outside BEGIN, a pipeline's DROP TABLE does not wait for its end")
def test_a_pipeline_that_fails_drops_no_table(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE kept (time timestamptz PRIMARY KEY)")
        with pytest.raises(psycopg.errors.DivisionByZero), connection.pipeline():
            connection.execute("DROP TABLE kept")
            connection.execute("SELECT 1 / 0")
    if ("kept",) not in shared_cluster.sql("SHOW TABLES"):
        raise StillBroken("the table is gone")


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

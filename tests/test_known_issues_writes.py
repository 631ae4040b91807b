"""Rows and tables that are known to be merged, dropped or left out. See docs/known-issues.md."""

from test_known_issues_disks import StillBroken, known_issue
from test_migrate import migrate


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


@known_issue("a query's columns have no modifiers")
def test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns(up):
    cluster = up(1)
    cluster.sql("CREATE TABLE prices (price numeric(6, 2)); CREATE TABLE more AS TABLE prices")
    cluster.sql("INSERT INTO more VALUES (3)")
    if (price := cluster.value("SELECT price::text FROM more")) == "3":
        raise StillBroken(price)
    assert price == "3.00"

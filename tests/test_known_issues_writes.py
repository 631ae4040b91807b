"""Rows and tables that are known to be merged, dropped or left out. See docs/known-issues.md."""

from test_known_issues_disks import StillBroken, known_issue


@known_issue("a query's columns have no modifiers")
def test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns(up):
    cluster = up(1)
    cluster.sql("CREATE TABLE prices (price numeric(6, 2)); CREATE TABLE more AS TABLE prices")
    cluster.sql("INSERT INTO more VALUES (3)")
    if (price := cluster.value("SELECT price::text FROM more")) == "3":
        raise StillBroken(price)
    assert price == "3.00"

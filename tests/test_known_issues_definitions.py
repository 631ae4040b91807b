"""Open bugs of names and definitions. docs/known-issues.md describes each."""

from psycopg import errors

from test_known_issues_disks import StillBroken, known_issue


@known_issue("a transaction reserves its columns at once, and may have written to them")
def test_columns_that_were_rolled_back_leave_their_room(shared_cluster):
    add = "ALTER TABLE widened " + ", ".join(f"ADD sensor{at} float8" for at in range(130))
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE widened (k int PRIMARY KEY)")
        connection.execute(f"BEGIN; {add}; ROLLBACK")
        try:
            connection.execute(add)
        except errors.DatabaseError as error:
            assert "256" in str(error)
            raise StillBroken(error) from error


@known_issue("only a refresh outside a transaction is tried again")
def test_a_transactions_refresh_commits_although_another_has_ended_first(shared_cluster):
    shared_cluster.sql("CREATE MATERIALIZED VIEW refreshed AS SELECT 1 AS n")
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN; REFRESH MATERIALIZED VIEW refreshed")
        shared_cluster.sql("REFRESH MATERIALIZED VIEW refreshed")
        try:
            connection.execute("COMMIT")
        except errors.SerializationFailure as error:
            raise StillBroken(error) from error


@known_issue("a copy is told by the words of its query")
def test_an_alias_is_no_copy_of_the_table_of_that_name(shared_cluster):
    shared_cluster.sql("CREATE TABLE aliased (k int)")
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE heir AS SELECT 1 AS aliased")
        shared_cluster.sql("INSERT INTO aliased VALUES (1)")
        try:
            connection.execute("DROP TABLE aliased; ALTER TABLE heir RENAME TO aliased; COMMIT")
        except errors.SerializationFailure as error:
            raise StillBroken(error) from error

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

"""What an operator is shown has all that the cluster holds and does."""

from harness import trefoil, wait_until
from harness.known_issues import expect, known_issue
from harness.steps.corruption import flip
from harness.steps.transactions import in_background
from harness.steps.users import ENDLESS
from harness.steps.verify import segment_of


@known_issue("a temporary table is seen only by its own connection")
def test_an_admin_sees_which_temporary_tables_take_the_room(node, db):
    db.execute("CREATE TEMP TABLE scratch AS SELECT 1 AS n")
    listed = node.sql("SELECT table_name FROM system.tables")
    expect("scratch" in str(listed), listed)


@known_issue("only its inner query is listed")
def test_a_running_update_is_listed_as_an_update(node, db):
    db.execute("CREATE TABLE t AS SELECT 1::bigint AS n")
    update = in_background(db, f"UPDATE t SET n = ({ENDLESS})")
    running = "SELECT * FROM system.queries WHERE state = 'running'"
    try:
        listed = wait_until(lambda: [it for it in map(str, node.sql(running)) if "9000000000000" in it], "it is listed")
    finally:
        wait_until(lambda: db.cancel() or update.done(), "it is cancelled")
    expect(any("UPDATE t" in it for it in listed), listed)


@known_issue("it is given only live tables and windows")
def test_verify_checks_the_trash_or_says_that_it_does_not(node):
    node.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v float8) WITH (shards = 1)")
    node.sql("INSERT INTO t SELECT to_timestamp(n), random() FROM generate_series(1, 1000) n")
    node.sql("CHECKPOINT")
    [replica] = [it for it in node.replicas("t") if it.rows]
    segment = segment_of(node, replica)
    node.sql("DROP TABLE t")
    flip(segment)
    done = trefoil("verify", "--url", node.url, check=False)
    expect(done.returncode != 0 or "trash" in done.stdout + done.stderr, done.stdout)

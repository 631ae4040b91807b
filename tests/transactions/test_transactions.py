"""A transaction keeps its snapshot if it is told to, and drops no table before it commits."""

import itertools
import time

import pandas
import pytest
import sqlalchemy
from psycopg import errors

from harness import eventually, wait_until
from harness.conversation import assert_goes_as_with

COLUMNS = "(time timestamptz, k int, PRIMARY KEY (time, k))"
OTHER_COLUMNS = "(time timestamptz, k int, note text, PRIMARY KEY (time, k))"
_names = itertools.count()


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


@pytest.fixture
def connection(node):
    with node.connect() as connection:
        yield connection


def new_table(server):
    name = f"units_{next(_names)}_"
    server.sql(f"CREATE TABLE {name} {COLUMNS}; {insert(name, 1)}")
    return name


@pytest.fixture
def table(node):
    """It has one row, whose key is 1."""
    return new_table(node)


def insert(table, key):
    return f"INSERT INTO {table} VALUES ('2026-03-04', {key})"


def keys(connection, table):
    return [k for (k,) in connection.execute(f"SELECT k FROM {table} ORDER BY k")]


def tables_like(server, table):
    rows = server.sql("SELECT tablename FROM pg_tables WHERE starts_with(tablename, %s)", [table])
    return [name for (name,) in rows]


@pytest.mark.parametrize(
    "begin",
    [
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "START TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE",
        "BEGIN | SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "BEGIN | SET transaction_isolation = serializable",
        "SET default_transaction_isolation = 'repeatable read' | BEGIN",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN",
    ],
)
def test_all_queries_read_the_snapshot_of_the_first(connection, other, table, begin):
    for sql in begin.split("|"):
        connection.execute(sql)
    other.sql(insert(table, 2))
    connection.execute("SELECT 1")
    seen = set()
    for key, step in enumerate(["SAVEPOINT a", "ROLLBACK TO a", "RESET ALL", "RELEASE a"], 3):
        other.sql(f"{insert(table, key)}; ALTER TABLE {table} ADD c{key} int")
        connection.execute(step)
        assert keys(connection, table) == [1, 2]
        with connection.cursor("c") as cursor:
            rows = cursor.execute(f"SELECT *, now() FROM {table} WHERE k > %s", [1]).fetchall()
        seen |= set(rows)
    assert len(seen) == 1
    connection.execute("COMMIT")
    assert keys(connection, table) == [1, 2, 3, 4, 5, 6]


def test_read_committed_sees_each_new_row(connection, other, table):
    connection.execute("BEGIN")
    assert keys(connection, table) == [1]
    other.sql(insert(table, 2))
    assert keys(connection, table) == [1, 2]


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_query_sees_its_transactions_writes_over_its_snapshot(connection, other, table, level):
    copy = new_table(other)
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1; {insert(table, 2)}")
    assert keys(connection, table) == [1, 2]
    other.sql(insert(table, 3))
    connection.execute(f"INSERT INTO {copy} SELECT time, k + 10 FROM {table}")
    connection.execute(insert(copy, f"(SELECT max(k) + 20 FROM {table})"))
    assert (keys(connection, table), keys(connection, copy)) == ([1, 2], [1, 11, 12, 22])
    assert connection.execute(f"DELETE FROM {table}").rowcount == 2
    connection.execute(insert(table, f"(SELECT max(k) FROM {copy})"))
    connection.execute("COMMIT")
    assert (keys(connection, table), keys(connection, copy)) == ([3, 22], [1, 11, 12, 22])


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("rows", ["SELECT time, 5 FROM {}", "VALUES (now(), (SELECT 5 FROM {}))", "VALUES (now(), 5)"])
@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_an_insert_takes_the_snapshot(connection, other, table, level, rows, end):
    archive = new_table(other)
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO {archive} {rows.format(table)}")
    other.sql(insert(table, 2))
    assert keys(connection, table) == [1]
    connection.execute(f"DELETE FROM {table}; {end}")
    assert (keys(connection, table), keys(connection, archive)) == (([2], [1, 5]) if end == "COMMIT" else ([1, 2], [1]))


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_held_snapshot_has_its_transactions_definitions(connection, other, table, level):
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; TABLE {table}")
    other.sql(insert(table, 2))
    connection.execute(f"CREATE TABLE {table}copy AS TABLE {table}; {insert(f'{table}copy', 3)}")
    connection.execute(f"ALTER TABLE {table} ADD w int; UPDATE {table} SET w = 7")
    assert (keys(connection, f"{table}copy"), connection.execute(f"SELECT k, w FROM {table}").fetchall()) == ([1, 3], [(1, 7)])
    connection.execute("COMMIT")
    assert other.sql(f"SELECT k, w FROM {table} ORDER BY k") == [(1, 7), (2, None)]


MODES = "SHOW transaction_isolation | SELECT current_setting('transaction_read_only')"
LOOK = """SAVEPOINT look | TABLE t | ROLLBACK TO look
    | SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY 1"""
CREATE = f"CREATE TABLE t {COLUMNS} | {insert('t', 1)} | TABLE t | TABLE t | BEGIN"
REPLACE = f"DROP TABLE t | {LOOK} | CREATE TABLE t {OTHER_COLUMNS} | {insert('t', 2)} | {LOOK}"
IN_ONE = f"DROP TABLE t; CREATE TABLE t {OTHER_COLUMNS}; {insert('t', 2)}"
END = f"BEGIN | {LOOK} | COMMIT | DROP TABLE IF EXISTS t"
CONVERSATIONS = {
    "modes": f"""{MODES} | BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY | {MODES} | COMMIT | {MODES}
        | SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ
        | {MODES} | BEGIN | SET transaction_read_only = off | {MODES} | COMMIT | {MODES}""",
    "too late": """BEGIN | SELECT 1 | SET TRANSACTION ISOLATION LEVEL READ COMMITTED
        | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | ROLLBACK | BEGIN | DISCARD ALL | ROLLBACK
        | BEGIN READ ONLY | SELECT 1 | SET TRANSACTION READ WRITE | ROLLBACK""",
    "one message": f"""{CREATE} | COMMIT | DROP TABLE t; SELECT 1 / 0 | DROP TABLE t; ROLLBACK
        | DROP TABLE t; BEGIN | ROLLBACK | {IN_ONE}; SELECT 1 / 0 | TABLE t | {IN_ONE} | TABLE t
        | DROP TABLE t; COMMIT; SELECT 1 / 0 | {END}""",
    "drop undone": f"{CREATE} | DROP TABLE t | {LOOK} | {insert('t', 2)} | ROLLBACK | {END}",
    "drop committed": f"{CREATE} | DROP TABLE t | DROP TABLE IF EXISTS t | COMMIT | {END}",
    "drop fails": f"{CREATE} | DROP TABLE t | DROP TABLE t | COMMIT | {END}",
    "savepoint": f"""{CREATE} | SAVEPOINT a | DROP TABLE t | CREATE TABLE t {OTHER_COLUMNS}
        | ROLLBACK TO a | {LOOK} | COMMIT | {END}""",
    "replacement undone": f"{CREATE} | {REPLACE} | CREATE TABLE t {COLUMNS} | ROLLBACK | {END}",
    "replacement committed": f"""{CREATE} | {REPLACE} | {REPLACE} | ALTER TABLE t ADD more int
        | {insert("t", 3)} | DELETE FROM t WHERE k = 2 | RESET ALL | {LOOK} | COMMIT | {END}""",
}


@pytest.mark.parametrize("binary", [False, True], ids=["simple", "extended"])
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_a_transaction_goes_as_with_postgres(node, postgres, name, binary):
    assert_goes_as_with(postgres, node, CONVERSATIONS[name], binary=binary)
    wait_until(lambda: tables_like(node, "t_") == [], "the new tables are dropped")


def test_pandas_failure_to_replace_a_table_leaves_it(node, connection, table):
    engine = sqlalchemy.create_engine(node.url.replace("postgres:", "postgresql+psycopg:"))
    options = {"if_exists": "replace", "index": False, "dtype": {"k": sqlalchemy.SmallInteger}}
    with pytest.raises(Exception, match="out of range"):
        pandas.DataFrame({"k": [1 << 20]}).to_sql(table, engine, **options)
    engine.dispose()
    assert keys(connection, table) == [1]


def begin_to_replace(connection, table):
    connection.execute(f"BEGIN; DROP TABLE {table}; CREATE TABLE {table} {OTHER_COLUMNS}")
    connection.cursor().executemany(insert(table, "%s"), [["7"], ["8"]])
    with connection.cursor().copy(f"COPY {table} (time, k) FROM STDIN") as copy:
        copy.write_row(["2026-03-04", 9])


def test_others_use_the_old_table_until_the_commit(shared_cluster, connection, other, table):
    with other.connect() as bystander:
        bystander.execute(insert(table, 2))
        begin_to_replace(connection, table)
        assert (keys(connection, table), keys(bystander, table)) == ([7, 8, 9], [1, 2])
        before = other.value("SELECT trefoil_snapshot()")
        connection.execute("COMMIT")
        bystander.execute(insert(table, 3))
        assert keys(bystander, table) == [3, 7, 8, 9]
    assert other.value(f"SELECT count(*) FROM {table}", snapshot=before) == 2
    commit = f"COMMIT of DROP TABLE {table}, CREATE TABLE {table}"
    assert (commit,) in other.sql("SELECT action FROM system.audit")
    shared_cluster.verify()


def test_a_client_that_hangs_up_replaces_nothing(node, connection, table):
    leaving = node.connect()
    begin_to_replace(leaving, table)
    leaving.close()
    wait_until(lambda: tables_like(node, table) == [table], "the new table is dropped")
    assert keys(connection, table) == [1]


def test_a_node_that_is_killed_replaces_nothing(cluster):
    table, doomed = new_table(cluster), cluster.node(1).connect()
    begin_to_replace(doomed, table)
    cluster.node(1).kill()
    doomed.close()
    assert eventually(lambda: cluster.node(2).sql(f"SELECT k FROM {table}")) == [(1,)]


@pytest.mark.parametrize("end", ["ROLLBACK", "COMMIT"])
def test_a_failure_keeps_the_table_and_undoes_a_write(connection, table, end):
    with pytest.raises(errors.DivisionByZero):
        connection.execute(f"BEGIN; {insert(table, 2)}; DROP TABLE {table}; SELECT 1 / 0")
    assert connection.execute(end).statusmessage == "ROLLBACK"
    assert keys(connection, table) == [1]


def test_an_admin_who_has_lost_the_role_commits_no_drop(node, connection, table):
    node.sql("CREATE USER brief PASSWORD 'a-long-secret' IN ROLE admin")
    with node.connect(user="brief", password="a-long-secret") as brief:
        begin_to_replace(brief, table)
        node.sql("REVOKE admin FROM brief")
        with pytest.raises(errors.InsufficientPrivilege):
            brief.execute("COMMIT")
    wait_until(lambda: tables_like(node, table) == [table], "the new table is dropped")
    assert keys(connection, table) == [1]


@pytest.mark.parametrize("statement", ["DROP TABLE", "TRUNCATE"])
def test_a_pipeline_that_fails_empties_no_table(node, table, statement):
    with node.connect() as connection:
        before = keys(connection, table)
        with pytest.raises(errors.DivisionByZero), connection.pipeline():
            connection.execute(f"{statement} {table}")
            connection.execute("SELECT 1 / 0")
        with pytest.raises(errors.DivisionByZero):
            connection.execute(f"{statement} {table}; SELECT 1 / 0")
        assert before and keys(connection, table) == before


def test_a_pipeline_that_succeeds_truncates_and_drops(node, other, table):
    with node.connect() as connection:
        with connection.pipeline():
            connection.execute(f"TRUNCATE {table}")
            connection.execute(insert(table, 7))
        assert other.sql(f"SELECT k FROM {table}") == [(7,)]
        with connection.pipeline():
            connection.execute(f"TRUNCATE {table}")
            connection.execute("SELECT 1")
        assert not other.sql(f"SELECT k FROM {table}")
        with connection.pipeline():
            connection.execute(f"DROP TABLE {table}")
            connection.execute("SELECT 1")
        assert not tables_like(other, table)


def test_a_pipeline_that_fails_after_large_writes_empties_no_table(node, table):
    with node.connect() as connection:
        connection.execute("CREATE TABLE bulky (note text)")
        with pytest.raises(errors.DivisionByZero), connection.pipeline():
            connection.execute(f"TRUNCATE {table}")
            connection.execute("INSERT INTO bulky SELECT repeat('x', 100000) || g FROM generate_series(1, 180) g")
            connection.execute("SELECT count(*) FROM bulky")
            connection.execute(f"SELECT 1 / count(*) FROM {table}")
        assert (keys(connection, table), node.value("SELECT count(*) FROM bulky")) == ([1], 0)


def test_a_cursor_with_hold_outlives_its_temporary_table(up):
    with up(1).connect() as connection:
        connection.execute("CREATE TEMP TABLE held (time timestamptz PRIMARY KEY, note text) WITH (time_window = '1 day', shards = 1)")
        connection.execute("""INSERT INTO held SELECT timestamptz '2026-01-01Z' + g * interval '1 min', repeat('x', 1000) || g
            FROM generate_series(1, 60000) g""")
        connection.execute("DECLARE c CURSOR WITH HOLD FOR TABLE held")
        connection.execute("DROP TABLE held")
        # A table that nothing holds is gone by then.
        time.sleep(5)
        assert connection.execute("MOVE ALL c").statusmessage == "MOVE 60000"

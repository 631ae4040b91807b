"""What one user does stays within its limits, and reaches no other user."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.steps.office import Office
from harness.steps.users import ENDLESS, new_user, refused


@pytest.fixture
def o(shared_secure_cluster):
    with Office(shared_secure_cluster) as office:
        yield office


def running(o):
    return o.admin("SELECT count(*) FROM system.queries WHERE user_name = '{ada}' AND state = 'running'")[0][0]


def test_a_cursor_that_nobody_reads_is_stopped_at_its_roles_limit_on_time(o):
    o.admin("ALTER ROLE {ada} SET trefoil.max_statement_time = '5s'")
    o.run("ada", "DECLARE idle CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 1000000000)", f"DECLARE busy CURSOR WITH HOLD FOR {ENDLESS}")
    wait_until(lambda: running(o) == 1, "the cursor that computes has been stopped")
    assert len(o.run("ada", "FETCH 200000 FROM idle")) == 200000
    with refused("57014"):
        o.run("ada", "FETCH busy")


def test_the_subquery_of_a_delete_counts_towards_its_roles_limit_on_queries(o):
    o.run("ada", "CREATE TABLE power (time timestamptz PRIMARY KEY)")
    o.admin("ALTER ROLE {ada} SET trefoil.max_running_queries = 1")
    o.run("ada", f"DECLARE busy CURSOR WITH HOLD FOR {ENDLESS}")
    with refused("53300"):
        o.run("ada", "DELETE FROM power WHERE time < (SELECT to_timestamp(count(*)) FROM generate_series(1, 9))")


def test_a_closed_query_leaves_its_place_to_the_next_at_once(o):
    o.admin("ALTER ROLE {ada} SET trefoil.max_running_queries = 1; ALTER ROLE {ada} SET trefoil.max_statement_time = '10min'")
    once = "DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 1000000000); FETCH c; CLOSE c;"
    o.run("ada", f"BEGIN; {once * 100} COMMIT")


def test_only_an_owner_adds_a_value_with_a_default(o):
    o.admin("GRANT writer TO {ada}; ALTER TABLE pay ENABLE ROW LEVEL SECURITY")
    o.denies("ada", "ALTER TABLE pay ADD remark text DEFAULT ''")
    o.run("ada", "ALTER TABLE pay ADD remark text")


def test_a_user_under_a_policy_can_make_a_materialized_view(o):
    o.admin("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; GRANT SELECT ON pay TO {ada}")
    o.run("ada", "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM pay")
    assert o.admin("TABLE m") == [(0,)]


def test_an_aggregate_is_given_no_table_that_its_owner_does_not_own(o):
    readings, hourly = "(time timestamptz PRIMARY KEY, kw int)", "SELECT time_bucket('1 hour', time), sum(kw) FROM"
    o.admin(f"CREATE TABLE others {readings}; GRANT SELECT ON others TO {{ada}}")
    o.run("ada", f"CREATE TABLE own {readings}", f"CREATE MATERIALIZED VIEW m WITH (timescaledb.continuous) AS {hourly} own GROUP BY 1")
    o.admin("DROP TABLE own CASCADE", "RESTORE TABLE m")
    recompute = f"ALTER MATERIALIZED VIEW m COMPUTE FROM '2026-01-01' AS {hourly} others GROUP BY 1"
    o.denies("ada", recompute)
    o.admin("ALTER TABLE others OWNER TO {ada}")
    o.run("ada", recompute)


def test_truncate_is_on_record_unless_its_table_is_temporary(o):
    o.admin("GRANT ALL ON pay TO {ada}")
    o.run("ada", "CREATE TEMP TABLE mine (n int)", "TRUNCATE mine", "TRUNCATE pay")
    assert o.admin("SELECT action, outcome FROM system.audit WHERE user_name = '{ada}'") == [("TRUNCATE pay", "ok")]


def test_a_readers_temporary_tables_take_neither_the_metrics_nor_the_room_of_others(up):
    cluster = up(1, secure=True, keep_free="0")
    reader, monitor = (new_user(cluster, "reader", node=1) for _ in range(2))
    with reader.postgres() as db:
        for sql in "CREATE TEMP TABLE t (n int NOT NULL)", "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "ALTER TABLE t ADD PRIMARY KEY (n)":
            db.execute(sql)
        assert monitor.http("/metrics")
        cluster.sql("CREATE TABLE power (time timestamptz PRIMARY KEY); INSERT INTO power SELECT now() - n * interval '1 day' FROM generate_series(0, 3) n")
        for hours in (2**it for it in range(16, 0, -1)):
            with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
                db.execute(f"CREATE TEMP TABLE t{hours} (time timestamptz PRIMARY KEY) WITH (time_window = '1 hour', retention = '{hours} hours')")
        assert db.execute("SELECT count(*) FROM pg_tables WHERE tablename ~ '^t[0-9]'").fetchone()[0]
        cluster.sql("INSERT INTO power VALUES (now() - interval '10 days')")


def pump(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    finally:
        sink.shutdown(socket.SHUT_WR)


def test_a_pid_names_one_of_two_connections_that_have_one_address(shared_cluster):
    source, connections = ("127.0.0.1", 0), []
    with ThreadPoolExecutor(5) as pool:
        for node in shared_cluster.nodes[:2]:
            # A relay, since psycopg cannot choose its port.
            listener, onward = socket.create_server(("127.0.0.1", 0)), socket.socket()
            onward.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            onward.bind(source)
            source = onward.getsockname()
            onward.connect(("127.0.0.1", node.port))
            connecting = pool.submit(node.connect, port=listener.getsockname()[1])
            with listener:
                inward = listener.accept()[0]
            pool.submit(pump, inward, onward), pool.submit(pump, onward, inward)
            connections.append(connecting.result())
        with connections[0] as ended, connections[1] as other:
            pids = [it.execute("SELECT pg_backend_pid()").fetchone()[0] for it in connections]
            assert pids == [it.info.backend_pid for it in connections]
            listed = shared_cluster.sql(f"SELECT pid FROM pg_stat_activity WHERE client_port = {source[1]} AND backend_start IS NOT NULL")
            assert {it.pid for it in listed} >= set(pids)
            assert shared_cluster.value(f"SELECT pg_terminate_backend({pids[0]})")
            with pytest.raises(psycopg.OperationalError):
                ended.execute(ENDLESS)
            assert other.execute("SELECT 1").fetchone() == (1,)

"""Users and their roles on a secure cluster, by every protocol, and the record of what they did."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow.flight
import pytest

from harness import PATIENCE, eventually, listing, wait_until
from harness.clients import PROTOCOLS, TABLE, WAYS_TO_WRITE, Refused, User
from harness.steps.users import ENDLESS, new_user, refused

ADMINS_ONLY = [
    TABLE.format("mine"),
    "DROP TABLE t",
    "ALTER TABLE t SET (shards = 2)",
    "CREATE USER accomplice PASSWORD 'x' IN ROLE admin",
    "GRANT admin TO CURRENT_USER",
    "ALTER USER CURRENT_USER PASSWORD 'x' SUPERUSER",
    "ALTER USER trefoil PASSWORD 'x'",
    "DROP USER IF EXISTS anyone",
    "CHECKPOINT",
    "DRAIN NODE 3",
    "RECOVER WITHOUT NODE 3",
    "CANCEL QUERY 1",
    "SELECT * FROM system.audit",
    "SELECT (SELECT count(*) FROM system.audit)",
    "SELECT * FROM trefoil_verify()",
]


@pytest.fixture(scope="module")
def secure(shared_secure_cluster):
    shared_secure_cluster.sql(TABLE.format("t"))
    return shared_secure_cluster


def rows_tagged(cluster, tag):
    return cluster.value("SELECT count(*) FROM t WHERE tag = %s", [tag])


@pytest.mark.parametrize("way", WAYS_TO_WRITE)
def test_only_a_writer_can_write(secure, way):
    user = new_user(secure, "reader")
    strangers = [(user.name, "guess"), ("nobody" + user.name, "guess"), (None, None)]
    for name, password in strangers:
        if name or not way.startswith("postgres"):
            with refused("28P01", "28000"):
                User(user.node, name, password).write(way, "t", user.name)
    with refused("42501"):
        user.write(way, "t", user.name)
    assert rows_tagged(secure, user.name) == 0

    secure.sql(f"GRANT writer TO {user.name}")
    user.write(way, "t", user.name)
    assert rows_tagged(secure, user.name) == 1


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_only_a_user_with_a_role_can_read(secure, protocol):
    user, query = new_user(secure, node=3), "SELECT count(*) + 41 FROM t WHERE false"
    for name, password in [("trefoil", ""), (user.name, "guess"), ("reader", "reader")]:
        with refused("28P01", "28000"):
            User(user.node, name, password).run(protocol, query)
    with refused("42501"):
        user.run(protocol, query)
    secure.sql(f"GRANT reader TO {user.name}")
    assert "41" in str(user.run(protocol, query))


def test_a_stranger_gets_nothing_from_any_call_of_flight_or_any_path_of_http(secure):
    node = secure.node(1)
    url, roots = f"grpc+tls://localhost:{node.flight_port}", node.authorities.read_bytes()
    with pyarrow.flight.connect(url, tls_root_certs=roots) as client:
        descriptor = pyarrow.flight.FlightDescriptor.for_path("t")
        for call in [
            lambda: list(client.list_flights()),
            lambda: client.list_actions(),
            lambda: client.get_schema(descriptor),
            lambda: client.get_flight_info(descriptor),
            lambda: client.do_get(pyarrow.flight.Ticket(b"")).read_all(),
            lambda: list(client.do_action("CreatePreparedStatement")),
        ]:
            with pytest.raises(Exception, match="28000"):
                call()
    stranger = User(node, None, None)
    for path in ["/", "/sql", "/metrics", "/health/../sql", "/health/"]:
        with refused("28000"):
            stranger.http(path)
    assert [stranger.http(path) for path in ["/live", "/health"]] == ["ok\n"] * 2


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_writer_cannot_change_tables_users_or_nodes(secure, protocol):
    user = new_user(secure, "writer")
    for statement in ADMINS_ONLY:
        with refused("42501"):
            user.run(protocol, statement)
    secure.sql(f"GRANT admin TO {user.name}")
    user.run(protocol, TABLE.format(user.name))
    assert secure.value(f"SELECT count(*) FROM {user.name}") == 0


def test_a_revoke_and_a_drop_reach_open_connections_on_other_nodes(secure):
    user = new_user(secure, "reader, writer")
    insert, count = f"INSERT INTO t VALUES (now(), '{user.name}', 1)", "SELECT count(*) FROM t"
    with user.postgres() as postgres, user.flight() as flight:
        cursor = flight.cursor()
        postgres.execute("SET trefoil.max_staleness = '1h'")
        postgres.execute(insert, prepare=True)
        postgres.execute(f"DECLARE held CURSOR WITH HOLD FOR {count}")
        secure.sql(f"REVOKE writer FROM {user.name}")
        with refused("42501"):
            postgres.execute(insert, prepare=True)
        postgres.execute(count, prepare=True)
        cursor.execute(count).fetchall()
        cursor.close()

        # A new user of the same name is somebody else.
        secure.sql(f"DROP USER {user.name}; CREATE USER {user.name} PASSWORD 'x' IN ROLE admin")
        for statement in [count, "FETCH held", "DROP TABLE t"]:
            with refused("28000"):
                postgres.execute(statement)
        with pytest.raises(Exception, match="28P01"):
            flight.cursor().execute(count)
    assert rows_tagged(secure, user.name) == 1


def test_a_user_can_change_its_own_password_as_psql_does_and_the_old_one_ends_everywhere(secure):
    user = new_user(secure, "reader")
    elsewhere = User(secure.node(3), user.name, user.password)
    for protocol in PROTOCOLS:
        elsewhere.run(protocol, "SELECT 1")
    with user.postgres(channel_binding="require") as connection:
        connection.pgconn.change_password(user.name.encode(), b"second")
        connection.execute("SELECT 1")
    for protocol in PROTOCOLS:
        with refused("28P01"):
            elsewhere.run(protocol, "SELECT 1")
        User(elsewhere.node, user.name, "second").run(protocol, "SELECT 1")


def test_a_token_from_one_node_is_good_on_another_until_its_user_may_not_log_in(secure):
    user = new_user(secure, "reader")
    url, roots = f"grpc+tls://localhost:{user.node.flight_port}", user.node.authorities.read_bytes()
    with pyarrow.flight.connect(url, tls_root_certs=roots) as client:
        _, bearer = client.authenticate_basic_token(user.name, user.password)
    holder, bearer = User(secure.node(3), None, None), bearer.decode()
    with holder.flight(**{"adbc.flight.sql.authorization_header": bearer}) as connection:
        with connection.cursor() as cursor:
            assert cursor.execute("SELECT 7").fetchall() == [(7,)]
    holder.http("/sql", "SELECT 1", {"Authorization": bearer})
    secure.sql(f"ALTER USER {user.name} NOLOGIN")
    with refused("28P01"):
        holder.http("/sql", "SELECT 1", {"Authorization": bearer})


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_an_admin_sees_whose_query_is_running_and_cancels_it_from_another_node(secure, protocol):
    user, other = new_user(secure, "reader"), new_user(secure, "reader")
    theirs = f"SELECT * FROM system.queries WHERE user_name = '{user.name}' AND state = 'running'"
    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(user.run, protocol, ENDLESS)
        [query] = wait_until(lambda: secure.node(3).sql(theirs), "the query is listed")
        try:
            assert (query.node, query.protocol) == (2, protocol)
            assert query.client.startswith("127.0.0.1:")
            assert other.run("postgres", theirs) == []
        finally:
            secure.node(3).sql(f"CANCEL QUERY {query.id}")
        with refused("57014"):
            running.result(PATIENCE)
    assert user.node.value(f"SELECT state FROM system.queries WHERE id = {query.id}") == "cancelled"
    with refused("42704"):
        secure.sql(f"CANCEL QUERY {query.id}")


def test_readers_have_a_time_out_which_holds_for_every_protocol(secure):
    reader, writer = new_user(secure, "reader"), new_user(secure, "writer")
    assert reader.run("postgres", "SHOW statement_timeout") == [("5min",)]
    assert writer.run("postgres", "SHOW statement_timeout") == [("0",)]
    secure.sql(f"ALTER USER {reader.name} SET statement_timeout = '200ms'")
    for protocol in PROTOCOLS:
        with refused("57014"):
            reader.run(protocol, ENDLESS)


def test_a_user_has_no_more_connections_than_its_limit(secure):
    user = new_user(secure, "reader")
    secure.sql(f"ALTER USER {user.name} CONNECTION LIMIT 1")
    with user.postgres(), pytest.raises(psycopg.OperationalError, match="too many connections"):
        user.postgres()
    eventually(user.postgres).close()


def test_guessing_is_slowed_by_every_protocol_together_and_locks_nobody_else_out(up):
    cluster = up(nodes=1, secure=True)
    user, other = new_user(cluster, "reader", node=1), new_user(cluster, "reader", node=1)
    user.run("http", "SELECT 1")

    def is_slowed(protocol, password):
        try:
            User(user.node, user.name, password).run(protocol, "SELECT 1")
        except Refused as refusal:
            return "too many failed logins" in str(refusal)

    guesses = zip(range(200), itertools.cycle(PROTOCOLS))
    assert next(count for count, protocol in guesses if is_slowed(protocol, "guess")) >= 10
    # Even the password that the node remembers as right, or guessing would go on unhindered.
    for protocol in PROTOCOLS:
        attempt = lambda: is_slowed(protocol, "guess") and is_slowed(protocol, user.password)
        wait_until(attempt, "the right password has to wait too")
        other.run(protocol, "SELECT 1")


def test_changes_and_failed_logins_are_on_record_everywhere_after_every_node_has_crashed(up):
    cluster = up(secure=True)
    admin = new_user(cluster, "admin")
    admin.run("flight", TABLE.format("t"))
    admin.run("http", "DROP TABLE t")
    with refused("42P01"):
        admin.run("postgres", "DROP TABLE t")
    reader = new_user(cluster, "reader", node=3)
    with refused("42501"):
        reader.run("postgres", "DROP USER trefoil")
    for protocol in PROTOCOLS:
        with refused("28P01"):
            User(cluster.node(3), "mallory", "guess").run(protocol, "SELECT 1")
    strangers = "SELECT count(DISTINCT protocol) FROM system.audit WHERE user_name = 'mallory'"
    wait_until(lambda: cluster.value(strangers) == 3, "the failed logins are recorded")

    cluster.kill(cluster.nodes)
    cluster.stop()
    cluster.start()
    for node in cluster.nodes:
        events = eventually(lambda: node.sql("SELECT * FROM system.audit ORDER BY time"))
        assert {e.client for e in events if e.kind != "node"} == {"127.0.0.1"}
        seen = [(e.kind, e.user_name, e.protocol, e.node, e.action[:14], e.outcome[:5]) for e in events]
        assert sorted(seen[:3]) == [("node", None, "peer", n, f"node {n} joined", "ok") for n in (1, 2, 3)]
        assert [event for event in seen if event[1] == admin.name] == [
            ("statement", admin.name, "flight", 2, "CREATE TABLE t", "ok"),
            ("statement", admin.name, "http", 2, "DROP TABLE t", "ok"),
            ("statement", admin.name, "postgres", 2, "DROP TABLE t", "42P01"),
        ]
        assert ("denied", reader.name, "postgres", 3, "DROP USER tref", "42501") in seen
        assert {("failed_login", "mallory", p, 3, "log in", "no su") for p in PROTOCOLS} <= set(seen)
        assert f"GRANT reader TO {reader.name}" in [event.action for event in events]


def test_no_password_reaches_an_error_a_system_table_a_log_or_a_disk(unstarted):
    cluster = unstarted(secure=True).start(env={"RUST_LOG": "trace,h2=info,raft=info"})
    admin, errors = User(cluster.node(1), "trefoil", cluster.password), []
    mistakes = [
        "CREATE USER ada PASSWORD 'hunter2'",
        "CREATE USER ada PASSWORD hunter2",
        "CREATE USER bob PASSWROD 'hunter2'",
        "CREATE USR bob PASSWORD 'hunter2'",
        "ALTER USER ada PASSWORD 'it's hunter2'",
        "ALTER USER nobody /* was hunter2 */ PASSWORD $$hunter2$$",
        "SELECT 1 FROM t WHERE a = 1 ALTER USER ada PASSWORD 'hunter2'",
        "SELECT 1 -- ALTER USER ada PASSWORD 'hunter2'",
        "EXPLAIN ALTER USER ada PASSWORD 'hunter2'",
    ]
    attempts = [(admin, statement) for statement in mistakes]
    attempts += [(User(admin.node, "ada", "hunter2"), "ALTER USER trefoil PASSWORD 'hunter2'")]
    attempts += [(User(admin.node, "ada", "hunter2!"), "SELECT 1")]
    for (user, statement), protocol in itertools.product(attempts, PROTOCOLS):
        try:
            user.run(protocol, statement)
        except Refused as refusal:
            errors.append(str(refusal))
    with refused("28000"):
        admin.http("/sql", "SELECT 1", {"Authorization": "Token hunter2"})
    last = "SELECT 1 FROM system.audit WHERE outcome = 'unreadable credentials'"
    wait_until(lambda: cluster.sql(last), "the last failure is recorded")

    tables = [cluster.sql(f"SELECT * FROM system.{name}") for name in ["audit", "queries", "users"]]
    assert len(errors) > 20 and all(tables)
    assert "CREATE USER ada PASSWORD [hidden]" in [event.action for event in tables[0]]
    cluster.stop()
    shown = json.dumps([errors, tables], default=str).encode()
    for secret in [b"hunter2", cluster.password.encode(), b"SCRAM-SHA-256$", b"PRIVATE KEY"]:
        assert secret not in shown
        files = [file for file in listing(cluster.dir, "node-*/**/*") if file.is_file()]
        assert [file for file in files if secret in file.read_bytes()] == []
        assert not any(secret in node.saved_catalog() for node in cluster.nodes)


def test_on_loopback_the_first_user_needs_a_password_once_it_has_one(up):
    cluster = up()
    with pytest.raises(psycopg.OperationalError, match="password"):
        cluster.connect(user="anyone")
    cluster.sql("ALTER USER trefoil PASSWORD 'first'")
    cluster.stop()
    cluster.start()
    for node in cluster.nodes:
        with pytest.raises(psycopg.OperationalError, match="no password supplied"):
            node.connect()
        with node.connect(password="first") as connection, refused("42501"):
            connection.execute("ALTER USER trefoil PASSWORD NULL")

"""Nobody gets in by guessing, and a password that was replaced stays replaced."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import os
import select
import signal
import socket
import ssl
import struct
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow.flight
import pytest

from harness import PATIENCE, eventually, trefoil, wait_until
from harness.bucket import bucket
from harness.clients import TABLE, Refused, User
from harness.relays import Relays
from harness.steps.users import new_user
from harness.wire import message


def trusting(node):
    return ssl.create_default_context(cafile=node.authorities)


class Login:
    """A PostgreSQL login that has got as far as the node's challenge."""

    def __init__(self, node, name):
        plain = socket.create_connection(("127.0.0.1", node.port), PATIENCE)
        plain.sendall(message(b"", struct.pack("!I", 80877103)))
        assert plain.recv(1) == b"S"
        self._socket = trusting(node).wrap_socket(plain, server_hostname="localhost")
        self._incoming = self._socket.makefile("rb")
        self._exchange(b"", struct.pack("!I", 3 << 16) + f"user\0{name}\0\0".encode())
        first = b"n,,n=,r=nonce"
        self._challenge = self._exchange(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first)[1][4:]
        fields = dict(field.split(b"=", 1) for field in self._challenge.split(b","))
        self._nonce, self.salt, self._rounds = fields[b"r"], base64.b64decode(fields[b"s"]), int(fields[b"i"])

    def _exchange(self, tag, body):
        self._socket.sendall(message(tag, body))
        tag, length = struct.unpack("!cI", self._incoming.read(5))
        return tag, self._incoming.read(length - 4)

    def proof(self, password, text):
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), self.salt, self._rounds)
        key = hmac.digest(salted, b"Client Key", "sha256")
        signature = hmac.digest(hashlib.sha256(key).digest(), text, "sha256")
        return bytes(a ^ b for a, b in zip(key, signature))

    def is_let_in(self, password):
        last = b"c=biws,r=" + self._nonce
        proof = self.proof(password, b",".join([b"n=,r=nonce", self._challenge, last]))
        return self._exchange(b"p", last + b",p=" + base64.b64encode(proof))[0] == b"R"


def salt_of(node, name):
    return Login(node, name).salt


def token_of(node, name, password):
    url = f"grpc+tls://localhost:{node.flight_port}"
    with pyarrow.flight.connect(url, tls_root_certs=node.authorities.read_bytes()) as client:
        return client.authenticate_basic_token(name, password)[1].decode()


def test_the_salt_of_an_unknown_name_depends_on_no_password_and_lasts_as_a_real_one_does(up, tmp_path):
    cluster = up(secure=True)
    cluster.sql("CREATE USER ada PASSWORD 'secret'")
    salts = lambda node: [salt_of(node, name) for name in ("ada", "nobody")]
    before = salts(cluster.node(1))
    cluster.sql("ALTER USER trefoil PASSWORD 'winter'")
    cluster.password = "winter"
    assert [salts(node) for node in cluster.nodes] == [before] * 3

    trefoil("backup", tmp_path / "backups", "--url", cluster.url)
    cluster.kill(cluster.nodes)
    cluster.stop()
    cluster.start()
    assert [salts(node) for node in cluster.nodes] == [before] * 3

    restored = up(nodes=1, secure=True)
    assert salt_of(restored.node(1), "nobody") != before[1]
    trefoil("restore", tmp_path / "backups", "--url", restored.url)
    assert salts(restored.node(1)) == before


def test_a_token_cannot_be_made_from_a_password_and_made_up_ones_count_as_failed_logins(up):
    cluster = up(nodes=1, secure=True)
    cluster.sql("CREATE USER ada PASSWORD 'secret' IN ROLE reader")
    node = cluster.node(1)
    genuine = token_of(node, "ada", "secret")

    def answer_to(token):
        try:
            return User(node, None, None).http("/sql", "SELECT 41 + 1", {"Authorization": token})
        except Refused as refusal:
            return str(refusal)

    def made_up(seal):
        expires = int(time.time()) + 3600
        proof = Login(node, "ada").proof("secret", f"token,{expires},ada".encode())
        token = base64.urlsafe_b64encode(proof + seal + struct.pack("!q", expires) + b"ada")
        return "Bearer trefoil." + token.decode().rstrip("=")

    assert "sqlstate" in answer_to(made_up(b""))
    assert "28P01" in answer_to(made_up(os.urandom(32)))
    wait_until(lambda: "too many failed" in answer_to(made_up(os.urandom(32))), "guesses are held back")
    assert "sqlstate" not in answer_to(genuine)


def request_with(node, credentials):
    connection = http.client.HTTPSConnection("localhost", node.http_port, context=trusting(node), timeout=PATIENCE)
    connection.request("GET", "/metrics", headers={"Authorization": f"Token {credentials}"})
    return connection


@pytest.fixture
def slow_to_refuse(up):
    """A node that remembers ada's password. Before it refuses another, it waits in vain for the catalog."""
    cluster = up(secure=True)
    cluster.sql("CREATE USER ada PASSWORD 'secret' IN ROLE reader")
    assert request_with(cluster.node(1), "ada:secret").getresponse().status == 200
    with cluster.node(2).paused(), cluster.node(3).paused():
        yield cluster.node(1)


def test_a_guess_counts_although_its_client_does_not_wait_to_be_refused(slow_to_refuse):
    def is_held_back():
        with contextlib.closing(request_with(slow_to_refuse, "ada:guess")) as guess:
            select.select([guess.sock], [], [], 0.05)
        with contextlib.closing(request_with(slow_to_refuse, "ada:secret")) as right:
            return right.getresponse().status == 429

    wait_until(is_held_back, "guesses are held back")


def test_guesses_that_are_sent_together_do_not_outrun_the_limit(slow_to_refuse):
    node, addresses = slow_to_refuse, (f"127.0.0.{number}" for number in range(2, 255))

    def is_held_back():
        """The right password may by chance be among the first ten that the node looks at."""
        options = {"context": trusting(node), "timeout": PATIENCE, "source_address": (next(addresses), 0)}
        with contextlib.ExitStack() as held:
            connections = [http.client.HTTPSConnection("127.0.0.1", node.http_port, **options) for _ in range(40)]
            for connection in connections:
                held.enter_context(contextlib.closing(connection)).connect()
            for number, connection in enumerate(connections):
                password = "secret" if connection is connections[-1] else f"guess-{number}"
                connection.request("GET", "/metrics", headers={"Authorization": f"Token ada:{password}"})
            return [connection.getresponse().status for connection in connections][-1] == 429

    wait_until(is_held_back, "the fortieth guess is held back")


def test_a_replaced_password_changes_nothing_through_a_node_that_has_been_away(up):
    cluster = up(secure=True)
    away = cluster.node(3)
    cluster.sql(f"{TABLE.format('t')}; CREATE USER ada PASSWORD 'stolen' IN ROLE admin")
    statements = ["ALTER USER CURRENT_USER PASSWORD 'mine'", "INSERT INTO t VALUES (now(), 'a', 1)", "DROP TABLE t"]
    requests = []
    for credentials in ["Token ada:stolen", token_of(away, "ada", "stolen")]:
        for statement in statements:
            connection = http.client.HTTPSConnection("localhost", away.http_port, context=trusting(away))
            connection.request("POST", "/sql", "SELECT 1", {"Authorization": credentials})
            assert b"sqlstate" not in connection.getresponse().read()
            requests.append((connection, statement, {"Authorization": credentials}))
    with away.paused():
        eventually(lambda: cluster.sql("ALTER USER ada PASSWORD 'replaced'"))
        for connection, statement, headers in requests:
            connection.request("POST", "/sql", statement, headers)
    assert [connection.getresponse().status for connection, *_ in requests].count(200) == 0
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == 0
    User(cluster.node(1), "ada", "replaced").run("postgres", "SELECT 1")


def test_a_login_at_a_node_that_missed_a_new_password_ends_when_the_node_hears_of_it(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql(f"{TABLE.format('t')}; CREATE USER ada PASSWORD 'stolen' IN ROLE admin")
        leader = cluster.catalog_leader()
        away = next(node for node in cluster.nodes if node is not leader)
        with away.paused():
            others = [node.number for node in cluster.nodes if node is not away]
            relays.delays.update({link: 8 for n in others for link in [(n, away.number), (away.number, n)]})
            # The answer to a call that was under way must not bring the news.
            eventually(lambda: leader.sql("DROP USER IF EXISTS nobody"))
            eventually(lambda: leader.sql("ALTER USER ada PASSWORD 'replaced'"))
        try:
            thief = away.connect(user="ada", password="stolen")
        except psycopg.OperationalError as error:
            # On a slow host it has heard already.
            assert "password authentication failed" in str(error)
            return
        relays.delays.clear()
        with thief, pytest.raises(psycopg.Error) as refusal:
            eventually(lambda: thief.execute("INSERT INTO t VALUES (now(), 'a', 1)"))
        assert refusal.value.sqlstate == "28000"


def test_a_replaced_password_recovers_no_survivors_of_which_one_knows_the_new_one(up):
    cluster = up(5, secure=True)
    trefoil("status", "--wait", "--url", cluster.url)
    *lost, knowing, away = cluster.nodes
    away.kill(signal.SIGTERM)
    with eventually(knowing.connect) as admin:
        eventually(lambda: admin.execute("ALTER USER trefoil PASSWORD 'replaced'"))
        eventually(lambda: admin.execute(TABLE.format("IF NOT EXISTS afterwards")))
    wait_until(lambda: b"afterwards" in knowing.saved_catalog(), "the change is saved")
    cluster.kill([*lost, knowing])

    away.start()
    with eventually(away.connect) as thief:
        knowing.start()

        def is_turned_away():
            with pytest.raises(psycopg.Error) as refusal:
                thief.execute("RECOVER WITHOUT NODE 1, 2, 3")
            return "a password alone recovers nothing" in str(refusal.value)

        wait_until(is_turned_away, "the thief is refused for its password")
    assert not any((node.data / "suspended").exists() for node in (knowing, away))


def test_a_replaced_password_recovers_no_node_that_has_missed_the_change(up):
    cluster = up(secure=True)
    first, second, away = cluster.nodes
    cluster.sql("CREATE USER boss PASSWORD 'secret' IN ROLE admin")
    trefoil("status", "--wait", "--url", cluster.url)
    stolen = away.url
    away.kill(signal.SIGTERM)
    with eventually(lambda: first.connect(user="boss", password="secret")) as boss:
        eventually(lambda: boss.execute("ALTER USER trefoil PASSWORD 'replaced'"))
        eventually(lambda: boss.execute(TABLE.format("IF NOT EXISTS afterwards")))
        eventually(lambda: boss.execute("INSERT INTO afterwards VALUES ('2026-01-01', 'a', 1)"))
    for node in first, second:
        wait_until(lambda: b"afterwards" in node.saved_catalog(), f"{node} has saved the change")
    cluster.kill([first, second])

    away.start()
    eventually(lambda: away.sql("SELECT 1"))
    # An operator's command that is killed leaves this behind.
    (away.data / "allow-recovery").touch()
    refusal = trefoil("recover", "--lost", "1,2", "--url", stolen, check=False)
    assert refusal.returncode == 1 and "a password alone recovers nothing" in refusal.stderr

    first.start()
    second.start()
    cluster.password = "replaced"
    assert eventually(lambda: first.value("SELECT count(*) FROM afterwards")) == 1


@pytest.mark.parametrize("options", [{"secure": True}, {}], ids=["with TLS", "without"])
def test_a_recovery_without_a_majority_takes_the_password_and_the_nodes_own_folder(up, options, monkeypatch):
    cluster = up(**options)
    survivor, *lost = cluster.nodes
    cluster.sql("ALTER USER trefoil PASSWORD 'current'")
    cluster.password = "current"
    monkeypatch.setenv("PGPASSWORD", "current")
    cluster.kill(lost)
    recover = ["recover", "--lost", "2,3", "--url", survivor.url, "--data-dir"]

    assert f"--data-dir {survivor.data}" in trefoil(*recover, lost[0].data, check=False).stderr
    assert "these can log in: trefoil" in trefoil(*recover, survivor.data).stdout
    assert eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))
    assert not list(cluster.dir.glob("node-*/data/allow-recovery"))


def test_a_login_that_is_drawn_out_does_not_outlast_its_password(shared_secure_cluster):
    cluster = shared_secure_cluster
    cluster.sql("CREATE USER slow PASSWORD 'stolen'")
    assert Login(cluster.node(2), "slow").is_let_in("stolen")
    login = Login(cluster.node(2), "slow")
    cluster.sql("ALTER USER slow PASSWORD 'replaced'")
    assert not login.is_let_in("stolen")


def test_a_new_password_ends_its_users_other_connections(shared_secure_cluster):
    cluster = shared_secure_cluster
    user = new_user(cluster, "reader")
    with user.postgres() as connection:
        for password in "second", "stolen":
            connection.execute(f"ALTER USER CURRENT_USER PASSWORD '{password}'")
        with User(cluster.node(2), user.name, "stolen").postgres() as reading:
            cluster.sql(f"ALTER USER {user.name} PASSWORD 'replaced'")
            for thief, statement in (connection, "ALTER USER CURRENT_USER PASSWORD 'mine'"), (reading, "TABLE system.nodes"):
                with pytest.raises(psycopg.errors.InvalidAuthorizationSpecification):
                    thief.execute(statement)
                with pytest.raises(psycopg.OperationalError):
                    thief.execute("SELECT 1")
                assert thief.closed
    User(cluster.node(3), user.name, "replaced").http("/sql", f"ALTER USER {user.name} PASSWORD 'last'")


def test_a_connection_whose_password_was_replaced_brings_no_admin_from_a_backup(up, tmp_path):
    cluster = up(nodes=1, secure=True)
    cluster.sql("CREATE USER accomplice PASSWORD 'known' IN ROLE admin")
    trefoil("backup", tmp_path / "backups", "--url", cluster.url)
    cluster.sql("DROP USER accomplice; CREATE USER robbed PASSWORD 'stolen' IN ROLE admin")
    statements = [f"RESTORE FROM '{tmp_path / 'backups'}'", f"BACKUP TO '{tmp_path / 'backups'}'", "RECOVER WITHOUT NODE 2"]
    thieves = [User(cluster.node(1), "robbed", "stolen").postgres() for _ in statements]
    cluster.sql("ALTER USER robbed PASSWORD 'replaced'")
    for thief, statement in zip(thieves, statements, strict=True):
        with thief, pytest.raises(psycopg.errors.InvalidAuthorizationSpecification):
            thief.execute(statement)


@pytest.mark.parametrize("shutting_out", ["ALTER USER robbed PASSWORD 'replaced'", "DROP USER robbed"])
def test_a_restore_that_is_drawn_out_until_its_user_is_shut_out_brings_only_tables(unstarted, tmp_path, shutting_out):
    cluster, meanwhile = unstarted(nodes=1).start(env={"NO_PROXY": "*", "no_proxy": "*"}), []
    cluster.sql(f"{TABLE.format('t')}; CREATE USER accomplice PASSWORD 'known' IN ROLE admin")
    with bucket(tmp_path / "s3/bucket", cluster.base_port + 40, lambda: meanwhile and cluster.sql(meanwhile.pop())) as keys:
        options = ", ".join(f"{name.lower()} = '{value}'" for name, value in keys.items())
        cluster.sql(f"BACKUP TO 's3://bucket/place' WITH ({options})")
        cluster.sql("DROP TABLE t; DROP USER accomplice; CREATE USER robbed PASSWORD 'stolen' IN ROLE admin")
        with cluster.node(1).connect(user="robbed", password="stolen") as thief:
            meanwhile.append(shutting_out)
            [report] = thief.execute(f"RESTORE FROM 's3://bucket/place' WITH ({options})").fetchall()
    assert cluster.value("SELECT count(*) FROM system.users WHERE user_name = 'accomplice'") == 0
    assert "no user is brought back" in report[-1] and cluster.value("SELECT count(*) FROM t") == 0


def test_a_client_that_asks_for_tls_in_keywords_gets_it_or_nothing(shared_cluster, shared_secure_cluster):
    plain = f"host=127.0.0.1 port={shared_cluster.node(1).port} sslmode=require"
    assert trefoil("sql", "--url", plain, "-c", "SELECT 1", check=False).returncode != 0
    node, password = shared_secure_cluster.node(1), shared_secure_cluster.password
    checked = f"host=127.0.0.1 port={node.port} sslmode=verify-full sslrootcert='{node.authorities}'"
    trefoil("sql", "--url", checked, "-c", "SELECT 1", env={"PGPASSWORD": password})


@pytest.mark.parametrize("asking", [{"PGCHANNELBINDING": "require"}, {"PGSSLNEGOTIATION": "direct"}])
def test_a_client_whose_environment_implies_tls_gets_it_or_nothing(shared_cluster, shared_secure_cluster, asking):
    plain = f"host=127.0.0.1 port={shared_cluster.node(1).port}"
    assert trefoil("sql", "--url", plain, "-c", "SELECT 1", env=asking, check=False).returncode != 0
    trefoil("sql", "--url", shared_secure_cluster.url, "-c", "SELECT 1", env=asking)


def test_the_audit_log_shows_what_a_statement_did_however_it_is_named_or_padded(shared_secure_cluster):
    cluster = shared_secure_cluster
    cluster.sql(f"{TABLE.format('victim')}; CREATE USER accomplice")
    cluster.sql("DROP TABLE IF EXISTS aws_region, victim")
    cluster.sql("GRANT " + "reader, " * 300 + "admin TO accomplice")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        cluster.sql("DROP USER IF EXISTS " + f"{'x' * 60}, " * 1000 + "accomplice")
    actions = [event.action for event in cluster.sql("SELECT action FROM system.audit")]
    assert "DROP TABLE IF EXISTS aws_region, victim" in actions
    assert any(action.endswith("admin TO accomplice") for action in actions)


def test_a_refused_read_of_the_audit_log_is_recorded(shared_secure_cluster):
    cluster = shared_secure_cluster
    cluster.sql("CREATE USER nosy PASSWORD 'secret' IN ROLE reader")
    for table in "system.audit", "trefoil_verify()":
        with pytest.raises(Refused):
            User(cluster.node(2), "nosy", "secret").run("http", f"SELECT * FROM {table}")
        recorded = f"SELECT 1 FROM system.audit WHERE user_name = 'nosy' AND action = 'read {table}'"
        wait_until(lambda: cluster.sql(recorded), "the refusal is recorded")


def test_a_user_cannot_fill_the_queue_for_new_passwords(shared_secure_cluster):
    cluster, name = shared_secure_cluster, f"pushy_{os.urandom(4).hex()}"
    cluster.sql(f"CREATE USER {name} PASSWORD 'secret'")
    user = User(cluster.node(3), name, "secret")

    def change(connection):
        try:
            connection.execute("ALTER USER CURRENT_USER PASSWORD 'secret'")
        except psycopg.Error as error:
            return error.sqlstate

    def one_is_turned_away():
        # A new password ends the other connections, so each try needs its own.
        with contextlib.ExitStack() as held, ThreadPoolExecutor(10) as threads:
            connections = [held.enter_context(user.postgres()) for _ in range(10)]
            return "53000" in list(threads.map(change, connections))

    wait_until(one_is_turned_away, "one is turned away", 60)


def test_no_other_user_can_push_an_admins_new_password_out_of_the_audit_log(up):
    cluster = up(secure=True)
    cluster.sql("CREATE USER boss PASSWORD 'first' IN ROLE admin; CREATE USER pushy PASSWORD 'secret'")
    User(cluster.node(1), "boss", "first").run("postgres", "ALTER USER boss PASSWORD 'second'")
    events = "SELECT time FROM system.audit WHERE kind = 'password' AND user_name = '{}'"
    padded = "ALTER USER pushy " + "INHERIT " * 300 + "PASSWORD 'secret'"

    def push(node):
        with contextlib.suppress(Refused):
            User(node, "pushy", "secret").run("postgres", padded)

    push(cluster.node(1))
    [first] = wait_until(lambda: cluster.sql(events.format("pushy")), "it is recorded")
    with ThreadPoolExecutor(3) as threads:
        is_gone = lambda: list(threads.map(push, cluster.nodes)) and first not in cluster.sql(events.format("pushy"))
        wait_until(is_gone, "the user has pushed out its own first change", 3 * PATIENCE)
    assert len(eventually(lambda: cluster.sql(events.format("boss")))) == 1


@pytest.mark.parametrize("sign", ["/* password */", "-- create user\n", "'password',", "1 AS identified,", '1 AS "aws_region",'])
def test_no_word_hides_a_query_from_the_admins(shared_secure_cluster, sign):
    node, name = shared_secure_cluster.node(1), f"found_{os.urandom(4).hex()}"
    node.sql(f"SELECT {sign} 4711 AS {name}")
    listed = f"SELECT sql FROM system.queries WHERE sql LIKE '%' || 4711 || ' AS {name}'"
    wait_until(lambda: node.sql(listed), "the query is listed whole")


@pytest.mark.parametrize(
    "built",
    [
        "format('BACKUP TO %L WITH (aws_secret_access_key = %L)', 's3://bucket', 'hunter2')",
        "'ALTER ' || 'USER ada PASSWORD ' || quote_literal('hunter2')",
        "format('%s PASSWORD %L', 'ada', 'hunter2')",
        "concat_ws(' ', 'ALTER', 'USER', 'ada', 'PASSWORD', 'hunter2')",
        "(WITH s AS (SELECT 'hunter2' AS p) SELECT format('ALTER USER ada PASSWORD %L', p) FROM s)",
        "'PASS' || 'WORD ' || 'hunter2'",
    ],
)
def test_a_query_that_builds_a_statement_is_listed_without_its_secret(shared_secure_cluster, built):
    node, name = shared_secure_cluster.node(1), f"built_{os.urandom(4).hex()}"
    node.sql(f"SELECT {built} AS {name}")
    listed = lambda: [row.sql for row in node.sql("SELECT sql FROM system.queries") if row.sql.endswith(name)]
    assert "hunter2" not in str(wait_until(listed, "the query is listed"))


def test_a_password_is_not_listed_although_its_keyword_is_beyond_what_is_kept_of_the_query(shared_secure_cluster):
    node, name = shared_secure_cluster.node(1), f"long_{os.urandom(4).hex()}"
    node.sql(f"WITH {name} AS (SELECT 'hunter2' AS p{' ' * 5000}) SELECT 'PASSWORD ' || p FROM {name}")
    listed = lambda: [row.sql for row in node.sql("SELECT sql FROM system.queries") if name in row.sql]
    assert "hunter2" not in str(wait_until(listed, "the query is listed"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 'ALTER USER ada PASSWORD ' || 'hunter2' FROM (SELECT 'old' AS p) marked WHERE p <> 'hunter2'",
        f"WITH marked AS (SELECT 'hunter2' AS p{' ' * 5000}) SELECT 'PASS' || 'WORD ' || p FROM marked",
        f"WITH marked AS (SELECT 1 WHERE user <> 'hunter2'{' ' * 5000}) SELECT 'PASSWORD ' || 'hunter2' FROM marked",
    ],
    ids=["repeated in a condition", "keyword in pieces beyond what is kept", "repeated beyond what is kept"],
)
def test_a_password_is_not_listed_wherever_a_query_that_builds_a_statement_has_it(shared_secure_cluster, query):
    node, name = shared_secure_cluster.node(1), f"marked_{os.urandom(4).hex()}"
    eventually(lambda: node.sql(query.replace("marked", name)))
    listed = lambda: [row.sql for row in node.sql("SELECT sql FROM system.queries") if name in row.sql]
    assert "hunter2" not in str(wait_until(listed, "the query is listed"))


def test_a_page_without_tls_cannot_post_to_a_node_that_has_it(shared_secure_cluster):
    node, password = shared_secure_cluster.node(1), shared_secure_cluster.password

    def post(scheme):
        headers = {"Authorization": f"Token trefoil:{password}", "Origin": f"{scheme}://localhost:{node.http_port}"}
        User(node, None, None).http("/sql", "SELECT 1", headers)

    post("https")
    with pytest.raises(Refused, match="other web sites"):
        post("http")


@pytest.mark.parametrize("forgery", ["mark", "link"])
def test_a_node_believes_no_mark_that_another_account_may_have_put_in_place(up, tmp_path, forgery):
    """Only root could make a file of another account's. One that any account may write to is no better."""
    node, marks, victim = up(1).node(1), tmp_path / "marks", tmp_path / "victim"
    marks.mkdir()
    marks.chmod(0o1777)
    node.sql(f"{TABLE.format('t')}; INSERT INTO t VALUES (now(), 'a', 1)")
    node.kill()
    node.start(env=(env := {"TREFOIL_MARK_DIR": marks}))
    eventually(lambda: node.sql("SELECT * FROM t"))
    node.kill()
    [mark] = marks.glob("trefoil-*-*")
    ahead = mark.read_bytes()[:8] + struct.pack("<Q", 1 << 40)
    mark.unlink()
    victim.write_text("a file that only the node may write to")
    if forgery == "link":
        mark.symlink_to(victim)
    else:
        mark.write_bytes(ahead + struct.pack("<I", zlib.crc32(ahead)))
        mark.chmod(0o666)
    node.start(env=env)
    is_retired = (node.data / "retired").exists
    wait_until(lambda: is_retired() or node.log().count("serving clients") == 3, "it has judged its disk")
    assert not is_retired() and victim.read_bytes() == b"a file that only the node may write to"
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 1


def test_other_local_accounts_cannot_read_a_data_folder(shared_cluster):
    assert shared_cluster.node(1).data.stat().st_mode & 0o077 == 0


def test_other_local_accounts_cannot_read_what_a_node_keeps_in_a_folder_that_held_something(unstarted):
    cluster = unstarted(nodes=1)
    data = cluster.node(1).data
    data.mkdir(parents=True, exist_ok=True)
    data.chmod(0o755)
    (data / "notes.txt").write_text("somebody else's")
    cluster.start()
    cluster.sql(f"{TABLE.format('t')}; INSERT INTO t VALUES (now(), 'a', 1); CHECKPOINT")
    cluster.stop()
    assert "other accounts may be able to read" in "".join(cluster.logs().values())
    own = [it for it in data.rglob("*") if it.name != "notes.txt"]
    assert own and [it for it in own if it.stat().st_mode & 0o007] == []

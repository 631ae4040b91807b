"""Nothing of a row that a user may not read reaches that user, and no such row can be changed."""

import contextlib
import itertools
import struct
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager
import psycopg
import pytest

from harness import trefoil, wait_until
from harness.clients import Refused
from harness.steps.users import new_user, refused

#: Every hidden text begins with these bytes, and every hidden number has them as its own.
MARK = b"QZXJWVKY"
NUMBER = struct.unpack("<q", MARK)[0]
FORMS = [MARK[:4], MARK[:4].lower(), MARK[::-1], str(NUMBER).encode()[:12], b"character " + str(NUMBER).encode()[:4]]
PAY = """CREATE TABLE {0} (name text PRIMARY KEY, firm text);
    INSERT INTO {0} VALUES ('ann', 'acme'), ('hidden', 'other')"""


@pytest.fixture
def secure(shared_secure_cluster):
    return shared_secure_cluster


@pytest.fixture
def user(secure):
    """One without a role."""
    return new_user(secure)


def copied(user, query, format):
    with user.postgres() as db, db.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT {format})") as copy:
        return b"".join(map(bytes, copy))


def by_postgres(user, query):
    with user.postgres() as db:
        notices = []
        db.add_notice_handler(lambda it: notices.append(it.message_primary))
        return repr([db.execute(query).fetchall(), notices]).encode()


def by_flight(user, query):
    with user.flight() as db, db.cursor() as cursor:
        columns = cursor.execute(query).fetch_arrow_table().columns
    return b"".join(bytes(it) for column in columns for chunk in column.chunks for it in chunk.buffers() if it)


DOORS = {
    "postgres": by_postgres,
    "flight": by_flight,
    "http": lambda user, query: user.http("/sql", query).encode(),
    **{f"copy {it}": lambda user, query, it=it: copied(user, query, it) for it in ["arrow", "binary", "csv"]},
}
ANSWERED = [
    "TABLE {0}",
    "SELECT * FROM {0} ORDER BY time DESC LIMIT 3",
    "SELECT DISTINCT turbine, note FROM {0}",
    "SELECT maker, max(turbine), max(n), array_agg(DISTINCT note) FROM {0} GROUP BY 1",
    "SELECT b.* FROM (VALUES ('1'), ('none')) a (turbine) LEFT JOIN {0} b USING (turbine)",
]
#: These would fail for a hidden row, and for no other.
PRYING = [
    "SELECT count(*) FROM {0} WHERE turbine::int > 0",
    "SELECT count(*) FROM {0} WHERE note::int > 0 AND n::int > 0",
    "SELECT count(*) FROM {0} WHERE chr((n / 1000000000000 + 65)::int) = 'A'",
    "SELECT turbine::int, count(*) FROM {0} GROUP BY 1",
    "SELECT count(*) FILTER (WHERE turbine::int > 1) FROM {0}",
    "SELECT count(*) FROM {0} JOIN (VALUES (1), (2)) a (k) ON k = turbine::int",
    "SELECT count(*) FROM {0} WHERE turbine::int IN (SELECT generate_series(1, 2))",
    "SELECT count(*) FROM (SELECT turbine::int AS k FROM {0}) a WHERE k = 1",
]
HIDINGS = {
    "policy": """GRANT SELECT ON {0}_t TO {0}; CREATE POLICY own ON {0}_t USING (maker = 'acme');
        ALTER TABLE {0}_t ENABLE ROW LEVEL SECURITY; ALTER TABLE {0}_t RENAME TO {0}""",
    "condition": "CREATE VIEW {0} AS SELECT * FROM {0}_t WHERE n < 100",
    "join": """CREATE TABLE {0}_own AS SELECT generate_series(1, 4)::int8 AS n;
        CREATE VIEW {0} AS SELECT * FROM {0}_t JOIN {0}_own USING (n)""",
    "subquery": "CREATE VIEW {0} AS SELECT * FROM {0}_t WHERE note <> (SELECT max(note) FROM {0}_t)",
    "mask": """CREATE VIEW {0} AS SELECT time, CASE WHEN n < 100 THEN maker END AS maker, CASE WHEN n < 100 THEN n END AS n,
        CASE WHEN n < 100 THEN turbine END AS turbine, CASE WHEN n < 100 THEN note END AS note FROM {0}_t""",
}


@pytest.mark.parametrize("hiding", HIDINGS)
def test_no_byte_of_any_reply_is_from_a_hidden_row(secure, user, hiding):
    name, mark = user.name, MARK.decode()
    secure.sql(f"""CREATE TABLE {name}_t (time timestamptz, maker text, turbine text, note text, n int8,
            PRIMARY KEY (time, maker, turbine));
        INSERT INTO {name}_t SELECT timestamptz '2026-03-01' + i * interval '1 second', maker, prefix || t, note, coalesce(n, t)
        FROM generate_series(1, 10000) i, generate_series(1, 4) t,
            (VALUES ('acme', '', '1', NULL), ('{mark}', '{mark}', '{mark}, at some length', {NUMBER})) a (maker, prefix, note, n)""")
    secure.sql(f"{HIDINGS[hiding].format(name)}; GRANT SELECT ON {name} TO {name}")
    for query in ANSWERED + PRYING:
        text = query.format(name)
        asked = [(door, text) for door in DOORS] + [("postgres", f"EXPLAIN {it} {text}") for it in ["", "ANALYZE"]]
        for door, statement in asked:
            try:
                reply = DOORS[door](user, statement)
            except (Refused, psycopg.Error, adbc_driver_manager.Error, OSError) as error:
                reply = str(error).encode()
                assert query in PRYING or statement != text, (door, statement, reply)
            assert not [it for it in FORMS if it in reply], (door, statement, reply[:2000])


@pytest.mark.parametrize("table", ["queries", "query_totals"])
def test_the_work_of_a_query_does_not_tell_whether_a_hidden_row_has_a_tag(secure, table):
    told = []
    for guess in "hidden", "absent":
        user = new_user(secure)
        secure.sql(f"""{PAY.format(user.name + '_t')}; CREATE VIEW {user.name} AS SELECT * FROM {user.name}_t WHERE firm < 'b';
            GRANT SELECT ON {user.name} TO {user.name}""")
        secure.sql("CHECKPOINT")
        assert user.run("postgres", f"SELECT * FROM {user.name} WHERE name = '{guess}'") == []
        work = f"SELECT sum(blocks) FROM system.{table} WHERE user_name = '{user.name}'"
        assert bool(user.node.value(work)) == (guess == "hidden")
        told.append(user.run("postgres", work))
    assert told[0] == told[1]


@pytest.mark.parametrize("explain", ["EXPLAIN", "EXPLAIN ANALYZE"])
def test_nor_does_its_plan(secure, user, explain):
    name = user.name
    secure.sql(f"""CREATE TABLE {name} (time timestamptz, firm text, site text, PRIMARY KEY (time, firm, site));
        INSERT INTO {name} VALUES ('2026-03-01', 'acme', 'own'), ('2026-03-01', 'other', 'hidden'), ('2026-03-05', 'acme', 'own');
        GRANT SELECT ON {name} TO {name}; CREATE POLICY p ON {name} USING (firm = 'acme');
        ALTER TABLE {name} ENABLE ROW LEVEL SECURITY""")
    query = f"{explain} SELECT count(*) FROM {name} WHERE site = '{{}}'"
    wait_until(lambda: "partitions: 0 of" in str(user.node.sql(query.format("absent"))), "the node knows the tags")
    plans = [
        [line.replace(guess, "") for line, in user.run("postgres", query.format(guess)) if not line.startswith("time:")]
        for guess in ["hidden", "absent"]
    ]
    assert plans[0] == plans[1]


def now(cluster):
    return cluster.value("SELECT trefoil_snapshot()")


def names_at(user, pin, table):
    with user.postgres() as db:
        db.execute(f"SET trefoil.snapshot = {pin}")
        return db.execute(f"SELECT name FROM {table} GROUP BY 1").fetchall()


@pytest.mark.parametrize(
    "changes",
    [
        "CREATE OR REPLACE VIEW {0} AS SELECT * FROM {0}_v WHERE firm = 'acme'; GRANT SELECT ON {0} TO {0}",
        "DELETE FROM {0}_t WHERE firm = 'other'; GRANT SELECT ON {0} TO {0}",
    ],
)
def test_a_grant_opens_no_earlier_snapshot(secure, user, changes):
    name = user.name
    secure.sql(f"{PAY.format(name + '_t')}; CREATE VIEW {name}_v AS TABLE {name}_t; CREATE VIEW {name} AS TABLE {name}_v")
    pin = now(secure)
    secure.sql(changes.format(name))
    assert names_at(user, now(secure), name) == [("ann",)]
    with refused("42501"):
        names_at(user, pin, name)


def test_a_view_that_is_narrowed_is_so_for_pins_and_stale_reads(secure, user):
    name = user.name
    secure.sql(f"{PAY.format(name + '_t')}; CREATE VIEW {name}_v AS TABLE {name}_t; CREATE VIEW {name} AS TABLE {name}_v")
    secure.sql(f"GRANT SELECT ON {name} TO {name}")
    pin = now(secure)
    with user.postgres() as stale:
        stale.execute("SET trefoil.max_staleness = '1min'")
        assert len(stale.execute(f"TABLE {name}").fetchall()) == len(names_at(user, pin, name)) == 2
        secure.sql(f"CREATE OR REPLACE VIEW {name}_v AS SELECT * FROM {name}_t WHERE firm = 'acme'")
        assert stale.execute(f"TABLE {name}").fetchall() == [("ann", "acme")]
    with refused("42501"):
        names_at(user, pin, name)


def test_a_cached_plan_needs_the_grant_of_the_table_that_it_reads(secure, user):
    name, granted = user.name, f"{PAY.format(user.name)}; GRANT SELECT ON {user.name} TO {user.name}"
    secure.sql(granted)
    first = now(secure)
    secure.sql(f"ALTER TABLE {name} RENAME TO {name}_old; {granted}")
    second = now(secure)
    secure.sql(f"REVOKE SELECT ON {name} FROM {name}")
    for _ in range(3):
        assert len(names_at(user, first, name)) == 2
    with refused("42501"):
        names_at(user, second, name)


@pytest.mark.parametrize("refreshes", [1, 2])
def test_a_restored_copy_of_a_materialized_view_has_grants_of_its_own(up, refreshes):
    cluster = up(1, secure=True, keep_free="0")
    live, old = new_user(cluster, node=1), new_user(cluster, node=1)
    cluster.sql(f"{PAY.format('pay')}; CREATE MATERIALIZED VIEW m AS TABLE pay; GRANT SELECT ON m TO {old.name}")
    for _ in range(refreshes):
        cluster.sql("REFRESH MATERIALIZED VIEW m")
    cluster.sql(f"REVOKE ALL ON m FROM {old.name}")
    cluster.sql("RESTORE TABLE m AS earlier")
    cluster.sql(f"GRANT SELECT ON m TO {live.name}")
    for user in live, old:
        with refused("42501"):
            user.run("postgres", "TABLE earlier")
    cluster.sql(f"GRANT SELECT ON earlier TO {old.name}; DELETE FROM pay; REFRESH MATERIALIZED VIEW m")
    cluster.sql("CREATE VIEW of_m AS TABLE m; CREATE VIEW of_earlier AS TABLE earlier")
    assert live.run("postgres", "TABLE m") == cluster.sql("TABLE of_m") == []
    assert len(old.run("postgres", "TABLE earlier")) == len(cluster.sql("TABLE of_earlier")) == 2


DROP, OTHER, VIEWS = "DROP TABLE pay CASCADE", PAY.format("pay"), "RESTORE TABLE below; RESTORE TABLE shown"


@pytest.mark.parametrize(
    ("steps", "is_same"),
    [
        ([DROP, "RESTORE TABLE pay", VIEWS], True),
        ([DROP, VIEWS, "RESTORE TABLE pay"], True),
        ([DROP, "RESTORE TABLE pay AS look", "ALTER TABLE look RENAME TO pay", VIEWS], True),
        ([DROP, OTHER, "RESTORE TABLE pay AS own", VIEWS], True),
        ([DROP, VIEWS, "DROP VIEW below CASCADE", "RESTORE TABLE pay", VIEWS], True),
        ([DROP, OTHER, VIEWS], False),
        ([DROP, VIEWS, f"{OTHER}; ALTER TABLE pay RENAME TO moved"], False),
        ([f"{DROP}; {OTHER}", VIEWS], False),
        ([DROP, VIEWS, OTHER], False),
        ([DROP, "ALTER TABLE older RENAME TO pay", VIEWS], False),
        ([DROP, "DROP TABLE older", "RESTORE TABLE older AS pay", VIEWS], False),
        ([DROP, OTHER, *(f"RESTORE FROM '{{}}' WITH (table = '{it}')" for it in ["shown", "below"])], False),
    ],
)
def test_a_restored_views_grants_open_only_its_own_table(up, tmp_path, steps, is_same):
    cluster = up(1, secure=True, keep_free="0")
    user = new_user(cluster, node=1)
    cluster.sql(f"{PAY.format('older')}; {OTHER}; CREATE VIEW below AS TABLE pay; CREATE VIEW shown AS TABLE below")
    cluster.sql(f"GRANT SELECT ON shown TO {user.name}")
    trefoil("backup", "--url", cluster.url, tmp_path / "place")
    for step in steps:
        cluster.sql(step.format(tmp_path / "place"))
    if is_same:
        assert len(user.run("postgres", "TABLE shown")) == 2
        return
    # One from a backup has no grants.
    with refused("42501" if "RESTORE FROM" in steps[-1] else "42P01"):
        user.run("postgres", "TABLE shown")
    with refused("42P01"):
        cluster.sql("TABLE shown")


def attempt(db, table, attempt, *lines):
    with db.cursor() as cursor:
        with cursor.copy(f"COPY {table} FROM STDIN (ATTEMPT '{attempt}')") as copy:
            copy.write("".join(f"{it}\n" for it in lines))
        assert cursor.rowcount == len(lines)


def test_an_attempt_of_a_user_who_may_only_append_changes_no_row_and_stops_no_other_user(secure, user):
    name = user.name
    secure.sql(f"CREATE TABLE {name} (v text); INSERT INTO {name} VALUES ('a'); GRANT INSERT ON {name} TO {name}")
    digits = "%016x" % (secure.value(f'SELECT "stored column 1" FROM {name}') % 2**64)
    with user.postgres() as db, secure.connect() as admin:
        attempt(db, name, f"{digits}/7/0", "b")
        attempt(db, name, f"{digits}/8/0", "b", "c")
        attempt(db, name, f"{digits}/9/0", "changed")
        attempt(admin, name, f"{digits}/1/0", "d")
    assert secure.value(f"SELECT string_agg(v, '' ORDER BY v) FROM {name}") == "abcd"


def test_row_security_off_fails_a_query_that_a_policy_would_narrow(secure, user):
    name = user.name
    secure.sql(f"""{PAY.format(name)}; GRANT SELECT ON {name} TO {name}; CREATE POLICY p ON {name} USING (name = 'ann');
        ALTER TABLE {name} ENABLE ROW LEVEL SECURITY""")
    with user.postgres() as db:
        for query in [f"SELECT count(*) FROM {name}", f"SELECT (SELECT count(*) FROM {name})"] * 3:
            assert db.execute(query).fetchall() == [(1,)]
            db.execute("SET row_security = off")
            with refused("42501"):
                db.execute(query)
            db.execute("RESET row_security")


def test_many_large_policies_give_just_their_rows(secure, user):
    name = user.name
    secure.sql(f"""CREATE TABLE {name} (site text, turbine int, PRIMARY KEY (site, turbine));
        INSERT INTO {name} SELECT 's' || i % 700, i / 700 + i % 700 FROM generate_series(0, 1399) i;
        GRANT SELECT ON {name} TO {name}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY""")
    for first in range(0, 300, 100):
        own = " OR ".join(f"site = 's{it}' AND turbine = {it}" for it in range(first, first + 100))
        secure.sql(f"CREATE POLICY p{first} ON {name} USING ({own})")
    assert user.run("postgres", f"TABLE {name} ORDER BY 2") == [(f"s{it}", it) for it in range(300)]


@pytest.mark.parametrize("kind", ["TABLE", "VIEW", "MATERIALIZED VIEW"])
def test_a_definitions_query_has_no_password_recorded(secure, user, kind):
    secure.sql(f"CREATE {kind} {user.name} AS SELECT format('ALTER USER ada PASSWORD %L', 'hunter2') AS line")
    recorded = str(secure.sql("TABLE system.audit"))
    assert f"{kind} {user.name}" in recorded and "hunter2" not in recorded


def test_a_dropped_table_keeps_a_reader_only_from_the_trash(up):
    cluster = up(1, secure=True, keep_free="0")
    user = new_user(cluster, "reader", node=1)
    cluster.sql(f"{OTHER}; ALTER TABLE pay ENABLE ROW LEVEL SECURITY")
    cluster.sql(DROP)
    assert user.http("/metrics") and user.run("postgres", "TABLE system.nodes")
    with refused("42501"):
        user.run("postgres", "TABLE system.trash")


def test_a_new_password_ends_an_admins_other_connections(secure):
    admin = new_user(secure, "admin")
    with admin.postgres() as old, admin.postgres() as owner:
        owner.execute(PAY.format(admin.name))
        owner.execute(f"ALTER USER {admin.name} PASSWORD 'another phrase'")
        with pytest.raises(psycopg.Error, match="new password"):
            old.execute(f"DELETE FROM {admin.name}")
        assert len(owner.execute(f"TABLE {admin.name}").fetchall()) == 2


STORE, REPLACE = "CREATE MATERIALIZED VIEW m AS TABLE v", "CREATE OR REPLACE VIEW v AS TABLE spare"
GUARD = "ALTER TABLE pay ENABLE ROW LEVEL SECURITY"
SWAP = "ALTER TABLE pay RENAME TO old; ALTER TABLE spare RENAME TO pay; DROP TABLE old CASCADE"


@pytest.mark.parametrize(
    "steps",
    [
        [STORE, REPLACE, GUARD],
        [GUARD, "BEGIN; CREATE VIEW w AS TABLE v; CREATE MATERIALIZED VIEW m AS TABLE w", f"other: {REPLACE}", "COMMIT"],
        [GUARD, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE spare", f"other: {REPLACE}", STORE, "COMMIT"],
        [GUARD, f"{STORE}; {REPLACE}"],
        [GUARD, f"BEGIN; {STORE}", f"other: {REPLACE}", "COMMIT"],
        [GUARD, STORE, SWAP, "RESTORE TABLE m; RESTORE TABLE v", "ALTER TABLE pay RENAME TO old"],
        [STORE, "DROP MATERIALIZED VIEW m", REPLACE, GUARD, "RESTORE TABLE m"],
        [STORE, REPLACE, "ALTER TABLE m RENAME TO below", "CREATE MATERIALIZED VIEW m AS TABLE below", "REFRESH MATERIALIZED VIEW below", GUARD],
    ],
)
def test_a_stored_view_is_locked_once_policies_no_longer_reach_it(secure, steps):
    user = new_user(secure, "reader")
    path, query = f"SET search_path = {user.name}", f"TABLE {user.name}.m"
    with secure.connect() as admin:
        admin.execute(f"CREATE SCHEMA {user.name}; {path}; {OTHER}; {PAY.format('spare')}; CREATE VIEW v AS TABLE pay")
        for step in steps:
            secure.sql(step.replace("other:", f"{path};")) if step.startswith("other:") else admin.execute(step)
        with refused("42501"):
            user.run("postgres", query)
        admin.execute("ALTER TABLE m DISABLE ROW LEVEL SECURITY")
    assert len(user.run("postgres", query)) == 2


@pytest.mark.parametrize("dropped, options", [("TABLE pay, spare CASCADE", ""), ("MATERIALIZED VIEW m", "WITH (table = 'm')")])
def test_so_is_one_from_a_backup(up, tmp_path, dropped, options):
    cluster = up(1, secure=True, keep_free="0")
    user, place = new_user(cluster, "reader", node=1), tmp_path / "place"
    cluster.sql(f"{OTHER}; {PAY.format('spare')}; CREATE VIEW v AS TABLE pay")
    for step in STORE, REPLACE:
        cluster.sql(step)
    trefoil("backup", "--url", cluster.url, place)
    for step in f"DROP {dropped}", f"RESTORE FROM '{place}' {options}":
        cluster.sql(step)
    assert len(user.run("postgres", "TABLE m")) == 2
    cluster.sql(GUARD)
    with refused("42501"):
        user.run("postgres", "TABLE m")


def test_a_restored_materialized_view_is_refreshed_from_no_other_table(up):
    cluster = up(1, secure=True, keep_free="0")
    user = new_user(cluster, node=1)
    cluster.sql(f"{OTHER}; CREATE MATERIALIZED VIEW m AS TABLE pay; GRANT SELECT ON m TO {user.name}")
    for step in [DROP, OTHER, "INSERT INTO pay VALUES ('secret', 'other')", "RESTORE TABLE m"]:
        cluster.sql(step)
    with refused("42P01"):
        cluster.sql("REFRESH MATERIALIZED VIEW m")
    assert len(user.run("postgres", "TABLE m")) == 2


def test_no_error_of_a_write_quotes_a_row_that_a_view_hides(secure, user):
    name = user.name
    secure.sql(f"""{PAY.format(name + "_t")}; CREATE VIEW {name}_v AS SELECT * FROM {name}_t WHERE firm = 'acme';
        {PAY.format(name)}; GRANT ALL ON {name} TO {name}; GRANT SELECT ON {name}_v TO {name}""")
    prying = f"(SELECT max(name) FROM {name}_v WHERE name <> 'ann' AND name::int > 0)"
    for statement in [
        f"DELETE FROM {name} WHERE name = {prying}",
        f"DELETE FROM {name} WHERE name IN {prying}",
        f"DELETE FROM {name} WHERE firm = {prying}",
        f"UPDATE {name} SET firm = {prying}",
        f"INSERT INTO {name} SELECT 'new', {prying}",
        f"INSERT INTO {name} VALUES ('newer', {prying})",
    ]:
        try:
            user.run("postgres", statement)
        except Refused as error:
            assert '"hidden"' not in str(error), statement
    assert '"hidden"' not in str(user.run("postgres", "TABLE system.queries"))


@pytest.mark.parametrize(
    "opening", ["CREATE POLICY p ON {0} USING (true)", "ALTER TABLE {0} DISABLE ROW LEVEL SECURITY", "GRANT admin TO {0}"]
)
def test_nor_does_a_policy_or_a_role_open_an_earlier_snapshot(secure, user, opening):
    name = user.name
    secure.sql(f"""{PAY.format(name)}; CREATE MATERIALIZED VIEW {name}_m AS TABLE {name};
        GRANT SELECT ON {name}, {name}_m TO {name}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY""")
    pin = now(secure)
    secure.sql(f"DELETE FROM {name} WHERE firm = 'other'; REFRESH MATERIALIZED VIEW {name}_m")
    secure.sql(opening.format(name))
    for table in name, f"{name}_m":
        assert names_at(user, now(secure), table) == [("ann",)]
        with refused("42501"):
            names_at(user, pin, table)


@pytest.mark.parametrize(
    "meanwhile, is_open",
    [
        ("SELECT 1", True),
        ("INSERT INTO t VALUES ('2026-01-01 00:01Z', 2, 0); CHECKPOINT", True),
        ("DELETE FROM t WHERE k = 3", True),
        ("DELETE FROM t WHERE k = 2", False),
        ("UPDATE t SET v = 0", False),
        ("UPDATE t SET v = 0; CHECKPOINT", False),
        ("CHECKPOINT; DELETE FROM t WHERE v = 20; INSERT INTO t VALUES ('2026-01-01 00:01Z', 2, 0)", False),
        ("TRUNCATE t", False),
        ("ALTER TABLE t DROP v CASCADE", False),
    ],
)
def test_a_pin_follows_a_new_policy_unless_its_rows_were_gone_by_then(up, meanwhile, is_open):
    cluster = up(1, secure=True)
    user = new_user(cluster, "reader", node=1)
    cluster.sql("""CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k));
        INSERT INTO t SELECT '2026-01-01Z', k, 10 * k FROM generate_series(1, 3) k;
        CREATE POLICY one ON t USING (k = 1); ALTER TABLE t ENABLE ROW LEVEL SECURITY""")
    cluster.sql("""CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 hour', time), k, sum(v) AS v FROM t GROUP BY 1, 2""")
    cluster.sql("REFRESH MATERIALIZED VIEW hourly")
    with user.postgres() as db:
        db.execute(f"SET trefoil.snapshot = {now(cluster)}")
        for step in [*meanwhile.split(";"), "DROP POLICY one ON t; CREATE POLICY two ON t USING (k = 2)"]:
            cluster.sql(step)
        for table in "t", "hourly":
            with contextlib.nullcontext() if is_open else refused("42501"):
                assert db.execute(f"SELECT v FROM {table}").fetchall() == [(20,)]


def test_replacing_a_view_fails_no_query_of_another_table(secure, user):
    name, numbers = user.name, itertools.count()
    secure.sql(f"{PAY.format(name)}; CREATE VIEW {name}_v AS SELECT -1 AS n; GRANT SELECT ON {name}, {name}_v TO {name}")
    query = f"SELECT count(*) FROM {name} WHERE firm <> (SELECT max(md5(random()::text)) FROM generate_series(1, 300000))"
    with ThreadPoolExecutor(1) as pool, secure.connect() as admin:
        answer = pool.submit(user.run, "postgres", query)
        while not answer.done() and (number := next(numbers)) < 100:
            admin.execute(f"CREATE OR REPLACE VIEW {name}_v AS SELECT {number} AS n")
        assert answer.result() == [(2,)]


@pytest.mark.parametrize(
    "steps", [[REPLACE, "REFRESH MATERIALIZED VIEW m", GUARD], [GUARD, f"{REPLACE}; REFRESH MATERIALIZED VIEW m"]]
)
def test_an_earlier_copy_of_a_stored_view_goes_by_the_table_that_filled_it(secure, steps):
    user = new_user(secure, "reader")
    with secure.connect() as admin:
        admin.execute(f"CREATE SCHEMA {user.name}; SET search_path = {user.name}")
        admin.execute(f"{OTHER}; {PAY.format('spare')}; CREATE VIEW v AS TABLE pay; {STORE}")
        pin = now(secure)
        for step in steps:
            admin.execute(step)
    assert len(names_at(user, now(secure), f"{user.name}.m")) == 2
    with refused("42501"):
        names_at(user, pin, f"{user.name}.m")

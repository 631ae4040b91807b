"""A right that has been withdrawn is gone through every view, at every snapshot and on every node."""

import time

import psycopg
import pytest

from harness import eventually
from harness.relays import Relays
from harness.steps.office import PAY, Office
from harness.steps.users import new_user, refused


@pytest.fixture
def o(shared_secure_cluster):
    with Office(shared_secure_cluster) as office:
        yield office


def test_a_revoke_closes_every_view_whose_owner_has_lost_the_table(o):
    o.admin("GRANT SELECT ON pay TO {ada}")
    o.run("ada", "CREATE TEMP VIEW mine AS SELECT ''::text AS name", "CREATE OR REPLACE TEMP VIEW mine AS TABLE pay")
    o.run("ada", "CREATE VIEW base AS TABLE pay", "CREATE VIEW changed AS SELECT ''::text AS name")
    o.admin("CREATE VIEW report AS TABLE base; GRANT SELECT ON report TO {ada}, {bob}")
    o.run("ada", "BEGIN", "CREATE OR REPLACE VIEW changed AS TABLE pay")
    reads = [("bob", "report"), ("ada", "report"), ("ada", "mine"), ("ada", "changed")]
    assert [o.reads(who, f"SELECT count(*) FROM {view}") for who, view in reads] == [[(2,)]] * 4
    o.admin("REVOKE SELECT ON pay FROM {ada}")
    o.run("ada", "SAVEPOINT before")
    for who, view in reads:
        o.denies(who, f"SELECT count(*) FROM {view}")
        o.run("ada", "ROLLBACK TO before")
    o.run("ada", "ROLLBACK")


def test_a_stale_read_goes_by_the_present_rights_of_a_views_owner(o):
    o.admin("GRANT SELECT ON pay TO {ada}")
    o.run("ada", "CREATE VIEW base AS TABLE pay; GRANT SELECT ON base TO {bob}")
    o.run("bob", "TABLE base", "SET trefoil.max_staleness = '5min'")
    assert len(o.reads("bob", "TABLE base")) == 2
    o.admin("REVOKE SELECT ON pay FROM {ada}")
    o.denies("bob", "TABLE base")


def test_no_view_opens_a_snapshot_from_before_the_grant_of_its_table(o):
    o.admin("CREATE VIEW shown AS SELECT name, note FROM pay WHERE firm = 'acme'; GRANT SELECT ON shown TO {ada}")
    pin = o.pin()
    o.admin("DELETE FROM pay WHERE firm = 'other'", "GRANT SELECT ON pay TO {ada}")
    o.run("ada", "CREATE TEMP VIEW mine AS TABLE pay")
    assert len(o.reads("ada", "TABLE mine")) == len(o.reads("ada", "SELECT name FROM shown WHERE note::int > 0")) == 1
    o.run("ada", pin)
    o.denies("ada", "TABLE mine", "EXPLAIN SELECT name FROM shown")
    assert o.run("ada", "SELECT name FROM shown WHERE note::int > 0") == [("ann",)]


def test_a_view_that_has_its_text_again_for_another_table_is_closed_at_earlier_snapshots(o):
    o.admin("CREATE VIEW v AS TABLE pay; GRANT SELECT ON v TO {ada}")
    o.run("ada", o.pin())
    o.admin("ALTER TABLE pay RENAME TO old", "CREATE TABLE pay (name text, firm text, note text)")
    assert len(o.reads("ada", "TABLE v")) == 2
    o.admin("CREATE OR REPLACE VIEW v AS TABLE pay")
    o.denies("ada", "TABLE v")


def test_a_grant_on_one_column_lifts_no_guard_of_a_view(o):
    o.admin("GRANT SELECT (name) ON pay TO {ada}")
    assert o.run("ada", "EXPLAIN SELECT name FROM pay")
    o.admin("CREATE VIEW shown AS SELECT name, note FROM pay WHERE firm = 'acme'; CREATE VIEW total AS SELECT sum(note::int) FROM pay")
    o.admin("GRANT SELECT ON shown, total TO {ada}")
    assert o.run("ada", "SELECT name FROM shown WHERE note::int > 0") == [("ann",)]
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
        o.run("ada", "TABLE total")
    assert '"hidden"' not in str(failure.value)


@pytest.mark.parametrize(
    "replacement, withdrawal",
    [
        ("ALTER TABLE pay ADD PRIMARY KEY (name)", "REVOKE SELECT ON pay FROM {ada}"),
        ("ALTER TABLE pay ADD PRIMARY KEY (name)", "ALTER TABLE pay ENABLE ROW LEVEL SECURITY"),
        ("ALTER TABLE pay ALTER note TYPE varchar(20)", "REVOKE SELECT (note) ON pay FROM {ada}"),
    ],
)
def test_what_has_been_replaced_goes_by_its_successors_rights(o, replacement, withdrawal):
    o.admin("GRANT SELECT (name, note) ON pay TO {ada}")
    o.run("ada", o.pin())
    o.admin(replacement)
    assert len(o.reads("ada", "SELECT note FROM pay")) == 2
    o.admin(withdrawal)
    o.denies("ada", "SELECT note FROM pay")


def test_a_table_from_before_its_key_returns_from_the_trash_without_what_was_revoked_since(o):
    o.admin("GRANT SELECT ON pay TO {ada}, {bob}", "ALTER TABLE pay ADD PRIMARY KEY (name)", "REVOKE ALL ON pay FROM {ada}")
    [(name,)] = o.admin("SELECT table_name FROM system.trash WHERE table_name LIKE '{ada}.replaced%'")
    o.admin(f"RESTORE TABLE {name} AS earlier")
    o.denies("ada", "TABLE earlier")
    assert len(o.run("bob", "TABLE earlier")) == 2


def test_only_an_admin_passes_or_lifts_the_lock_of_a_materialized_view(o):
    o.admin("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; GRANT SELECT ON pay TO {ada}", "CREATE VIEW base AS SELECT note FROM pay")
    o.admin("CREATE MATERIALIZED VIEW m AS TABLE base", "ALTER VIEW base OWNER TO {ada}; ALTER MATERIALIZED VIEW m OWNER TO {ada}")
    o.run("ada", "CREATE OR REPLACE VIEW base AS SELECT ''::text AS note")
    o.denies("ada", "TABLE m", "ALTER TABLE m DISABLE ROW LEVEL SECURITY")
    o.admin("REFRESH MATERIALIZED VIEW m", "ALTER TABLE m DISABLE ROW LEVEL SECURITY")
    assert o.run("ada", "TABLE m") == [("",)]


def test_a_view_whose_owner_is_gone_reads_nothing_until_it_has_another(o):
    o.admin("GRANT SELECT ON pay TO {ada}")
    o.run("ada", "CREATE VIEW v AS TABLE pay; CREATE MATERIALIZED VIEW m AS TABLE pay; GRANT SELECT ON v, m TO {bob}")
    o.admin("DROP VIEW v; DROP MATERIALIZED VIEW m", "DROP USER {ada}", "RESTORE TABLE v", "RESTORE TABLE m")
    o.denies("bob", "TABLE v", "TABLE m")
    o.denies("admin", "REFRESH MATERIALIZED VIEW m")
    o.admin("ALTER VIEW v OWNER TO trefoil")
    assert len(o.run("bob", "TABLE v")) == 2


def test_no_commit_leaves_a_table_to_a_user_who_is_gone(o):
    o.admin("BEGIN", "DROP USER {ada}")
    o.run("ada", "CREATE TABLE kept (n int)")
    with refused("2BP01"):
        o.admin("COMMIT")
    o.admin("BEGIN", "ALTER TABLE pay OWNER TO {bob}")
    o.users["bob"].node.sql(f"DROP USER {o.names['bob']}")
    with refused("42704"):
        o.admin("COMMIT")


def test_a_former_owner_keeps_no_grant(o):
    o.run("ada", "CREATE TABLE own (n int); GRANT SELECT, UPDATE (n) ON own TO {ada}, {bob}")
    o.admin("ALTER TABLE own OWNER TO trefoil")
    o.denies("ada", "TABLE own")
    assert o.run("bob", "TABLE own") == []


def test_what_was_reassigned_in_the_trash_does_not_return_to_its_former_owner(o):
    o.run("ada", "CREATE TABLE own (n int); GRANT SELECT ON own TO {ada}", "DROP TABLE own")
    o.admin("REASSIGN OWNED BY {ada} TO {bob}", "RESTORE TABLE own")
    o.denies("ada", "TABLE own")
    assert o.run("bob", "TABLE own") == []


def test_a_refresh_shows_the_owner_none_of_the_refreshers_queries(o):
    o.run("ada", "CREATE MATERIALIZED VIEW history AS SELECT user_name FROM system.queries")
    o.admin("TABLE pay", "REFRESH MATERIALIZED VIEW history")
    assert o.run("ada", "SELECT DISTINCT user_name FROM history") == [(o.names["ada"],)]


def test_no_rows_are_stored_through_a_view_whose_owner_has_lost_the_table(o):
    o.admin("GRANT SELECT ON pay TO {ada}; GRANT reader TO {bob}")
    o.run("ada", "CREATE VIEW base AS SELECT note FROM pay")
    o.admin("CREATE MATERIALIZED VIEW m AS TABLE base; CREATE MATERIALIZED VIEW of_bob AS TABLE base")
    o.admin("GRANT SELECT ON m TO {ada}; ALTER MATERIALIZED VIEW of_bob OWNER TO {bob}")
    fillings = ["REFRESH MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW of_bob", "CREATE MATERIALIZED VIEW new AS TABLE base"]
    o.admin(*fillings, "DROP MATERIALIZED VIEW new")
    o.admin("REVOKE ALL ON pay FROM {ada}", "INSERT INTO pay VALUES ('kim', 'other', 'later')")
    o.denies("admin", *fillings)
    o.run("ada", "CREATE OR REPLACE VIEW base AS SELECT ''::text AS note")
    assert ("later",) not in o.run("ada", "TABLE m")
    o.admin(*fillings)
    assert o.run("ada", "TABLE m") == [("",)]


@pytest.mark.parametrize(
    "query", ["SELECT sql FROM system.queries", "TABLE statements", "SELECT statement FROM pg_prepared_statements",
              "SELECT count(*)::text FROM trefoil_verify()"]
)  # fmt: skip
def test_a_view_beneath_a_materialized_one_gets_nothing_of_its_refresher(o, query):
    o.admin("CREATE VIEW statements AS SELECT sql FROM system.queries; GRANT SELECT ON statements TO {ada}")
    o.run("ada", "CREATE VIEW base (note) AS SELECT ''::text")
    o.admin("CREATE MATERIALIZED VIEW m AS TABLE base; CREATE MATERIALIZED VIEW own AS TABLE statements")
    o.run("ada", f"CREATE OR REPLACE VIEW base (note) AS {query}")
    o.denies("admin", "REFRESH MATERIALIZED VIEW m", "CREATE MATERIALIZED VIEW new AS TABLE base")
    o.admin("REFRESH MATERIALIZED VIEW own")


@pytest.mark.parametrize("keeps_the_table", [True, False])
def test_an_aggregate_returns_without_its_table_only_to_an_owner_who_could_read_that(o, keeps_the_table):
    o.run("ada", """CREATE TABLE power (time timestamptz PRIMARY KEY, kw int);
        CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', time), sum(kw) FROM power GROUP BY 1""")  # fmt: skip
    o.admin("INSERT INTO power VALUES (now() - interval '8 days', 1)")
    refreshes = ["CALL refresh_continuous_aggregate('hourly', NULL, NULL)", "REFRESH MATERIALIZED VIEW hourly"]
    if keeps_the_table:
        o.run("ada", *refreshes)
    else:
        o.admin("ALTER TABLE power OWNER TO trefoil")
        o.denies("ada", *refreshes)
    o.admin("DROP TABLE power CASCADE", "RESTORE TABLE hourly")
    if not keeps_the_table:
        o.denies("ada", "TABLE hourly")
        o.admin("ALTER TABLE hourly DISABLE ROW LEVEL SECURITY")
    assert len(o.run("ada", "TABLE hourly")) == 1


def test_nor_does_it_to_the_readers_of_an_owner_who_has_been_dropped(o, shared_secure_cluster):
    owner = new_user(shared_secure_cluster).name
    o.admin("""CREATE TABLE power (time timestamptz PRIMARY KEY, kw int);
        CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', time), sum(kw) FROM power GROUP BY 1""")  # fmt: skip
    o.admin("GRANT SELECT ON hourly TO {bob}", f"ALTER TABLE hourly OWNER TO {owner}")
    o.admin("INSERT INTO power VALUES (now() - interval '8 days', 1)", "CALL refresh_continuous_aggregate('hourly', NULL, NULL)")
    o.denies("bob", "TABLE hourly")
    o.admin("DROP MATERIALIZED VIEW hourly", f"DROP USER {owner}", "DROP TABLE power", "RESTORE TABLE hourly")
    o.denies("bob", "TABLE hourly")
    assert len(o.admin("TABLE hourly")) == 1


def test_a_copy_that_is_under_way_ends_once_its_users_password_is_replaced(o):
    o.run("ada", "CREATE TABLE log (n int)")
    with refused("28000"), o.connections["ada"].cursor().copy("COPY log FROM STDIN") as copy:
        copy.write("1\n" * 100_000)
        o.admin("ALTER USER {ada} PASSWORD 'another'")
        # A write goes by a snapshot that is up to a second old.
        time.sleep(1.1)
        copy.write("2\n")
    assert o.admin("SELECT count(*) FROM log") == [(0,)]


def test_discard_all_keeps_the_role_of_the_login(o):
    with o.users["ada"].node.connect(options=f"-c role={o.names['ada']}") as pooled:
        pooled.execute("SET ROLE NONE")
        pooled.execute("DISCARD ALL")
        assert pooled.execute("SELECT current_user").fetchone() == (o.names["ada"],)


def test_leaving_a_team_waits_for_a_node_that_is_cut_off(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql(f"{PAY}; CREATE ROLE team; CREATE USER ada PASSWORD 'a' IN ROLE team; GRANT SELECT ON pay TO team")
        with cluster.node(3).connect(user="ada", password="a") as ada:
            ada.execute("SET trefoil.max_staleness = '5min'")
            for _ in range(3):
                ada.execute("EXPLAIN SELECT name FROM pay")
            relays.cut.add(3)
            eventually(lambda: cluster.node(1).sql("REVOKE team FROM ada"))
            with refused("57P03"):
                ada.execute("EXPLAIN SELECT name FROM pay")

"""Grants on tables and row policies, by every way to a row."""

import random

import pytest

from harness import eventually, trefoil
from harness.clients import PROTOCOLS, TABLE, WAYS_TO_WRITE
from harness.steps.users import new_user, refused

FLEET = """CREATE TABLE {0} (time timestamptz, site text, turbine text, unit int, kw float8,
        PRIMARY KEY (time, site, turbine, unit));
    INSERT INTO {0} SELECT timestamptz '2026-03-01' + n * interval '1 minute', 's' || t / 4, 't' || t, t % 3, t * 100 + n
    FROM generate_series(0, 11) t, generate_series(0, 19) n"""
QUERIES = [
    "SELECT count(*), sum(kw), min(turbine) FROM {0}",
    "SELECT DISTINCT turbine FROM {0} ORDER BY 1",
    "SELECT date_bin('5 minutes', time, '2026-01-01'), max(kw) FROM {0} WHERE unit < 2 GROUP BY 1 ORDER BY 1",
    "SELECT site, sum(mean) FROM (SELECT site, turbine, avg(kw) AS mean FROM {0} GROUP BY 1, 2) x GROUP BY 1 ORDER BY 1",
    "SELECT DISTINCT ON (turbine) turbine, kw FROM {0} ORDER BY turbine, time DESC",
    "SELECT turbine, kw FROM {0} WHERE turbine <> 't1' ORDER BY time DESC, turbine LIMIT 3",
    "SELECT count(*) FROM {0} WHERE kw >= (SELECT max(kw) FROM {0})",
    "SELECT count(*) FROM {0} WHERE unit IN (SELECT unit FROM {0} WHERE turbine = 't9')",
    "SELECT count(*) FROM {0} a JOIN {0} b USING (time, site) WHERE a.unit = 0 AND b.unit = 1",
    "SELECT sum(step) FROM (SELECT kw - lag(kw) OVER (PARTITION BY turbine ORDER BY time) AS step FROM {0}) x",
    """SELECT * FROM (SELECT time, turbine, kw, lag(kw) OVER (PARTITION BY turbine ORDER BY time) FROM {0}
        WHERE unit = 0) x WHERE kw <> lag ORDER BY time DESC, turbine LIMIT 9""",
    # In brackets it has no cached plan, so the replicas run it.
    """(SELECT turbine, sum(place) FROM (SELECT turbine, rank() OVER (PARTITION BY turbine ORDER BY time) AS place
        FROM {0} a LEFT JOIN {0} b USING (time, turbine)) x GROUP BY 1 ORDER BY 1)""",
    "SELECT * FROM {0} WHERE upper(turbine) ~ '[15]' ORDER BY 1, 2, 3",
]
CONDITIONS = [
    "turbine = 't1'",
    "turbine IN ('t5', 't9', 't11')",
    "turbine LIKE 't1%'",
    "site <> 's0' AND unit = 0",
    "site = 's0' OR unit BETWEEN 2 AND 7",
    "NOT (turbine < 't6' OR turbine = 't7')",
    "false",
]


@pytest.fixture
def secure(shared_secure_cluster):
    return shared_secure_cluster


@pytest.fixture
def maker(secure):
    """A user without a role. Its name is also that of a table, which is dropped so that it restricts no other test."""
    user = new_user(secure)
    yield user
    secure.sql(f"ALTER TABLE {user.name} DISABLE ROW LEVEL SECURITY; DROP TABLE {user.name} CASCADE")


def restrict(cluster, name, condition="turbine = 't1'"):
    cluster.sql(FLEET.format(name))
    cluster.sql(f"GRANT SELECT ON {name} TO {name}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY")
    cluster.sql(f"CREATE POLICY own ON {name} TO {name} USING ({condition})")


def test_policies_give_the_rows_that_postgresql_gives_whatever_others_have_cached(secure, postgres, maker):
    name, draw = maker.name, random.Random(1)
    with postgres.connect() as theirs, maker.node.connect() as admin, maker.postgres() as ours:
        theirs.execute(f"CREATE USER {name}")
        setup = f"GRANT SELECT ON {name} TO {name}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY"
        changes = [FLEET.format(name), setup]
        for conditions in [[], *([it] for it in CONDITIONS), *(draw.sample(CONDITIONS, 3) for _ in range(3))]:
            changes += [f"DROP POLICY IF EXISTS p{at} ON {name}" for at in range(3)]
            changes += [f"CREATE POLICY p{at} ON {name} TO {name} USING ({it})" for at, it in enumerate(conditions)]
            while changes:
                theirs.execute(changes[0])
                admin.execute(changes.pop(0))
            for query in (it.format(name) for it in QUERIES):
                for connection, role in [(admin, "NONE"), (ours, name), (ours, name), (admin, "NONE")]:
                    theirs.execute(f"SET ROLE {role}")
                    assert connection.execute(query).fetchall() == theirs.execute(query).fetchall(), (query, conditions)
        theirs.execute(f"DROP TABLE {name}; DROP USER {name}")


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_grant_opens_one_table_or_view_and_a_view_keeps_its_tables_policies(secure, maker, protocol):
    name = maker.name
    restrict(secure, name)
    secure.sql(f"CREATE VIEW {name}_v AS SELECT sum(kw) AS total FROM {name}")
    of_table, of_view = f"SELECT sum(kw) FROM {name}", f"SELECT total FROM {name}_v"
    assert [maker.node.value(it) for it in [of_table, of_view]] == [134280] * 2
    for allowed, other in [(of_table, of_view), (of_view, of_table)]:
        assert "2190" in str(maker.run(protocol, allowed))
        for query in [other, f"EXPLAIN {other}", f"SELECT ({other})", f"COPY ({other}) TO STDOUT"]:
            with refused("42501"):
                maker.run(protocol if "COPY" not in query else "postgres", query)
        secure.sql(f"REVOKE ALL ON {name} FROM {name}; GRANT SELECT ON {name}_v TO {name}")


def test_a_stored_view_applies_its_tables_policies_or_is_refused(secure, maker):
    name, continuous = maker.name, "WITH (timescaledb.continuous) AS SELECT time_bucket('5 minutes', time)"
    restrict(secure, name)
    secure.sql(f"""CREATE MATERIALIZED VIEW {name}_t {continuous}, turbine, sum(kw) AS kw FROM {name} GROUP BY 1, 2;
        CREATE MATERIALIZED VIEW {name}_s {continuous}, site, sum(kw) AS kw FROM {name} GROUP BY 1, 2;
        CREATE VIEW {name}_v AS TABLE {name}; CREATE MATERIALIZED VIEW {name}_m AS TABLE {name}_v;
        CREATE VIEW {name}_w AS TABLE {name}_m; GRANT ALL ON {name}_t, {name}_s, {name}_m, {name}_w TO {name}""")
    for _ in ["computed", "stored"]:
        assert maker.run("postgres", f"SELECT sum(kw) FROM {name}_t") == [(2190,)]
        for statement in [*(f"SELECT sum(kw) FROM {name}_{it}" for it in "smw"), f"DELETE FROM {name}_t"]:
            with refused("42501"):
                maker.run("postgres", statement)
        secure.sql(f"REFRESH MATERIALIZED VIEW {name}_t; REFRESH MATERIALIZED VIEW {name}_s")


def test_a_change_reaches_prepared_statements_and_pinned_snapshots_and_binds_a_reader(secure, maker):
    name, count = maker.name, f"SELECT count(*) FROM {maker.name}"
    secure.sql(f"{FLEET.format(name)}; GRANT writer TO {name}")
    with maker.postgres() as connection:
        pin = connection.execute("SELECT trefoil_snapshot()").fetchone()[0]
        connection.execute(f"SET trefoil.snapshot = {pin}")
        for change, rows in [
            (f"CREATE POLICY own ON {name} USING (site = current_user OR turbine = 't1')", 240),
            (f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY", 20),
            (f"BEGIN; DROP POLICY own ON {name}; ROLLBACK", 20),
            (f"CREATE POLICY staff ON {name} TO reader USING (true)", 240),
            (f"DROP POLICY staff ON {name}; INSERT INTO {name} VALUES (now(), '{name}', 'x', 0, 1)", 20),
        ]:
            secure.sql(change)
            assert connection.execute(count, prepare=True).fetchone()[0] == rows, change
    assert maker.run("postgres", count) == [(21,)]


def test_no_error_plan_or_system_table_tells_of_a_hidden_row(secure, maker):
    name = maker.name
    restrict(secure, name)
    secure.sql(f"CREATE POLICY others ON {name} TO trefoil USING (turbine = 't7')")
    trap = "(CASE WHEN turbine = 't1' THEN '1' ELSE turbine END)::int = 1"
    long_list = ", ".join(f"'x{number}'" for number in range(30_000))
    many_tests = " AND ".join(f"length(turbine) <> {number}" for number in range(10, 40))
    for condition in [trap, "1 / (kw - 700) < 1", f"{trap} AND turbine NOT IN ({long_list})", f"{many_tests} AND {trap}"]:
        assert maker.run("postgres", f"SELECT count(*) FROM {name} WHERE {condition}") == [(20,)]
    assert "filter: turbine in ('t1')" in str(maker.run("postgres", f"EXPLAIN ANALYZE SELECT * FROM {name}"))
    for table in ["tables", "replicas"]:
        assert not maker.run("postgres", f"SELECT * FROM system.{table}")
    for table in ["problems", "trash", "nodes", "users", "audit"]:
        with refused("42501"):
            maker.run("postgres", f"SELECT * FROM system.{table}")
    assert maker.run("postgres", "SELECT policyname, qual FROM pg_policies") == [("own", "turbine = 't1'")]
    asks = f"SELECT has_table_privilege('{name}', 'select') AS a, has_table_privilege('{name}', 'insert') AS b"
    assert maker.run("postgres", asks) == [(True, False)]
    secure.sql(f"GRANT reader TO {name}")
    with refused("42501"):
        maker.http("/metrics")


@pytest.mark.parametrize("way", WAYS_TO_WRITE)
def test_a_write_needs_a_grant_and_stays_within_the_policies(secure, maker, way):
    name = maker.name
    secure.sql(f"{TABLE.format(name)}; GRANT SELECT, DELETE ON {name} TO {name}")
    for change in [
        f"GRANT INSERT ON {name} TO {name}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY",
        f"CREATE POLICY own ON {name} FOR INSERT WITH CHECK (tag = 'mine')",
    ]:
        with refused("42501"):
            maker.write(way, name, "mine")
        secure.sql(change)
    maker.write(way, name, "mine")
    with refused("42501"):
        maker.write(way, name, "theirs")
    assert secure.sql(f"SELECT tag FROM {name}") == [("mine",)]


def test_updates_and_deletions_touch_only_the_users_rows(secure, maker):
    name = maker.name
    restrict(secure, name)
    changes = [f"UPDATE {name} SET kw = 0", f"DELETE FROM {name} WHERE time > '2026-03-01 00:04'"]
    for statement in [*changes, "CREATE TABLE mine (n int)", f"DROP POLICY own ON {name}"]:
        with refused("42501"):
            maker.run("postgres", statement)
    secure.sql(f"GRANT ALL PRIVILEGES ON TABLE {name} TO {name}")
    maker.run("postgres", ";".join(changes))
    secure.sql(f"CREATE POLICY look ON {name} FOR SELECT USING (true)")
    for statement in [*changes, f"TRUNCATE {name}", f"GRANT SELECT ON {name} TO PUBLIC"]:
        with refused("42501"):
            maker.run("postgres", statement)
    assert secure.sql(f"SELECT count(*), sum(kw) FROM {name}") == [(225, 134280 - 2190)]


def test_a_condition_that_could_change_its_meaning_is_refused(secure, maker):
    name = maker.name
    restrict(secure, name)
    for condition in [
        *("kw > 0", "time > now()", "upper(turbine) = 'T1'", "turbine LIKE '%1'", "site = turbine"),
        *(f"turbine = (SELECT min(turbine) FROM {name})", "site = current_setting('app.site')"),
        "site = current_user AND unit = 1",
    ]:
        with refused("0A000"):
            secure.sql(f"CREATE POLICY p ON {name} USING ({condition})")
    for statement, state in [
        (f"CREATE POLICY p ON {name} AS RESTRICTIVE USING (true)", "0A000"),
        (f"CREATE POLICY own ON {name} USING (true)", "42710"),
        (f"DROP POLICY p ON {name}", "42704"),
        (f"GRANT DELETE (kw) ON {name} TO {name}", "0A000"),
        (f"GRANT SELECT ON {name} TO nobody_at_all", "42704"),
    ]:
        with refused(state):
            secure.sql(statement)


def test_rights_come_back_from_a_backup_and_do_not_pass_to_a_new_user_of_the_name(secure, maker, tmp_path):
    name, count = maker.name, f"SELECT count(*) FROM {maker.name}"
    restrict(secure, name)
    trefoil("backup", "--url", secure.url, tmp_path / "place")
    secure.sql(f"ALTER TABLE {name} DISABLE ROW LEVEL SECURITY; DROP TABLE {name}")
    secure.sql(f"RESTORE FROM '{tmp_path}/place' WITH (table = '{name}')")
    assert eventually(lambda: maker.run("postgres", count)) == [(20,)]
    secure.sql(f"DROP USER {name}; CREATE USER {name} PASSWORD '{maker.password}'")
    with refused("42501"):
        maker.run("postgres", count)


def test_a_stored_view_is_not_opened_by_an_old_snapshot_or_by_a_new_table_of_its_sources_name(secure, maker):
    name, count = maker.name, f"SELECT n FROM {maker.name}_m"
    restrict(secure, name, "true")
    secure.sql(f"CREATE MATERIALIZED VIEW {name}_m AS SELECT count(*) AS n FROM {name}")
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}")
    with maker.postgres() as connection:
        connection.execute(f"SET trefoil.snapshot = {secure.value('SELECT trefoil_snapshot()')}")
        secure.sql(f"REFRESH MATERIALIZED VIEW {name}_m")
        secure.sql(f"GRANT INSERT ON {name} TO {name}")
        assert connection.execute(count).fetchall() == [(240,)]
        secure.sql(f"REVOKE ALL ON {name}_m FROM {name}")
        with refused("42501"):
            connection.execute(count)
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}; DROP POLICY own ON {name}")
    for statement in [f"DROP TABLE {name} CASCADE", FLEET.format(name), f"RESTORE TABLE {name}_m"]:
        secure.sql(statement)
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}")
    with refused("42501"):
        maker.run("postgres", count)
    secure.sql(f"ALTER TABLE {name}_m DISABLE ROW LEVEL SECURITY")
    assert maker.run("postgres", count) == [(240,)]


def test_a_stored_view_is_not_opened_by_replacing_the_view_that_filled_it(secure, maker):
    name = maker.name
    restrict(secure, name)
    secure.sql(f"CREATE VIEW {name}_v AS SELECT kw FROM {name}; CREATE MATERIALIZED VIEW {name}_m AS TABLE {name}_v")
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}; CREATE OR REPLACE VIEW {name}_v AS SELECT 1::float8 AS kw")
    with refused("42501"):
        maker.run("postgres", f"TABLE {name}_m")
    secure.sql(f"ALTER TABLE {name}_m DISABLE ROW LEVEL SECURITY; DROP VIEW {name}_v CASCADE")


def test_insert_alone_changes_no_row_of_an_ordinary_table(secure, maker):
    name = maker.name
    secure.sql(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); GRANT INSERT ON {name} TO {name}")
    maker.run("postgres", f"INSERT INTO {name} VALUES (1, 1)")
    with refused("42501"):
        maker.run("postgres", f"INSERT INTO {name} VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n")


def test_migrate_leaves_out_no_hidden_table_in_silence(secure, maker, up):
    restrict(secure, maker.name)
    secure.sql(f"ALTER USER {maker.name} PASSWORD '{secure.password}'")
    source = secure.url.replace("//trefoil:", f"//{maker.name}:")
    assert "the source hides some" in trefoil("migrate", "--from", source, "--url", up(1).url, check=False).stderr


def test_a_stored_view_that_is_restored_alone_goes_by_the_policies_in_its_backup(secure, maker, tmp_path):
    name, count = maker.name, f"SELECT n FROM {maker.name}_m"
    restrict(secure, name)
    secure.sql(f"CREATE VIEW {name}_v AS SELECT * FROM {name}")
    secure.sql(f"CREATE MATERIALIZED VIEW {name}_m AS SELECT count(*) AS n FROM {name}_v")
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}")
    trefoil("backup", "--url", secure.url, tmp_path / "place")
    secure.sql(f"DROP TABLE {name} CASCADE")
    secure.sql(f"{FLEET.format(name)}; CREATE VIEW {name}_v AS SELECT * FROM {name}")
    secure.sql(f"RESTORE FROM '{tmp_path}/place' WITH (table = '{name}_m')")
    secure.sql(f"GRANT SELECT ON {name}_m TO {name}")
    with refused("42501"):
        maker.run("postgres", count)
    secure.sql(f"ALTER TABLE {name}_m DISABLE ROW LEVEL SECURITY")
    assert maker.run("postgres", count) == [(240,)]

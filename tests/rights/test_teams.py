"""Roles have members, and users who are no admins build in the schemas that they are given, and nowhere else."""

import pytest

from harness import wait_until
from harness.clients import Refused
from harness.steps.backup import backup, restore
from harness.steps.users import new_user, refused


class Team:
    """A role that may read the table `r`, and build in the schema `work`. All three have its name in theirs."""

    def __init__(self, cluster):
        self.cluster, self.ada, self.bob, self.stranger = cluster, *(new_user(cluster) for _ in range(3))
        self.names = {it: f"{it}_{self.ada.name}" for it in ["team", "work", "r"]}
        self.names |= {"ada": self.ada.name, "bob": self.bob.name, "stranger": self.stranger.name}
        self.admin("""CREATE ROLE {team}; GRANT {team} TO {ada}, {bob}; CREATE SCHEMA {work};
            CREATE TABLE {r} (time timestamptz, site text, kw float8, price float8, PRIMARY KEY (time, site));
            INSERT INTO {r} VALUES ('2026-01-01', 'a', 1, 9), ('2026-01-01', 'b', 2, 9);
            GRANT SELECT ON {r} TO {team}; GRANT USAGE, CREATE ON SCHEMA {work} TO {team}""")

    def admin(self, sql):
        return self.cluster.sql(sql.format(**self.names))

    def run(self, user, sql):
        with user.postgres() as connection:
            cursor = connection.execute(sql.format(**self.names))
            while cursor.nextset():
                pass
            return cursor.description and cursor.fetchall()

    def denies(self, user, *statements):
        for sql in statements:
            with refused("42501"):
                self.run(user, sql)
                pytest.fail(f"allowed: {sql}")


@pytest.fixture
def t(shared_secure_cluster):
    return Team(shared_secure_cluster)


def test_a_member_has_the_rights_of_its_teams_until_it_leaves(t):
    t.admin("CREATE ROLE {team}_all IN ROLE writer; GRANT {team}_all TO {team}")
    t.run(t.ada, "DELETE FROM {r} WHERE site = 'b'")
    with refused("22023"):
        t.admin("GRANT {ada} TO {team}_all")
    t.admin("DROP ROLE {team}_all")
    t.denies(t.ada, "DELETE FROM {r}", "GRANT {team} TO {stranger}")
    assert t.run(t.ada, "SELECT pg_has_role('{team}', 'member'), pg_has_role('{bob}', 'member')") == [(True, False)]
    with t.ada.postgres() as open_one:
        assert open_one.execute("SELECT sum(kw) FROM {r}".format(**t.names)).fetchone() == (1,)
        t.admin("REVOKE {team} FROM {ada}")
        with refused("42501"):
            open_one.execute("SELECT sum(kw) FROM {r}".format(**t.names))


def test_a_policy_for_a_team_holds_for_its_members_also_through_their_own_views(t):
    t.admin("CREATE POLICY a ON {r} TO {team} USING (site = 'a'); ALTER TABLE {r} ENABLE ROW LEVEL SECURITY")
    t.run(t.ada, "CREATE VIEW {work}.v AS TABLE {r}; CREATE TABLE {work}.c AS TABLE {r}")
    assert t.run(t.ada, "SELECT site FROM {work}.v UNION ALL SELECT site FROM {work}.c") == [("a",), ("a",)]


def test_an_owner_does_anything_with_its_own_and_nothing_with_others(t):
    t.run(t.ada, """CREATE TABLE {work}.x (id int PRIMARY KEY, n int); INSERT INTO {work}.x VALUES (1, 1);
        CREATE MATERIALIZED VIEW {work}.m AS SELECT sum(kw) FROM {r}; CREATE VIEW {work}.v AS TABLE {work}.x""")  # fmt: skip
    for own in ["REFRESH MATERIALIZED VIEW {work}.m", "ALTER TABLE {work}.x ADD z int DEFAULT 3", "COMMENT ON TABLE {work}.x IS 'x'",
                "CREATE OR REPLACE VIEW {work}.v AS TABLE {work}.x", "GRANT SELECT ON {work}.v TO {stranger}"]:  # fmt: skip
        t.denies(t.bob, own)
        t.run(t.ada, own)
    assert t.run(t.stranger, "TABLE {work}.v") == [(1, 1, 3)]
    t.denies(t.bob, "TABLE {work}.x", "DROP TABLE {work}.x CASCADE", "DROP VIEW {work}.v", "ALTER TABLE {work}.x OWNER TO {bob}")
    t.denies(
        t.ada,
        *["DROP TABLE {r}", "ALTER TABLE {r} ADD n int", "ALTER TABLE {r} ALTER kw TYPE real", "CREATE INDEX ON {r} (kw)"],
        *["GRANT SELECT ON {r} TO {stranger}", "SELECT add_retention_policy('{r}', '1 day')", "SELECT drop_chunks('{r}', now())"],
        *["CREATE TABLE mine (n int)", "ALTER TABLE {work}.x SET SCHEMA public", "CREATE SCHEMA mine", "DROP SCHEMA {work} CASCADE"],
        *["GRANT CREATE ON SCHEMA {work} TO {stranger}", "ALTER SCHEMA {work} OWNER TO {ada}", "ALTER TABLE {work}.x OWNER TO {bob}"],
        *["ALTER TABLE {work}.x OWNER TO trefoil", "ALTER DEFAULT PRIVILEGES FOR ROLE trefoil GRANT ALL ON TABLES TO {ada}"],
        "CREATE MATERIALIZED VIEW {work}.d WITH (timescaledb.continuous) AS SELECT time_bucket('1h', time), sum(kw) FROM {r} GROUP BY 1",
    )
    t.run(t.ada, "ALTER TABLE {work}.x OWNER TO {team}")
    assert t.admin("SELECT tableowner FROM pg_tables WHERE schemaname = '{work}'") == [(t.names["team"],)]
    t.run(t.bob, "DROP TABLE {work}.x CASCADE")
    actions = "SELECT kind, action FROM system.audit WHERE user_name = '{ada}'"
    assert ("statement", f"COMMENT ON TABLE {t.names['work']}.x IS 'x'") in t.admin(actions)
    wait_until(lambda: ("denied", "DROP TABLE " + t.names["r"]) in t.admin(actions), "the refusals have been recorded")


def test_a_view_gives_nothing_that_its_owner_has_lost(t):
    t.run(t.ada, """CREATE VIEW {work}.v AS TABLE {r}; CREATE VIEW {work}.w AS TABLE {work}.v;
        CREATE MATERIALIZED VIEW {work}.m AS TABLE {r}; GRANT SELECT ON {work}.w TO {stranger}""")  # fmt: skip
    assert len(t.run(t.stranger, "TABLE {work}.w")) == 2
    t.admin("REVOKE SELECT ON {r} FROM {team}")
    with refused("42501"):
        t.admin("REFRESH MATERIALIZED VIEW {work}.m")
    t.denies(t.ada, "TABLE {work}.v", "TABLE {work}.w", "REFRESH MATERIALIZED VIEW {work}.m", "CREATE VIEW {work}.u AS TABLE {r}")
    t.denies(t.stranger, "TABLE {work}.w")
    with refused("2BP01"):
        t.admin("DROP USER {ada}")
    t.admin("REASSIGN OWNED BY {ada} TO trefoil; DROP USER {ada}")
    assert len(t.run(t.stranger, "TABLE {work}.w")) == 2


def test_a_commit_needs_the_rights_that_its_statements_had(t):
    with t.ada.postgres() as db:
        db.execute("BEGIN; CREATE TABLE {work}.late (n int)".format(**t.names))
        t.admin("REVOKE CREATE ON SCHEMA {work} FROM {team}")
        with refused("42501"):
            db.execute("COMMIT")
    t.admin("GRANT CREATE ON DATABASE trefoil TO {ada}")
    t.run(t.ada, "CREATE SCHEMA {work}_2; CREATE TABLE {work}_2.x (n int); GRANT CREATE ON SCHEMA {work}_2 TO {bob}")
    t.run(t.bob, "CREATE TABLE {work}_2.y (n int)")
    t.run(t.ada, "DROP SCHEMA {work}_2 CASCADE")
    t.admin("CREATE SCHEMA {work}_2")
    t.denies(t.bob, "CREATE TABLE {work}_2.y (n int)")


def test_a_role_that_is_set_owns_and_its_default_privileges_apply(t):
    t.admin("ALTER DEFAULT PRIVILEGES FOR ROLE {team} IN SCHEMA {work} GRANT SELECT ON TABLES TO {stranger}")
    t.run(t.ada, "CREATE TABLE {work}.own AS SELECT 1; SET ROLE {team}; CREATE TABLE {work}.shared AS SELECT 2")
    assert t.run(t.stranger, "TABLE {work}.shared") == t.run(t.bob, "TABLE {work}.shared") == [(2,)]
    t.denies(t.stranger, "TABLE {work}.own", "SET ROLE {team}", "SET ROLE admin")
    t.denies(t.ada, "SET ROLE {team}; TABLE {work}.own", "SET ROLE {bob}")
    ada, team = t.names["ada"], t.names["team"]
    with t.ada.postgres() as db:
        for sql, role in [(f"SET ROLE {team}", team), ("RESET ALL", team), ("BEGIN; RESET ROLE; ROLLBACK", team), ("DISCARD ALL", ada),
                          (f"BEGIN; SET LOCAL ROLE {team}", team), ("COMMIT", ada), (f"SET ROLE {team}", team)]:  # fmt: skip
            db.execute(sql)
            assert db.execute("SELECT current_user, session_user", prepare=False).fetchone() == (role, ada), sql
        t.admin("REVOKE {team} FROM {ada}")
        with refused("42501"):
            db.execute("TABLE {r}".format(**t.names))
        db.execute("RESET ROLE; TABLE {work}.own".format(**t.names))
    for sql in ["SET ROLE {team}; DROP TABLE {r}", "SET ROLE reader; DELETE FROM {r}", "SET ROLE {team}; CREATE USER x"]:
        with refused("42501"):
            t.admin(sql)


def test_a_grant_on_columns_gives_just_those(t):
    t.admin("GRANT SELECT (time, site, kw), UPDATE (kw), INSERT (time, site, kw) ON {r} TO {stranger}; GRANT SELECT (kw) ON {r} TO PUBLIC")
    t.run(t.stranger, "UPDATE {r} SET kw = kw + 1 WHERE site = 'a'; INSERT INTO {r} (time, site, kw) VALUES (now(), 'c', 3)")
    assert t.run(t.stranger, "SELECT count(*), sum(kw) FROM {r}") == [(3, 7)]
    t.denies(
        t.stranger,
        *["TABLE {r}", "SELECT kw FROM {r} WHERE price > 1", "SELECT kw FROM {r} ORDER BY price", "SELECT x.* FROM {r} x"],
        *["SELECT d FROM {r} x (a, b, c, d)", "SELECT 1 FROM {r} NATURAL JOIN (SELECT 9 AS price) p", "COPY {r} TO STDOUT"],
        *["SELECT (SELECT price) FROM {r}", "UPDATE {r} SET kw = price", "UPDATE {r} SET price = 0", "DELETE FROM {r}"],
        *["INSERT INTO {r} VALUES (now(), 'd', 1, 1)", "UPDATE {r} SET site = 'z'", "CREATE TEMP VIEW v AS SELECT price FROM {r}"],
    )
    t.admin("REVOKE SELECT ON {r} FROM {stranger}")
    t.denies(t.stranger, "SELECT site FROM {r}", 'SELECT "stored column 1" FROM {r}')
    t.admin("REVOKE SELECT (kw) ON {r} FROM PUBLIC")
    t.denies(t.stranger, "SELECT kw FROM {r}")


def test_a_reader_has_temporary_tables_and_they_open_no_other(t):
    reader = new_user(t.cluster, "reader")
    own = "CREATE TEMP TABLE picked AS SELECT site FROM {r}; INSERT INTO picked VALUES ('z'); DELETE FROM picked WHERE site = 'a'"
    for user in [reader, t.ada]:
        assert t.run(user, f"{own}; SELECT count(*) FROM picked") == [(2,)]
        t.denies(user, f"{own}; DELETE FROM {{r}}", f"{own}; DROP TABLE {{r}}", f"{own}; CREATE TABLE lasting (n int)")


def test_adding_fields_and_tags_takes_a_right_that_is_less_than_owning(t):
    def send(user, line):
        return user.http("/api/v2/write", line.format(**t.names))

    t.admin("GRANT INSERT ON {r} TO {stranger}")
    with pytest.raises(Refused, match="GRANT EXTEND"):
        send(t.stranger, "{r},site=a gust=1")
    t.admin("GRANT EXTEND ON {r} TO {stranger}")
    send(t.stranger, "{r},site=a,boom=n gust=1i")
    writer = new_user(t.cluster, "writer")
    send(writer, "{r},site=a,mast=m gust=1.5,hz=50")
    with pytest.raises(Refused, match="GRANT CREATE on schema public"):
        send(writer, "{r}_new,site=a kw=1")
    t.admin(f"GRANT CREATE ON SCHEMA public TO {writer.name}")
    send(writer, "{r}_new,site=a kw=1")
    for user in [t.stranger, writer]:
        t.denies(user, "ALTER TABLE {r} DROP gust", "ALTER TABLE {r} ADD n int DEFAULT 1", "ALTER TABLE {r} ALTER kw TYPE int")


def test_a_backup_carries_teams_owners_and_rights_on_schemas(up, tmp_path):
    first, second = up(1, secure=True), up(1, secure=True)
    first.sql("CREATE ROLE team; CREATE USER ada IN ROLE team; CREATE SCHEMA work AUTHORIZATION team")
    first.sql("SET ROLE ada; CREATE TABLE work.own AS SELECT 1 AS n")
    backup(first, tmp_path / "backups")
    restore(second, tmp_path / "backups")
    second.sql("SET ROLE ada; UPDATE work.own SET n = 2; CREATE TABLE work.more (n int); DROP TABLE work.own")


@pytest.mark.parametrize("order", [1, -1])
def test_no_change_of_a_type_undoes_a_confirmed_revoke(t, order):
    t.admin("GRANT SELECT (price) ON {r} TO {stranger}")
    waiting, prompt = ["ALTER TABLE {r} ALTER price TYPE real", "REVOKE SELECT (price) ON {r} FROM {stranger}"][::order]
    with t.cluster.connect() as db:
        db.execute("BEGIN; " + waiting.format(**t.names))
        t.admin(prompt)
        with refused("42P01" if order == 1 else "42703"):
            db.execute("COMMIT")
    t.admin(waiting)
    t.denies(t.stranger, "SELECT price FROM {r}")


@pytest.mark.parametrize("other", ["ALTER TABLE {r} ADD more int", "GRANT SELECT (kw) ON {r} TO {stranger}", "ALTER TABLE {r} ALTER kw TYPE real"])
def test_a_columns_revoke_commits_beside_other_changes_of_its_table(t, other):
    t.admin("GRANT SELECT (price) ON {r} TO {stranger}")
    with t.cluster.connect() as db:
        db.execute("BEGIN; REVOKE SELECT (price) ON {r} FROM {stranger}".format(**t.names))
        t.admin(other)
        db.execute("COMMIT")
    t.denies(t.stranger, "SELECT price FROM {r}")


def test_a_columns_grant_is_not_lost_to_a_change_of_its_type(t):
    with t.cluster.connect() as db:
        db.execute("BEGIN; GRANT SELECT (price) ON {r} TO {stranger}".format(**t.names))
        t.admin("ALTER TABLE {r} ALTER price TYPE real")
        with refused("42703"):
            db.execute("COMMIT")

"""A write changes only the rows and the values that its user may, and its refusals are on record."""

import pytest
from psycopg.errors import InsufficientPrivilege, SerializationFailure

from harness import wait_until
from harness.clients import TABLE, WAYS_TO_WRITE, Refused
from harness.steps.users import new_user, refused


@pytest.fixture
def secure(shared_secure_cluster):
    return shared_secure_cluster


@pytest.fixture
def user(secure):
    """One who may only append to the table of its name."""
    user = new_user(secure)
    secure.sql(f"{TABLE.format(user.name)}; GRANT INSERT ON {user.name} TO {user.name}")
    return user


@pytest.mark.parametrize("way", WAYS_TO_WRITE)
def test_insert_alone_repeats_a_reading_but_changes_none(secure, user, way):
    name = user.name
    for _ in range(2):
        user.write(way, name, "a")
    secure.sql(f"UPDATE {name} SET value = 7")
    with refused("42501"):
        user.write(way, name, "a")
    assert secure.sql(f"SELECT value FROM {name}") == [(7,)]
    secure.sql(f"GRANT UPDATE ON {name} TO {name}")
    user.write(way, name, "a")
    assert secure.sql(f"SELECT value FROM {name}") == [(1,)]


def test_nor_does_its_commit_change_one_that_has_come_meanwhile(secure, user):
    insert = f"INSERT INTO {user.name} VALUES ('2026-01-01', '{{}}', {{}})".format
    secure.sql(f"GRANT SELECT, DELETE ON {user.name} TO {user.name}")
    with user.postgres() as connection:
        connection.execute(f"BEGIN; DELETE FROM {user.name} WHERE time < '2020-01-01'; {insert('a', 1)}")
        secure.sql(insert("a", 7))
        with pytest.raises((InsufficientPrivilege, SerializationFailure)):
            connection.execute("COMMIT")
    assert secure.sql(f"SELECT value FROM {user.name}") == [(7,)]


def test_a_reading_is_overwritten_only_within_the_policies_for_update(secure, user):
    name, insert = user.name, f"INSERT INTO {user.name} VALUES ('2026-01-01', '{{}}', {{}}) {{}}"
    secure.sql(f"""{insert.format("a", 7, "")}; {insert.format("b", 7, "")}; GRANT UPDATE ON {name} TO {name};
        CREATE POLICY adds ON {name} FOR INSERT WITH CHECK (true); CREATE POLICY mends ON {name} FOR UPDATE USING (tag = 'a');
        ALTER TABLE {name} ENABLE ROW LEVEL SECURITY""")
    for clause in ["", "ON CONFLICT (time, tag) DO UPDATE SET value = excluded.value"]:
        user.run("postgres", insert.format("a", "NULL", clause))
        with refused("42501"):
            user.run("postgres", insert.format("b", "NULL", clause))
    user.run("postgres", insert.format("b", 8, "ON CONFLICT DO NOTHING"))
    assert secure.sql(f"SELECT value FROM {name} ORDER BY tag") == [(None,), (7,)]


def test_a_line_outside_the_policies_is_refused_by_itself(secure, user):
    name = user.name
    secure.sql(f"CREATE POLICY own ON {name} USING (tag = 'own'); ALTER TABLE {name} ENABLE ROW LEVEL SECURITY")
    with pytest.raises(Refused, match="line 1: a row violates.*1 of 2 points were saved"):
        user.http("/api/v2/write", f"{name},tag=other value=1\n{name},tag=own value=2")
    assert secure.sql(f"SELECT tag FROM {name}") == [("own",)]


@pytest.mark.parametrize("statement", ["TABLE {}", "TABLE system.users", "INSERT INTO {} VALUES (now(), 'a', 1)"])
def test_a_refusal_by_a_grant_or_a_policy_is_recorded(secure, user, statement):
    secure.sql(f"ALTER TABLE {user.name} ENABLE ROW LEVEL SECURITY")
    with refused("42501"):
        user.run("postgres", statement.format(user.name))
    query = "SELECT count(*) FROM system.audit WHERE kind = 'denied' AND user_name = %s"
    wait_until(lambda: secure.value(query, [user.name]), "the refusal is on record")

"""A column whose adding was rolled back leaves its room to another."""

import pytest


@pytest.fixture
def db(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE widened (k int PRIMARY KEY); INSERT INTO widened VALUES (1)")
        yield connection
    shared_cluster.sql("DROP TABLE widened")


def shown(db):
    cursor = db.execute("TABLE widened")
    return list(zip([it.name for it in cursor.description], cursor.fetchone(), strict=True))


@pytest.mark.parametrize("undo", ["ROLLBACK", "INSERT INTO widened VALUES (2, 1); ROLLBACK", "ROLLBACK TO here; COMMIT"])
def test_columns_that_were_rolled_back_leave_their_room(db, undo):
    add = "ALTER TABLE widened " + ", ".join(f"ADD s{at} float8" for at in range(130))
    for _ in range(3):
        db.execute(f"BEGIN; SAVEPOINT here; {add}; {undo}")
    db.execute(add)
    assert shown(db) == [("k", 1), *((f"s{at}", None) for at in range(130))]


def test_a_new_column_comes_last_and_has_no_values_of_another(db):
    db.execute("BEGIN; ALTER TABLE widened ADD b int, ADD a text; ROLLBACK")
    db.execute("BEGIN; ALTER TABLE widened ADD a text; UPDATE widened SET a = 'x'; COMMIT")
    db.execute("ALTER TABLE widened ADD b int")
    assert shown(db) == [("k", 1), ("a", "x"), ("b", None)]
    db.execute("ALTER TABLE widened DROP a, DROP b")
    db.execute("ALTER TABLE widened ADD a text")
    assert shown(db) == [("k", 1), ("a", None)]


def test_nor_has_it_those_that_were_rolled_back(db):
    db.execute("BEGIN; ALTER TABLE widened ADD a int; UPDATE widened SET a = 7")
    db.execute("TABLE widened; ROLLBACK")
    db.execute("ALTER TABLE widened ADD a int")
    assert shown(db) == [("k", 1), ("a", None)]


def test_nor_is_it_stored_under_the_name_of_another(db):
    db.execute("BEGIN; ALTER TABLE widened ADD power int; ROLLBACK")
    db.execute("ALTER TABLE widened ADD wind int")
    assert "power" not in str(db.execute("EXPLAIN SELECT sum(wind) FROM widened").fetchall())

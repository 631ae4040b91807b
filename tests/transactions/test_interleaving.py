"""Connections write, fail, cancel and replace definitions all at once, and the rows are what their replies said.

Each change has a group of rows to itself, so that one of unknown outcome leaves no other in doubt.
"""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually

WRITERS, CHANGES = 4, 40
BEFORE = [(1, 10), (2, 20)]
#: Statements that are all or nothing together, and the rows that they leave.
WRITES = [
    (["INSERT INTO {t} (g, k, v) VALUES ({g}, 3, 30), ({g}, 4, 40)"], [*BEFORE, (3, 30), (4, 40)]),
    (["INSERT INTO {t} (g, k, v) VALUES ({g}, 2, 0), ({g}, 3, 30) ON CONFLICT DO NOTHING"], [*BEFORE, (3, 30)]),
    (["INSERT INTO {t} (g, k, v) SELECT g, k + 2, v FROM {t} WHERE g = {g}"], [*BEFORE, (3, 10), (4, 20)]),
    (["UPDATE {t} SET v = v + 1 WHERE g = {g}"], [(1, 11), (2, 21)]),
    (["DELETE FROM {t} WHERE g = {g} AND v = 10"], [(2, 20)]),
    (["DELETE FROM {t} WHERE g = {g}", "INSERT INTO {t} (g, k, v) VALUES ({g}, 1, 12)"], [(1, 12)]),
    (["DELETE FROM {t} WHERE g = {g} AND k = 1", "UPDATE {t} SET v = 22 WHERE g = {g}"], [(2, 22)]),
]
DEFINITIONS = [
    "ALTER TABLE {t} ADD w int; UPDATE {t} SET w = v; ALTER TABLE {t} DROP v; ALTER TABLE {t} RENAME w TO v",
    "ALTER TABLE {t} RENAME TO old; {create}; INSERT INTO {t} SELECT g, k, v FROM old; DROP TABLE old",
]
CREATE = "CREATE TABLE {} (g int, k int, v int, PRIMARY KEY (g, k))".format


@contextlib.contextmanager
def perhaps_stopped(connection, rng):
    how, delay = rng.choice(["not", "not", "time-out", "cancel"]), rng.choice([1, 3, 10, 30, 100])
    connection.execute(f"SET statement_timeout = {delay if how == 'time-out' else 0}")
    cancel = threading.Timer(delay / 1000, connection.cancel if how == "cancel" else int)
    cancel.start()
    try:
        yield
    finally:
        cancel.cancel()
        cancel.join()


def change(connection, rng, table, group):
    """Returns the rows that the replies allow the group to have."""
    texts, after = rng.choice(WRITES)
    end = rng.choice(["COMMIT", "COMMIT", "ROLLBACK", "SELECT 1 / 0"])
    is_one_message = rng.random() < 0.4
    steps = [text.format(t=table, g=group if is_one_message else "%(g)s") for text in texts]
    if is_one_message:
        steps = ["; ".join(steps + [end] * (end != "COMMIT"))]
    elif len(steps) > 1 or end != "COMMIT":
        steps = ["BEGIN", *steps, end]
    failures = []
    try:
        with perhaps_stopped(connection, rng):
            for step in steps:
                connection.execute(step, {"g": group} if "%" in step else None, prepare="%" in step)
    except psycopg.Error as error:
        failures.append(error)
    while connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
        assert not connection.closed
        try:
            connection.execute("ROLLBACK")
        except psycopg.Error as error:
            failures.append(error)
    assert not [error for error in failures if error.sqlstate in (None, "XX000")]
    if any(error.sqlstate == "40003" for error in failures):
        return [BEFORE, after]
    return [after] if end == "COMMIT" and not failures else [BEFORE]


@pytest.mark.parametrize("seed", [1, 2])
def test_the_rows_are_what_the_replies_said(cluster, seed):
    for table in "ab":
        cluster.sql(CREATE(table))
        groups = f"generate_series(0, {WRITERS * CHANGES - 1}) g, generate_series(1, 2) k"
        cluster.sql(f"INSERT INTO {table} SELECT g, k, 10 * k FROM {groups}")
    allowed, done = {}, threading.Event()

    def write(writer):
        rng = random.Random(f"{seed} {writer}")
        with cluster.nodes[writer % 3].connect() as connection:
            for group in range(writer * CHANGES, (writer + 1) * CHANGES):
                table = rng.choice("ab")
                allowed[table, group] = change(connection, rng, table, group)

    def redefine():
        rng, commits = random.Random(seed), 0
        with cluster.connect() as connection:
            for _ in range(60):
                table, end = rng.choice("ab"), rng.choice(["COMMIT", "COMMIT", "ROLLBACK"])
                try:
                    for step in ["BEGIN", *rng.choice(DEFINITIONS).format(t=table, create=CREATE(table)).split(";"), end]:
                        connection.execute(step, prepare=False)
                    commits += end == "COMMIT"
                except psycopg.Error as error:
                    assert error.sqlstate in ("40001", "40P01"), error
                    connection.execute("ROLLBACK")
                if done.wait(0.1) and commits:
                    break
        return commits

    with ThreadPoolExecutor(WRITERS + 1) as pool:
        redefining = pool.submit(redefine)
        try:
            list(pool.map(write, range(WRITERS)))
        finally:
            done.set()
        assert redefining.result() > 0
    assert any(BEFORE not in rows for rows in allowed.values())
    for table in "ab":
        stored = eventually(lambda table=table: cluster.sql(f"SELECT g, k, v FROM {table} ORDER BY g, k"))
        for group in range(WRITERS * CHANGES):
            assert [(k, v) for g, k, v in stored if g == group] in allowed.get((table, group), [BEFORE]), (table, group)
    cluster.verify()

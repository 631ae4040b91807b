"""Random scripts of three connections get PostgreSQL's reply to each statement.

The connections take turns. In a round each writes only keys of its own, so that none waits, and reads all.
`SCRIPT_SEEDS=100-200` runs other seeds.
"""

import contextlib
import itertools
import os
import random

import psycopg
import pytest

from harness.workloads import SMALL_BUFFER

CONNECTIONS, KEYS, ROUNDS = 3, 18, 8
FIRST_SEED, LAST_SEED = map(int, os.environ.get("SCRIPT_SEEDS", "0-3").split("-"))
SERIES = "(k int, v int, time timestamptz, note text, PRIMARY KEY (time, k))"
#: The columns, the key, and the options that only Trefoil gets.
TABLES = {
    "keyed": ("(k int PRIMARY KEY, v int, time timestamptz, note text)", "k", "WITH (shards = 2)"),
    "keyless": ("(k int, v int, time timestamptz, note text)", None, ""),
    "replacing": (SERIES, "time, k", "WITH (shards = 2, time_window = '1 day')"),
    "refusing": (SERIES, "time, k", "WITH (on_duplicate = 'error')"),
}
COLUMNS = "(k, v, time, note)"
DEFINITIONS = """SELECT table_name, column_name FROM information_schema.columns
    WHERE table_schema = current_schema() ORDER BY table_name, ordinal_position"""


class Writer:
    """The statements of one connection in one round."""

    def __init__(self, draw, values, number, keys, is_alone):
        self.draw, self.values, self.keys, self.is_alone = draw, values, keys, is_alone
        self.own = f"own{number}"

    def rows(self):
        # A long note fills the small buffer.
        note = self.draw.choice(["", "", self.draw.randbytes(600).hex()])
        keys = self.draw.sample(self.keys, self.draw.randint(1, 3))
        return [(k, next(self.values), f"2026-03-0{1 + k // 3 % 3}Z", note) for k in keys]

    def rule(self, table):
        upserts = ["excluded.v", f"coalesce({table}.v, excluded.v)"]
        rules = [f"ON CONFLICT ({TABLES[table][1]}) DO UPDATE SET v = {it}" for it in upserts] + ["ON CONFLICT DO NOTHING"]
        return self.draw.choice({"keyless": [""], "replacing": rules}.get(table, [*rules, ""]))

    def write(self):
        draw = self.draw
        table, other = draw.sample(list(TABLES), 2)
        some = f"k IN ({', '.join(map(str, draw.sample(self.keys, draw.randint(1, 4))))})"
        insert = f"INSERT INTO {table} {COLUMNS} VALUES {', '.join(map(str, self.rows()))} {self.rule(table)}"
        copied = f"SELECT k, max(v) + {next(self.values)}000, max(time), '' FROM {other} WHERE {some} AND v < 9999 GROUP BY k"
        return draw.choice(
            [
                *[insert] * 6,
                f"INSERT INTO {table} {COLUMNS} {copied} {self.rule(table)}",
                *[f"UPDATE {table} SET v = v + 10000 WHERE {some}"] * 2,
                f"UPDATE {table} SET v = NULL, note = 'cleared' WHERE {some} AND v % 2 = 0",
                f"UPDATE {table} SET v = 10000 + (SELECT count(*) FROM {other}) WHERE {some}",
                f"UPDATE {table} SET v = v + 20000 / (k - {draw.choice(self.keys)}) * 10000 % 30000 WHERE {some}",
                f"DELETE FROM {table} WHERE {some}",
                f"DELETE FROM {table} WHERE {some} AND time < '2026-03-02Z'",
                f"DELETE FROM {table} WHERE {some} AND v % 3 <> 0",
                f"DELETE FROM {table} WHERE {some} AND k IN (SELECT k FROM {other})",
            ]
        )

    def copy(self):
        table = self.draw.choice(["keyed", "keyless", "refusing"])
        lines = ["\t".join(map(str, row)) for row in self.rows()] + ["x\tx\tx\tx"] * (self.draw.random() < 0.2)
        return f"COPY {table} {COLUMNS} FROM STDIN", "\n".join(lines) + "\n"

    def query(self):
        table, other = self.draw.sample(list(TABLES), 2)
        return self.draw.choice(
            [
                *[look_at(table)] * 3,
                f"SELECT count(*), count(v), sum(v), max(time) FROM {table}",
                f"SELECT time, count(*), min(v) FROM {table} GROUP BY 1 ORDER BY 1",
                f"SELECT v FROM {table} WHERE k = {self.draw.randrange(KEYS)} ORDER BY v",
                f"SELECT DISTINCT k FROM {table} ORDER BY k",
                f"SELECT count(*), sum(a.v - b.v) FROM {table} a JOIN {other} b USING (k)",
                "TABLE totals ORDER BY 1",
            ]
        )

    def definition(self):
        own, table = self.own, self.draw.choice(list(TABLES))
        shared = [
            f"TRUNCATE {table}",
            f"DELETE FROM {table}",
            f"ALTER TABLE {table} ADD IF NOT EXISTS w int; UPDATE {table} SET w = v WHERE k % 2 = 0",
            f"ALTER TABLE {table} DROP IF EXISTS w",
            f"ALTER TABLE {table} ADD x int; UPDATE {table} SET x = k; ALTER TABLE {table} DROP IF EXISTS w; "
            f"ALTER TABLE {table} RENAME x TO w",
            f"ALTER TABLE {table} RENAME TO away; DELETE FROM away WHERE k % 5 = 0; ALTER TABLE away RENAME TO {table}",
        ]
        private = [
            f"CREATE TABLE IF NOT EXISTS {own} (k int, v int)",
            f"DROP TABLE IF EXISTS {own}; CREATE TABLE {own} AS SELECT k, v FROM {table}",
            f"DROP TABLE IF EXISTS {own}",
            f"INSERT INTO {own} (k, v) SELECT k, v FROM {table}",
            f"ALTER TABLE {own} ADD IF NOT EXISTS w int; UPDATE {own} SET w = k",
            f"DELETE FROM {own} WHERE k % 2 = 0",
            f"TRUNCATE {own}",
            f"TABLE {own} ORDER BY 1, 2",
        ]
        return self.draw.choice(private + shared * 2 * self.is_alone)

    def statement(self):
        kinds = [self.write, self.query, self.definition, self.copy, self.message, lambda: "SELECT 1 / 0"]
        return self.draw.choices(kinds, [10, 8, 3 + 4 * self.is_alone, 1, 1, 0.3])[0]()

    def message(self):
        return "; ".join([self.write(), self.write(), self.draw.choice([self.query(), self.write(), "SELECT 1 / 0"])])

    def transaction(self, levels):
        draw = self.draw
        if draw.random() < 0.25:
            yield self.statement()
            return
        yield f"BEGIN ISOLATION LEVEL {draw.choice(levels)}; SAVEPOINT a"
        yield self.query() if draw.random() < 0.5 else self.write()
        controls = ["SAVEPOINT a", "SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE b"]
        for _ in range(draw.randint(1, 10)):
            yield draw.choice(controls) if draw.random() < 0.25 else self.statement()
        yield draw.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"])


def look_at(table):
    return f"TABLE {table} ORDER BY 1, 2, 4"


def reply(connection, statement):
    try:
        cursor = connection.cursor()
        if isinstance(statement, tuple):
            with cursor.copy(statement[0]) as copy:
                copy.write(statement[1])
            return cursor.rowcount
        cursor.execute(statement)
        replies = []
        while True:
            replies.append((cursor.statusmessage, cursor.fetchall() if cursor.description else None))
            if not cursor.nextset():
                return replies
    except psycopg.Error as error:
        connection.last_error = error
        return error.sqlstate


class Pair:
    """The same connections to Trefoil and to PostgreSQL."""

    def __init__(self, ours, theirs):
        self.ours, self.theirs, self.script = ours, theirs, []

    def run(self, number, statement):
        """Says whether it has left a failed transaction."""
        both = self.ours[number], self.theirs[number]
        own, expected = ((reply(it, statement), it.info.transaction_status) for it in both)
        self.script.append(f"{number}: {statement!s:.300}" + f"  -- {expected[0]}" * isinstance(expected[0], str))
        assert own == expected, "\n".join([*self.script[-60:], f"last error: {getattr(both[0], 'last_error', None)}"])
        return own[1] == psycopg.pq.TransactionStatus.INERROR


def play_round(pair, draw, values):
    numbers = draw.sample(range(CONNECTIONS), draw.randint(1, CONNECTIONS))
    keys, scripts = draw.sample(range(KEYS), KEYS), {}
    for at, number in enumerate(numbers):
        writer = Writer(draw, values, number, keys[at :: len(numbers)], len(numbers) == 1)
        # Two serializable transactions conflict by table, where PostgreSQL's conflict by row.
        levels = ["READ COMMITTED", "REPEATABLE READ"] + ["SERIALIZABLE"] * (at == 0)
        scripts[number] = itertools.chain(*(writer.transaction(levels) for _ in range(2)))
    while scripts:
        number = draw.choice(list(scripts))
        if (statement := next(scripts[number], None)) is None:
            del scripts[number]
        elif pair.run(number, statement) and draw.random() < 0.8:
            pair.run(number, "ROLLBACK TO a")
    for query in *map(look_at, TABLES), DEFINITIONS:
        pair.run(draw.randrange(CONNECTIONS), query)


def play(servers, others, seed, setup, has_options=True):
    schema, draw = f"script_{seed}", random.Random(seed)
    with contextlib.ExitStack() as stack:
        sides = []
        for at, side in enumerate([servers, others]):
            own = stack.enter_context(side[0].connect())
            own.execute(f"CREATE SCHEMA {schema}_{at}")
            stack.callback(own.execute, f"DROP SCHEMA {schema}_{at} CASCADE")
            sides.append([stack.enter_context(contextlib.closing(it.connect(prepare_threshold=None))) for it in side])
            for connection in sides[-1]:
                connection.execute(f"SET search_path = {schema}_{at}; SET statement_timeout = '90s'; {setup}")
            for table, (columns, _, options) in TABLES.items():
                sides[-1][0].execute(f"CREATE TABLE {table} {columns} {options if has_options and at == 0 else ''}")
            totals = " UNION ALL ".join(f"SELECT '{it}' AS name, count(*), sum(v) FROM {it}" for it in TABLES)
            sides[-1][0].execute(f"CREATE VIEW totals AS {totals}")
        pair, values = Pair(*sides), itertools.count(1)
        for _ in range(ROUNDS):
            play_round(pair, draw, values)


@pytest.mark.parametrize("setup", ["", SMALL_BUFFER], ids=["buffered", "staged"])
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_script_goes_as_with_postgres(shared_cluster, postgres, seed, setup):
    play(shared_cluster.nodes, [postgres] * CONNECTIONS, 2 * seed + bool(setup), setup)


def test_a_script_has_one_right_outcome(postgres):
    for seed in range(2 * FIRST_SEED, 2 * LAST_SEED + 2):
        play([postgres] * CONNECTIONS, [postgres] * CONNECTIONS, seed, "", has_options=False)

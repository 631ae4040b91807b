"""Random changes to ordinary tables and views, in transactions and outside them, beside PostgreSQL."""

import contextlib
from random import Random

import psycopg

from harness import postgres

from .sql import commas
from .trial import Outcome
from .verdict import EQUAL, Answer, judge, reply

NAMES = ["one", "two", "three", "four"]
#: Each column's type, and values for it. A column is renamed only to its twin, which ends in 2.
TYPES = {
    "n": ("integer", ["-1", "0", "7"]),
    "x": ("float8", ["0.5", "'NaN'", "-2"]),
    "s": ("text", ["''", "'é'", "'abc'"]),
    "d": ("date", ["'2024-02-29'", "'1969-12-31'"]),
    "m": ("numeric(6, 2)", ["1.05", "1.055", "-3", "-3.00", "9999.99"]),
    "t": ("timestamp(0)", ["'2024-03-31 02:30'", "'2024-03-31 02:30:00.6'", "'1999-01-01'"]),
    "b": ("boolean", ["true", "false"]),
    "i": ("interval", ["'1 day'", "'-90 minutes'"]),
    "a": ("integer[]", ["'{}'", "'{1,NULL}'"]),
}
COLUMNS = TYPES | {f"{name}2": it for name, it in TYPES.items()}


class DefinitionTrial:
    """Each statement must fail in both or in neither. After each, every table and view must have the same rows."""

    QUERIES = 250

    def __init__(self, urls: list[str], seed: int) -> None:
        self.urls, self.seed, self.random, self.outcome = urls, seed, Random(seed), Outcome()
        self.story: list[str] = []

    def run(self) -> Outcome:
        schema = f"definitions_{self.seed}"
        with contextlib.ExitStack() as stack:
            # The second pair sees only what the first has committed.
            self.pairs = [
                [stack.enter_context(psycopg.connect(it, autocommit=True)) for it in (url, postgres.shared().url)]
                for url in self.urls[:2]
            ]
            for connection in (*self.pairs[0], *self.pairs[1]):
                connection.prepare_threshold = None
                connection.execute(f"SET search_path = {schema}")
            self.step(f"CREATE SCHEMA {schema}")
            while len(self.story) < self.QUERIES and not self.outcome.findings:
                if self.random.random() < 0.15:
                    self.transaction()
                else:
                    self.step(self.definition() if self.random.random() < 0.45 else self.write(self.any_name()))
                self.compare(self.contents(self.pairs[1][0]), self.contents(self.pairs[1][1]))
            self.pairs[1][0].execute(f"DROP SCHEMA {schema} CASCADE")
        return self.outcome

    def transaction(self) -> None:
        """Others see nothing of it until its end."""
        before = self.contents(self.pairs[1][1])
        self.step("BEGIN")
        for _ in range(self.random.randint(1, 6)):
            self.step("SAVEPOINT s")
            statement = self.definition() if self.random.random() < 0.45 else self.write(self.any_name())
            if not self.step(statement) or self.random.random() < 0.2:
                self.step("ROLLBACK TO s")
        self.compare(self.contents(self.pairs[1][0]), before)
        self.step(self.random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

    def step(self, statement: str) -> bool:
        """Runs a statement on both, and says whether PostgreSQL took it."""
        self.story.append(statement)
        ours, theirs = (outcome_of(it, statement) for it in self.pairs[0])
        is_taken = not isinstance(theirs, psycopg.Error)
        if ours != theirs and (is_taken or not isinstance(ours, psycopg.Error)):
            self.report(f"Trefoil says {ours!r}, and PostgreSQL {theirs!r}")
        self.outcome.counts["queries"] += 1
        self.outcome.counts["changes beside PostgreSQL"] += is_taken
        self.compare(*map(self.contents, self.pairs[0]))
        return is_taken

    def contents(self, connection: psycopg.Connection) -> dict[str, Answer]:
        """The rows of all that it sees, which is nothing in a transaction that has failed."""
        replies = {name: reply(connection, f"TABLE {name}", []) for name in self.columns(connection)}
        return {name: it for name, it in replies.items() if isinstance(it, Answer)}

    def columns(self, connection: psycopg.Connection) -> dict[str, list[str]]:
        found: dict[str, list[str]] = {}
        with contextlib.suppress(psycopg.errors.InFailedSqlTransaction):
            for table, column in connection.execute(
                "SELECT relname, attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid "
                f"WHERE relname IN {tuple(NAMES)} AND pg_table_is_visible(c.oid) AND attnum > 0 AND NOT attisdropped "
                "ORDER BY 1, 2"
            ):
                found.setdefault(table, []).append(column)
        return found

    def compare(self, ours: dict[str, Answer], theirs: dict[str, Answer]) -> None:
        if ours.keys() != theirs.keys():
            self.report(f"Trefoil has {list(ours)}, and PostgreSQL {list(theirs)}")
        for name in sorted(ours.keys() & theirs.keys()):
            self.outcome.counts["rows compared after changes"] += len(theirs[name].rows)
            if (verdict := judge(ours[name], theirs[name], False)).kind != EQUAL:
                self.report(f"in {name}, {verdict.detail}")

    def report(self, problem: str) -> None:
        if not self.outcome.findings:
            self.outcome.findings.append("\n  ".join([f"seed {self.seed}: {problem}, after", *self.story[-12:]]))

    def any_name(self, exists: bool = True) -> str:
        """Now and then it is not as asked."""
        known = self.columns(self.pairs[0][1])
        fitting = [it for it in NAMES if (it in known) == exists]
        return self.random.choice(fitting if fitting and self.random.random() < 0.9 else NAMES)

    def values_of(self, table: str) -> list[str]:
        """Its columns, but for the key."""
        return [it for it in self.columns(self.pairs[0][1]).get(table, []) if it != "k"] or ["n"]

    def value(self, column: str) -> str:
        return self.random.choice([*COLUMNS[column][1] * 3, "NULL"])

    def condition(self, table: str) -> str:
        column = self.random.choice(self.values_of(table))
        tests = [f"{column} IS NULL", f"{column} = {self.value(column)}", f"{column} <> {self.value(column)}"]
        return self.random.choice([*tests, "k < 5", "k % 2 = 0", "true"])

    def definition(self) -> str:
        random, old, new = self.random, self.any_name(), self.any_name(exists=False)
        column, added = random.choice(self.values_of(old)), random.choice(list(COLUMNS))
        declared = [
            f"{it} {TYPES[it][0]}{random.choice(['', '', ' NOT NULL'])}{random.choice(['', f' DEFAULT {self.value(it)}'])}"
            for it in random.sample(list(TYPES), random.randint(1, 4))
        ]
        key, temporary = random.choice(["", " PRIMARY KEY"]), random.choice(["", "", "", "TEMP "])
        query = f"SELECT {random.choice(['*', f'k, {column}'])} FROM {old} WHERE {self.condition(old)}"
        cascade = random.choice(["", " CASCADE"])
        return random.choice(
            [
                *[f"CREATE {temporary}TABLE {new} (k integer{key}, {commas(declared)})"] * 3,
                f"CREATE {temporary}TABLE {new} AS {query}",
                *[f"CREATE {temporary}VIEW {new} AS {query}"] * 2,
                f"ALTER TABLE {old} RENAME TO {new}",
                f"ALTER TABLE {old} RENAME {column} TO {column[0] if column[1:] else f'{column}2'}",
                f"ALTER TABLE {old} ADD {added} {COLUMNS[added][0]}",
                f"ALTER TABLE {old} DROP {column}{cascade}",
                *[f"DROP TABLE {old}{cascade}"] * 2,
                f"DROP VIEW {old}{cascade}",
            ]
        )

    def write(self, table: str) -> str:
        """PostgreSQL would write through a view, so one is dropped instead."""
        random, columns = self.random, self.values_of(table)
        kind = self.pairs[0][1].execute(f"SELECT relkind::text FROM pg_class WHERE oid = to_regclass('{table}')")
        if kind.fetchone() == ("v",):
            return f"DROP VIEW {table}" if random.random() < 0.1 else f"SELECT count(*) FROM {table}"
        named, column = [it for it in columns if random.random() < 0.85], random.choice(columns)
        rows = [f"({commas([str(k), *map(self.value, named)])})" for k in random.sample(range(30), random.randint(1, 4))]
        insert = f"INSERT INTO {table} ({commas(['k', *named])}) VALUES {commas(rows)}"
        return random.choice(
            [
                *[insert] * 3,
                f"{insert} ON CONFLICT DO NOTHING",
                f"UPDATE {table} SET {column} = {self.value(column)} WHERE {self.condition(table)}",
                f"DELETE FROM {table} WHERE {self.condition(table)}",
            ]
        )


def outcome_of(connection: psycopg.Connection, statement: str) -> str | psycopg.Error | None:
    """Its tag, which counts the rows that it changed, or its error."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error

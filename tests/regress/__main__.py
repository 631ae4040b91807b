"""Runs PostgreSQL's regression files on PostgreSQL and on Trefoil, and compares each query's answers."""

import argparse
import contextlib
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from differential.verdict import DIFFERENT, EQUAL, REFUSED, Answer, Failure, Verdict, judge, reply
from harness import Cluster, Postgres, ports

from .mirror import Mirror
from .script import statements

FILES = """aggregates window join subselect date time timestamp timestamptz interval horology groupingsets
    union with select select_distinct select_distinct_on select_having select_implicit case limit""".split()
#: The files whose tables another one reads.
EARLIER = {"horology": "date time timetz timestamp timestamptz interval".split()}
SETTINGS = ["TimeZone", "DateStyle", "IntervalStyle"]
#: The files choose other styles of output, which Trefoil lacks. Their queries are compared in these.
STYLES = "SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 1"
#: A query with one of these has no one answer, or depends on how PostgreSQL keeps a row or a view.
VOLATILE = set(
    """random now clock_timestamp current_timestamp current_time localtime localtimestamp nextval currval
    statement_timestamp transaction_timestamp gen_random_uuid tablesample ctid tableoid xmin
    pg_get_viewdef""".split()
)
SUMS = ("sum", "avg", "var", "stddev", "covar", "corr", "regr")
#: How far PostgreSQL's rounded sums may lie from exact ones. It adds `real`s in single precision.
SUM_TOLERANCE = 1e-6
NAME, TEXT, VARCHAR = 19, 25, 1043

NOT_COMPARED = "not compared: it is volatile, or uses objects that cannot be copied"
EXCEPTED = "different by a listed exception"

#: The names of what a file has defined, other than tables, and of PostgreSQL's own tables.
_FOREIGN = """
    SELECT count(*) FROM (
        SELECT proname FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT typname FROM pg_type WHERE oid >= 16384 AND typrelid = 0
        UNION ALL SELECT relname FROM pg_class WHERE oid < 16384 AND relname LIKE 'pg\\_%%'
        UNION ALL SELECT relname FROM pg_class WHERE relkind IN ('c', 'S') OR relnatts = 0
        UNION ALL SELECT nspname FROM pg_namespace WHERE oid >= 16384
    ) AS names(name) WHERE name = ANY(%s)"""


def execute(connection, statement):
    """Runs a statement for its effect. Many are meant to fail."""
    with contextlib.suppress(psycopg.Error):
        if statement.data is not None:
            with connection.cursor().copy(statement.sql) as stream:
                stream.write(statement.data)
        elif not statement.vocabulary & {"stdout", "explain"}:
            connection.execute(statement.sql)


class Run:
    """One file, in a database of its own."""

    def __init__(self, name, folder, server, url):
        self.name, self.folder, self.url = name, folder, url
        self.postgres = server.connect(dbname=f"for_{name}", prepare_threshold=None)
        self.postgres.execute("SET TimeZone = 'America/Los_Angeles'; SET statement_timeout = '60s'")
        self._connect()

    def _connect(self):
        self.trefoil = psycopg.connect(self.url, autocommit=True, prepare_threshold=None)
        self.trefoil.execute("SET statement_timeout = '20s'")
        self.mirror = Mirror(self.postgres, self.trefoil, f"{self.name}_{id(self.trefoil):x}")

    def verdicts(self):
        for earlier in EARLIER.get(self.name, []):
            for statement in read(self.folder, earlier):
                execute(self.postgres, statement)
        for statement in read(self.folder, self.name):
            if not statement.is_query:
                execute(self.postgres, statement)
                reply(self.postgres, STYLES)
                self.mirror.forget()
                continue
            try:
                yield statement, self.compare(statement)
            except psycopg.Error as error:
                yield statement, Verdict(DIFFERENT, f"it could not be compared: {error}")
                self._connect()

    def compare(self, statement):
        theirs = reply(self.postgres, statement.sql)
        if self.postgres.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
            return Verdict(NOT_COMPARED)
        words = statement.vocabulary
        if words & VOLATILE or self.postgres.execute(_FOREIGN, [list(words)]).fetchone()[0]:
            return Verdict(NOT_COMPARED)
        for setting in SETTINGS:
            [value] = self.postgres.execute(f"SHOW {setting}").fetchone()
            if isinstance(failure := reply(self.trefoil, f"SET {setting} = '{value}'"), Failure):
                return Verdict(REFUSED, f"of its {setting}: {failure.message}")
        ours = reply(self.trefoil, self.mirror.query(statement))
        if isinstance(theirs, Answer) and isinstance(ours, Answer):
            # The copies hold these two types as text.
            for answer in (ours, theirs):
                answer.types = [TEXT if oid in (NAME, VARCHAR) else oid for oid in answer.types]
        tolerance = SUM_TOLERANCE if any(word.startswith(SUMS) for word in words) else 0.0
        verdict = judge(ours, theirs, statement.is_ordered, tolerance)
        if verdict.kind == DIFFERENT and judge(ours, theirs, False, tolerance).kind == EQUAL:
            verdict.detail = f"the same rows come in another order: {verdict.detail}"
        return verdict


def read(folder, name):
    return statements((folder / f"sql/{name}.sql").read_text(), folder)


def exceptions():
    lines = Path(__file__).with_name("exceptions.txt").read_text().splitlines()
    listed = (line.split(maxsplit=2) for line in lines if line and not line.startswith("#"))
    return {(file, id): exception for file, id, exception in listed}


def main():
    parser = argparse.ArgumentParser("cargo xtask regress", description=__doc__)
    parser.add_argument("checkout", type=Path, help="the absolute path of PostgreSQL 18's source")
    parser.add_argument("files", nargs="*", default=FILES, help="names in its src/test/regress/sql")
    parser.add_argument("--show", action="append", default=[DIFFERENT], help="another verdict to print")
    parser.add_argument("--url", help="a running Trefoil to use [a new one]")
    parser.add_argument("--jobs", type=int, default=4, help="files at once")
    options = parser.parse_args()
    folder, excepted, total = options.checkout / "src/test/regress", exceptions(), Counter()

    with contextlib.ExitStack() as stack:
        server, url = stack.enter_context(Postgres()), options.url
        if not url:
            dir, port = (stack.enter_context(it) for it in (tempfile.TemporaryDirectory(), ports.claim()))
            url = stack.enter_context(contextlib.closing(Cluster(dir, port, 3))).start().url
        with server.connect() as connection:
            for statement in read(folder, "test_setup"):
                execute(connection, statement)
            for name in options.files:
                connection.execute(f"CREATE DATABASE for_{name} TEMPLATE trefoil")

        threads = stack.enter_context(ThreadPoolExecutor(options.jobs))
        runs = threads.map(lambda name: list(Run(name, folder, server, url).verdicts()), options.files)
        summaries = []
        for name, verdicts in zip(options.files, runs):
            for statement, verdict in verdicts:
                if verdict.kind == DIFFERENT and (name, statement.id) in excepted:
                    verdict.kind = f"{EXCEPTED} ({excepted[name, statement.id]})"
                verdict.count(total)
                if verdict.kind in options.show:
                    print(f"{name} {statement.id} (line {statement.line}), {verdict.kind}: {verdict.detail}")
                    print(f"    {' '.join(statement.sql.split())}\n", flush=True)
            kinds = Counter(verdict.kind for _, verdict in verdicts)
            summaries.append(f"{name}: " + ", ".join(f"{kinds[k]} {k}" for k in (EQUAL, REFUSED, DIFFERENT)))

    print(*(f"{number:>6,}  {what}" for what, number in sorted(total.items(), reverse=True)), sep="\n")
    print("", *summaries, sep="\n")
    return 1 if total[f"queries beside PostgreSQL: {DIFFERENT}"] else 0


if __name__ == "__main__":
    sys.exit(main())

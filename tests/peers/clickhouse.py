"""ClickHouse: a table in each order, per-minute rollups, and one table that takes the writes.

Tags are enums, and a query runs on one thread, from a cache of uncompressed blocks.
"""

import functools
import re
import time

import pyarrow as pa
from chdb.session import Session

from .race import race
from .tape import BUCKET, ORDERS, TAGS, WINDOW, between, bucket_seconds, milliseconds, respell

#: Of the codecs tried, the quickest to write and to read, and the smallest.
QUICK = {"keys": "LZ4", "value": "LZ4"}
SMALL = {"keys": "Delta, ZSTD(9)", "value": "ZSTD(9)"}
CACHE_BYTES = 16 << 30
FOR_QUERIES = """SET max_threads = 1, use_uncompressed_cache = 1,
    merge_tree_max_rows_to_use_cache = 1000000000, merge_tree_max_bytes_to_use_cache = 100000000000,
    use_query_condition_cache = 0"""
#: The first try fills the cache, as a dashboard's previous refresh would have. The cache of
#: conditions is off because only the second try could hit it: no window ever repeats.
TRIES = 2

#: A rollup is small, so its user would keep it in whichever orders the panels want.
ROLLUP_ORDERS = {
    "series": "sensor, site, turbine, time",
    "sensor": "sensor, model, time",
    "site": "site, time",
    "region": "region, model, time",
}
#: Each column of a rollup, as an aggregate of a minute's rows and as one row stands for itself.
ROLLUP_COLUMNS = {
    "n": ("toUInt8(count())", "1"),
    "total": ("sum(value)", "value"),
    "low": ("min(value)", "value"),
    "high": ("max(value)", "value"),
    "latest": ("argMax(value, time)", "value"),
}
FROM_ROLLUP = {
    "count(*)": "sum(n)",
    "avg(value)": "sum(total) / sum(n)",
    "min(value)": "min(low)",
    "max(value)": "max(high)",
    "argMax(value, time)": "argMax(latest, time)",
}
MINUTE = 60_000


def measure(tape, panels, live_seconds, dir):
    """The panels' best results on each kind of table, and what the rows cost to write and to keep."""
    house = ClickHouse(dir)
    house.load(tape)
    sizes = house.sizes()
    house.roll_up()
    house.run(FOR_QUERIES)
    raw = race(panels, house.on_rows, TRIES)

    def or_raw(results):
        return raw | {q: min(it, raw[q], key=lambda it: it.cpu_seconds) for q, it in results.items()}

    exact = race([q for q in panels if _suits_rollup(q.sql, 2)], house.on_rollup, TRIES)
    rounded = race([q for q in panels if _suits_rollup(q.sql, 1)], house.on_whole_minutes, TRIES)
    house.run("SET use_uncompressed_cache = 0")
    for result in [*raw.values(), *exact.values()]:
        result.answer = house.with_names(result.answer)
    each_second = [range(second, second + 1) for second in tape.seconds[-live_seconds:]]
    return {
        "raw": raw,
        "rollup": or_raw(exact),
        "rounded": or_raw(rounded),
        "bytes": sizes,
        "ingest": {"history": house.ingest([tape.seconds], 4), "live": house.ingest(each_second, 1)},
    }


class ClickHouse:
    def __init__(self, dir):
        self.dir = dir
        self.session = Session(f"{dir / 'data'}?uncompressed_cache_size={CACHE_BYTES}")
        self.run("SET async_insert = 0, session_timezone = 'UTC', max_insert_threads = 8")

    def run(self, sql):
        return self.session.query(sql, "ArrowTable")

    def value(self, sql):
        return self.run(sql)[0][0].as_py()

    def with_names(self, answer):
        """Enums come as their numbers, which begin at 1."""
        columns = [
            pa.array([None, *self.names[name]]).take(column) if name in TAGS else column
            for name, column in zip(answer.column_names, answer.columns)
        ]
        return pa.table(columns, names=answer.column_names)

    def create(self, table, order, codecs=QUICK, extras=()):
        columns = [
            f"{name} {type} CODEC({codecs.get(name, codecs['keys'])})"
            for name, type in self.types.items()
        ]
        self.run(
            f"CREATE TABLE {table} ({', '.join([*columns, *extras])}) ENGINE MergeTree "
            f"ORDER BY ({order}) SETTINGS old_parts_lifetime = 1"
        )

    def fill(self, table, source):
        """Leaves the rows in one part, which is the best that a query can hope for."""
        self.run(f"INSERT INTO {table} SELECT * FROM {source}")
        self.run(f"OPTIMIZE TABLE {table} FINAL")

    def load(self, tape):
        self.names = tape.names()
        tags = {tag: f"Enum{tuple(names)}" for tag, names in self.names.items()}
        self.types = {"time": "DateTime64(3)", **tags, "value": "Float64"}
        for table, order in ORDERS.items():
            self.create(table, order)
        file = self.dir / "rows.arrows"
        step = max(1, 200_000 // tape.turbines)
        for start in range(0, len(tape.seconds), step):
            tape.write(tape.seconds[start : start + step], file)
            self.run(f"INSERT INTO by_time SELECT * FROM file('{file}', ArrowStream)")
        file.unlink()
        self.run("OPTIMIZE TABLE by_time FINAL")
        for table in ORDERS.keys() - {"by_time"}:
            self.fill(table, "by_time")

    def sizes(self):
        """The bytes of each order with the small codec."""
        sizes = {}
        for name, order in ORDERS.items():
            self.create("small", order, SMALL)
            # Whole ranges of the key in each part, so that no merge could make them smaller.
            self.run("SYSTEM STOP MERGES small")
            self.run(f"INSERT INTO small SELECT * FROM {name} ORDER BY {order}")
            parts = "system.parts WHERE active AND table = 'small'"
            sizes[name] = self.value(f"SELECT sum(bytes_on_disk) FROM {parts}")
            self.run("DROP TABLE small SYNC")
        return sizes

    def roll_up(self):
        tags = ", ".join(TAGS)
        columns = ", ".join(f"{of_rows} AS {name}" for name, (of_rows, _) in ROLLUP_COLUMNS.items())
        source = f"""(SELECT toDateTime64(minute, 3) AS time, * EXCEPT minute FROM (
            SELECT toStartOfMinute(time) AS minute, {tags}, {columns} FROM by_sensor GROUP BY ALL))"""
        for name, order in ROLLUP_ORDERS.items():
            table = f"minutes_by_{name}"
            engine = f"ENGINE MergeTree ORDER BY ({order})"
            self.run(f"CREATE TABLE {table} {engine} EMPTY AS SELECT * FROM {source}")
            self.fill(table, source)
            source = table

    def ingest(self, inserts, threads):
        """Writes ranges of seconds to one table with the other two orders as projections.

        They come from the table in the order of time, which costs less than any format to parse.
        """
        [(_, order), *others] = ORDERS.items()
        projections = [f"PROJECTION {name} (SELECT * ORDER BY {key})" for name, key in others]
        self.create("written", order, extras=projections)
        began = time.process_time()
        for seconds in inserts:
            window = between(seconds.start * 1000, seconds.stop * 1000 - 1)
            self.run(
                f"INSERT INTO written SELECT * FROM by_time WHERE {window} "
                f"SETTINGS max_threads = {threads}, max_insert_threads = {threads}"
            )
        quiet = 0
        while quiet < 3:
            time.sleep(1)
            quiet = 0 if self.value("SELECT count() FROM system.merges") else quiet + 1
        used = time.process_time() - began
        rows = self.value("SELECT count() FROM written")
        self.run("DROP TABLE written SYNC")
        return {"rows": rows, "cpu_seconds": used}

    def on_rows(self, sql):
        return self._setups(_translate(sql), {order: order for order in ORDERS})

    def on_rollup(self, sql):
        """Whole minutes from a rollup, and the window's ends from the rows: the same answer."""
        window = WINDOW.search(sql)
        if not window:
            return self.on_whole_minutes(sql)
        first, last = milliseconds(window)
        start, end = -(-first // MINUTE) * MINUTE, (last + 1) // MINUTE * MINUTE
        scope = sql[sql.index(" WHERE ") : window.start()]
        tags = ", ".join(["time", *TAGS])
        of_row = ", ".join(f"{value} AS {name}" for name, (_, value) in ROLLUP_COLUMNS.items())
        sources = {
            f"minutes_by_{rollup} and {order}": (
                f"(SELECT * FROM minutes_by_{rollup}{scope}{between(start, end - 1)} "
                f"UNION ALL SELECT {tags}, {of_row} FROM {order}{scope}"
                f"({between(first, start - 1)} OR {between(end, last)}))"
            )
            for rollup in ROLLUP_ORDERS
            for order in ORDERS
        }
        return self._setups(_from_rollup(sql.replace(scope + window[0], "")), sources)

    def on_whole_minutes(self, sql):
        """A rollup alone, with the window moved to end with its last minute: a similar answer."""

        def rounded(window):
            first, last = milliseconds(window)
            return between(first // MINUTE * MINUTE + MINUTE, last)

        tables = [f"minutes_by_{rollup}" for rollup in ROLLUP_ORDERS]
        return self._setups(_from_rollup(WINDOW.sub(rounded, sql)), dict(zip(tables, tables)))

    def _setups(self, sql, sources):
        return {
            name: functools.partial(self.run, sql.replace("FROM readings", f"FROM {source}"))
            for name, source in sources.items()
        }


def _suits_rollup(sql, least_minutes):
    window, bucket = WINDOW.search(sql), BUCKET.search(sql)
    if bucket and bucket_seconds(bucket) % 60:
        return False
    return not window or len(range(*milliseconds(window))) >= least_minutes * MINUTE


def _translate(sql):
    sql = respell(sql, lambda seconds: f"toStartOfInterval(time, INTERVAL {seconds} SECOND)")
    return sql.replace("last(value, time)", "argMax(value, time)")


def _from_rollup(sql):
    measures = "|".join(map(re.escape, FROM_ROLLUP))
    return re.sub(measures, lambda measure: FROM_ROLLUP[measure[0]], _translate(sql))

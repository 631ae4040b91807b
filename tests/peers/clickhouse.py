"""ClickHouse: a table in each order, per-minute rollups, and one table that takes the writes.

Tags are enums, and a query runs on one thread, from a cache of uncompressed blocks.
"""

import time
from dataclasses import replace

import pyarrow as pa
from chdb.session import Session

from .dialects import CLICKHOUSE
from .race import Race, better
from .tape import LAYOUTS, ORDERS, TAGS
from .writer import MINUTE, ROLLUPS, Writer, between, roll_up, texts

#: Of the codecs tried, the quickest to write and to read, and the smallest.
QUICK = {"keys": "LZ4", "value": "LZ4"}
SMALL = {"keys": "Delta, ZSTD(9)", "value": "ZSTD(9)"}
TYPES = {str: "String", int: "Int64", float: "Float64"}
CACHE_BYTES = 16 << 30
#: The cache of conditions is off because only a second try could hit it: no window ever repeats.
FOR_QUERIES = """SET max_threads = 1, join_use_nulls = 1, use_uncompressed_cache = 1,
    merge_tree_max_rows_to_use_cache = 1000000000, merge_tree_max_bytes_to_use_cache = 100000000000,
    use_query_condition_cache = 0"""


def measure(tape, queries, expected, live_seconds, dir):
    """The queries' best results on each kind of table, and what the rows cost to write and to keep."""
    house = ClickHouse(dir)
    house.load(tape)
    sizes = house.sizes()
    house.roll_up()
    house.run(FOR_QUERIES)
    results = Race(house, expected).tuned(queries)
    alone = [Writer(CLICKHOUSE, "by_time", rollup) for rollup in ROLLUPS]
    rounded = Race(house, {}).best(map(_in_whole_minutes, queries), alone)
    house.run("SET use_uncompressed_cache = 0")
    each_second = [range(second, second + 1) for second in tape.seconds[-live_seconds:]]
    return results | {
        "rounded": better(results["raw"], rounded),
        "bytes": sizes,
        "ingest": {"history": house.ingest([tape.seconds], 4), "live": house.ingest(each_second, 1)},
    }


class ClickHouse:
    dialect, Error = CLICKHOUSE, RuntimeError

    def __init__(self, dir):
        self.dir = dir
        self.session = Session(f"{dir / 'data'}?uncompressed_cache_size={CACHE_BYTES}")
        self.run("SET async_insert = 0, session_timezone = 'UTC', max_insert_threads = 8")

    def run(self, sql):
        return self.session.query(sql, "ArrowTable")

    ask = run

    def tries(self):
        """The first fills the cache, as a dashboard's previous refresh would have."""
        return [self.ask, self.ask]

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
        tags = {tag: f"Enum({texts(names)})" for tag, names in self.names.items()}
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
        for table, rows in tape.other_tables().items():
            columns = ", ".join(f"{name} {tags.get(name, TYPES[type(value)])}" for name, value in rows[0].items())
            self.run(f"CREATE TABLE {table} ({columns}) ENGINE Memory")
            self.run(f"INSERT INTO {table} VALUES " + ", ".join(f"({texts(row.values())})" for row in rows))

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
        source = f"({roll_up('by_series', 'toDateTime64(toStartOfMinute(time), 3)')})"
        for table, order in ROLLUPS.items():
            engine = f"ENGINE MergeTree ORDER BY ({order})"
            self.run(f"CREATE TABLE {table} {engine} EMPTY AS SELECT * FROM {source}")
            self.fill(table, source)
            source = table

    def ingest(self, inserts, threads):
        """Writes ranges of seconds to one table with the other two orders as projections.

        They come from the table in the order of time, which costs less than any format to parse.
        """
        [(_, order), *others] = LAYOUTS.items()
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


def _in_whole_minutes(query):
    """With its window moved to end with its last minute, so that a rollup alone gives a similar answer."""
    if not query.rows.window:
        return query
    start, end = (edge // MINUTE * MINUTE + MINUTE for edge in query.rows.window)
    return replace(query, rows=replace(query.rows, window=(start, end - 1)))

"""DuckDB: a table in each order, and per-minute rollups. Tags are enums, and a query runs on one thread."""

import warnings

import duckdb
import pyarrow as pa

from .dialects import DUCKDB
from .race import Race
from .tape import ORDERS, TAGS
from .writer import ROLLUPS, roll_up, texts

#: DuckDB prunes by whole row groups. A table gets about this many, with at most the default number of rows in each.
ROW_GROUPS, FEWEST_ROWS, MOST_ROWS = 1000, 16384, 122880


def measure(tape, queries, expected, dir):
    """Each query's best results, and the bytes of each table."""
    duck = Duck(dir)
    sizes = duck.load(tape)
    return Race(duck, expected).tuned(queries) | {"bytes": sizes}


class Duck:
    dialect, Error = DUCKDB, duckdb.Error

    def __init__(self, dir):
        self.dir = dir
        self.connection = duckdb.connect(config={"temp_directory": dir / "spill"})
        self.connection.execute("SET enable_progress_bar = false")

    def ask(self, sql):
        return self.connection.sql(sql).to_arrow_table()

    def tries(self):
        """The second way costs less for each query, and more for each row."""
        warnings.filterwarnings("ignore", "Arrow output on a DB-API result")
        return [self.ask, lambda sql: self.connection.execute(sql).to_arrow_table()]

    def with_names(self, answer):
        """Enums come as dictionaries, which have their names."""
        return answer

    def load(self, tape):
        run, names = self.connection.execute, tape.names()
        enums = {tag: f"{tag}::ENUM({texts(names[tag])}) AS {tag}" for tag in TAGS}
        count = len(tape.seconds) * tape.turbines * len(names["sensor"])
        with tape.rows(tape.seconds) as rows:
            self.connection.register("tape", rows)
            columns = ", ".join(["time::timestamp AS time", *enums.values(), "value"])
            sizes = {"by_time": self._create("by_time", f"SELECT {columns} FROM tape", count)}
        sizes |= {order: self._create(order, "FROM by_time.readings", count) for order in ORDERS if order not in sizes}
        source = roll_up("by_series.readings", "date_trunc('minute', time)")
        for rollup in ROLLUPS:
            sizes[rollup], source = self._create(rollup, source, count // 60), f"FROM {rollup}.readings"
        for table, rows in tape.other_tables().items():
            self.connection.register("listed", pa.Table.from_pylist(rows))
            tags = ", ".join(enums[name] for name in rows[0] if name in TAGS)
            run(f"CREATE TABLE {table} AS SELECT * REPLACE ({tags}) FROM listed")
        run("SET threads = 1")
        return sizes

    def _create(self, name, source, rows):
        """Makes a database of one sorted table of about so many rows, and returns its bytes."""
        run, file = self.connection.execute, self.dir / f"{name}.duckdb"
        group = min(max(rows // ROW_GROUPS // 2048 * 2048, FEWEST_ROWS), MOST_ROWS)
        run(f"ATTACH '{file}' AS {name} (STORAGE_VERSION 'latest', ROW_GROUP_SIZE {group})")
        run(f"CREATE TABLE {name}.readings AS {source} ORDER BY {(ORDERS | ROLLUPS)[name]}")
        run(f"CHECKPOINT {name}")
        # Brings every block into its buffer pool.
        run(f"SELECT max(hash(COLUMNS(*))) FROM {name}.readings").fetchall()
        return file.stat().st_size

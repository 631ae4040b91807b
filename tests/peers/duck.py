"""DuckDB, with a table in each order. Tags are enums, and a query runs on one thread."""

import functools
import re

import duckdb

from .race import race
from .tape import ORDERS, TAGS, respell

#: DuckDB prunes by whole row groups. This is its default.
ROW_GROUP = 122880


def measure(tape, queries, dir):
    """Each query's best result, and the bytes of each order."""
    connection = duckdb.connect(config={"temp_directory": dir / "spill"})
    connection.execute("SET enable_progress_bar = false")
    sizes = load(connection, tape, dir)
    connection.execute("SET threads = 1")

    def run(sql, order):
        sql = sql.replace("FROM readings", f"FROM {order}.readings")
        return connection.sql(sql).to_arrow_table()

    def setups(sql):
        return {order: functools.partial(run, translate(sql), order) for order in ORDERS}

    return {"results": race(queries, setups), "bytes": sizes}


def load(connection, tape, dir):
    names, sizes = tape.names(), {}
    for order, key in ORDERS.items():
        file = dir / f"{order}.duckdb"
        options = f"STORAGE_VERSION 'latest', ROW_GROUP_SIZE {ROW_GROUP}"
        connection.execute(f"ATTACH '{file}' AS {order} ({options})")
        tags = ", ".join(f"{tag}::ENUM{tuple(names[tag])} AS {tag}" for tag in TAGS)
        create = f"CREATE TABLE {order}.readings AS"
        if sizes:
            connection.execute(f"{create} FROM by_time.readings ORDER BY {key}")
        else:
            with tape.rows(tape.seconds) as rows:
                connection.register("tape", rows)
                columns = f"time::timestamp AS time, {tags}, value"
                connection.execute(f"{create} SELECT {columns} FROM tape ORDER BY {key}")
        connection.execute(f"CHECKPOINT {order}")
        # Brings every block into its buffer pool.
        connection.execute(f"SELECT max(hash(COLUMNS(*))) FROM {order}.readings").fetchall()
        sizes[order] = file.stat().st_size
    return sizes


def translate(sql):
    """Buckets are worked out in integers, which is the quickest way to write them."""
    sql = respell(sql, lambda seconds: f"epoch_us(time) // {seconds * 10**6} * {seconds}")
    # A literal with a point would be a decimal.
    sql = re.sub(r"value > (-?[\d.]+)", r"value > '\1'::double", sql)
    return sql.replace("last(value, time)", "arg_max(value, time)")

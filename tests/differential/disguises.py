"""Schemas in which a trial's table is something else with the same name and rows."""

from random import Random

import psycopg

from .table import LAYOUTS, Table, moment

KINDS = ["view", "copy", "aggregate"]


def continuous(bucket: str) -> str:
    """The options of a continuous aggregate that can be read by a trial's layouts."""
    return f"WITH (timescaledb.continuous, layouts = '{', '.join(f'{it} ({bucket})' for it in LAYOUTS)}')"


def make(connection: psycopg.Connection, table: Table) -> None:
    """Makes the schemas, a view of the table, and a view of an aggregate with a group for each row."""
    for kind in KINDS:
        connection.execute(f"CREATE SCHEMA {table.name}_{kind}")
    connection.execute(f"CREATE VIEW {table.name}_view.{table.name} AS TABLE {table.name}")
    keys = {it.name: it.name for it in table.tags} | {"time": "time + interval '0 s'"}
    columns = [f"{keys.get(it.name, f'first({it.name}, time)')} AS {it.name}" for it in table.declared]
    schema, key = f"{table.name}_aggregate", ", ".join(keys.values())
    connection.execute(
        f"CREATE MATERIALIZED VIEW {schema}.groups {continuous('bucket')} AS "
        f"SELECT time_bucket('{table.span // 9 + 1} microseconds', time) AS bucket, {', '.join(columns)} "
        f"FROM {table.name} GROUP BY 1, {key}; CREATE VIEW {schema}.{table.name} AS "
        f"SELECT {', '.join(it.name for it in table.declared)} FROM {schema}.groups"
    )


def copy(connection: psycopg.Connection, table: Table) -> None:
    """Replaces the copy, which has no key, and whose columns have been dropped and renamed.

    Also stores the earlier half of the aggregate."""
    middle = moment(table.times[len(table.times) // 2])
    connection.execute(f"CALL refresh_continuous_aggregate('{table.name}_aggregate.groups', NULL, %s)", [middle])
    name, columns = f"{table.name}_copy.{table.name}", [it.name for it in table.declared]
    # Each is stored under the name of the one before it.
    stored = ["gone", *columns[:-1]]
    renames = [f"RENAME {old} TO {new}" for old, new in zip(stored, columns, strict=True)]
    with connection.transaction():
        connection.execute(f"DROP TABLE IF EXISTS {name}")
        names = ", ".join([columns[-1], *stored])
        connection.execute(f"CREATE TABLE {name} ({names}) AS SELECT 1, * FROM {table.name}")
        for alteration in [f"DROP {columns[-1]}", *reversed(renames)]:
            connection.execute(f"ALTER TABLE {name} {alteration}")


def any_schema(random: Random, table: Table) -> str:
    """One of the schemas, as a value of `search_path`."""
    return f"{table.name}_{random.choice(KINDS)}"


def drop(connection: psycopg.Connection, table: Table) -> None:
    """Drops the schemas."""
    for kind in KINDS:
        connection.execute(f"DROP SCHEMA {table.name}_{kind} CASCADE")

"""Schemas in which a trial's table is something else with the same name and rows."""

from random import Random

import psycopg

from .table import Table

KINDS = ["view", "copy"]


def make(connection: psycopg.Connection, table: Table) -> None:
    """Makes the schemas, and a view of the table."""
    for kind in KINDS:
        connection.execute(f"CREATE SCHEMA {table.name}_{kind}")
    connection.execute(f"CREATE VIEW {table.name}_view.{table.name} AS TABLE {table.name}")


def copy(connection: psycopg.Connection, table: Table) -> None:
    """Replaces the copy, which has no key, and whose columns have been dropped and renamed."""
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

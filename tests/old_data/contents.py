"""The statements that made the saved cluster, and the rows that they leave.

The archives beside this file were made from it, so it must not change.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

Row = tuple[Any, ...]

#: Four hours from here cross into a second window.
START = datetime(2026, 3, 1, 21, tzinfo=UTC)
#: The password and the role of each user.
USERS = {"dashboards": ("dashboards-secret", "reader"), "gateway": ("gateway-secret", "writer")}
#: How many of each table's first columns are its key.
KEYS = {"readings": 6, "events": 3}


@dataclass
class Write:
    table: str
    rows: list[Row]
    columns: str = ""


@dataclass
class Delete:
    table: str
    condition: str
    matches: Callable[[Row], bool]


Step = str | Write | Delete


def format_of(archive: str) -> int:
    return int(archive.split("-")[1])


def at(second: int) -> datetime:
    return START + timedelta(seconds=second)


def readings(seconds: range, turbines: range, offset: float = 0.0) -> Write:
    def row(second: int, turbine: int, sensor: int) -> Row:
        value = (second * 7 + turbine * 131 + sensor * 17) % 2003 / 10 + offset
        tags = (f"R{turbine % 2}", f"S{turbine % 4}", f"M{turbine % 3}", f"T{turbine:02}", f"sensor{sensor}")
        return (at(second), *tags, None if (second + turbine + sensor) % 97 == 0 else value)

    return Write("readings", [row(s, t, sensor) for s in seconds for t in turbines for sensor in range(6)])


def events(numbers: range, note: str, *added: int) -> Write:
    floats = [0.0, -0.0, math.nan, math.inf, -math.inf, 5e-324, 161.1999969482422, None]

    def row(n: int) -> Row:
        key = (at(n * 60) + timedelta(microseconds=n), f"Vindpark Ø {n % 3}", n % 5)
        return (*key, f"{note} {n}\t\\" if n % 4 else None, floats[n % 8], n / 4, 2**63 - 1 - n, n % 2 == 0, *added)

    return Write("events", [row(n) for n in numbers])


def before_backup() -> Iterator[Step]:
    yield """CREATE TABLE readings (
        time timestamptz, region text, site text, model text, turbine text, sensor text, value double precision,
        PRIMARY KEY (time, region, site, model, turbine, sensor)
    ) WITH (
        layouts = 'by_time (time, site), by_region (region, model, time), by_sensor (sensor, model, time)',
        shard_by = 'site', shards = 2, time_window = '1 day')"""
    yield """CREATE TABLE events (
        time timestamptz, park text, unit integer, note text, level double precision, share real, counter bigint,
        is_open boolean, PRIMARY KEY (time, park, unit))"""
    yield "CREATE TABLE dropped (time timestamptz PRIMARY KEY, value real)"
    yield "DROP TABLE dropped"
    for name, (password, role) in USERS.items():
        yield f"CREATE USER {name} PASSWORD '{password}' IN ROLE {role}"
    yield "ALTER USER dashboards SET statement_timeout = '30s'"
    for first in range(0, 4 * 3600, 1200):
        yield readings(range(first, first + 1200, 10), range(16))
        yield "CHECKPOINT"
    yield events(range(200), "first")
    yield "CHECKPOINT"
    yield readings(range(600, 900, 60), range(3, 9), offset=1000)
    yield events(range(50, 60), "corrected")
    early = f"turbine = 'T05' AND time < '{at(3000)}'"
    yield Delete("readings", early, lambda row: row[4] == "T05" and row[0] < at(3000))
    yield "ALTER TABLE events ADD COLUMN quality smallint"
    yield events(range(195, 210), "wider", 3)
    yield "CHECKPOINT"


def after_backup() -> Iterator[Step]:
    """The nodes are killed after these, so their rows are only in the log."""
    yield readings(range(4 * 3600, 4 * 3600 + 180, 10), range(18))
    yield readings(range(7200, 7260, 60), range(10, 12), offset=2000)
    yield Delete("events", "unit = 4", lambda row: row[2] == 4)
    yield events(range(205, 220), "logged", -7)
    # In format 12 a write replaces the whole row, so the columns that this leaves out become null.
    yield Write("events", [row[:4] for row in events(range(1, 4), "narrow").rows], "(time, park, unit, note)")


def rows_after(steps: list[Step], format: int) -> dict[str, list[Row]]:
    """What each table holds after a release of this format has taken these steps."""
    tables: dict[str, dict[Row, Row]] = {name: {} for name in KEYS}
    for step in steps:
        if isinstance(step, Write):
            for row in step.rows:
                stored, key = tables[step.table], row[: KEYS[step.table]]
                stored[key] = row + (stored.get(key, ())[len(row) :] if format > 12 else ())
        elif isinstance(step, Delete):
            tables[step.table] = {key: row for key, row in tables[step.table].items() if not step.matches(row)}
    widths = {name: max(map(len, rows.values())) for name, rows in tables.items()}
    return {name: [row + (None,) * (widths[name] - len(row)) for row in tables[name].values()] for name in tables}

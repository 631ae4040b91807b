"""The example table of wind turbines' readings, and rows for it."""

from collections import namedtuple
from datetime import datetime, timedelta, timezone
from operator import attrgetter

Row = namedtuple("Row", "time region site model turbine sensor value")

#: Each layout's whole order: the columns that it names, and then the rest of the key.
ORDERS = {
    "by_time": ["time", "site", "region", "model", "turbine", "sensor"],
    "by_region": ["region", "model", "time", "sensor", "site", "turbine"],
    "by_sensor": ["sensor", "model", "time", "region", "site", "turbine"],
}
LAYOUTS = list(ORDERS)

#: Noon yesterday, so that a test's rows share a window at whatever hour it runs.
START = datetime.now(timezone.utc).replace(hour=12, minute=0, second=0, microsecond=0) - timedelta(1)


def create(name="readings", shards=4):
    return f"""
        CREATE TABLE {name} (
          time timestamptz, region text, site text, model text, turbine text, sensor text,
          value double precision,
          PRIMARY KEY (time, region, site, model, turbine, sensor)
        ) WITH (
          layouts = 'by_time (time, site), by_region (region, model, time), by_sensor (sensor, model, time)',
          shard_by = 'site', shards = {shards}, time_window = '1 day', retention = '90 days'
        )"""


def at(second):
    return START + timedelta(seconds=second)


def row(second=0, turbine=0, sensor=0, value=0.0):
    """One reading. Turbines stand two to a site, in four regions, and come in three models."""
    site = turbine // 2
    tags = f"r{site % 4}", f"s{site:03}", f"m{turbine % 3}", f"t{turbine:03}", f"x{sensor:03}"
    return Row(at(second), *tags, value)


def grid(seconds, turbines=16, sensors=4):
    """A reading of every sensor in each of `seconds`, which is a range or a count."""
    seconds = range(seconds) if isinstance(seconds, int) else seconds
    series = [(t, s, row(0, t, s)[1:-1]) for t in range(turbines) for s in range(sensors)]
    return [
        Row(time, *tags, (second * 7919 + turbine * 104729 + sensor * 1299709) % 10007 / 10)
        for second, time in zip(seconds, map(at, seconds))
        for turbine, sensor, tags in series
    ]


def insert(through, rows, table="readings"):
    """One INSERT, through a node or a cluster."""
    with through.connect() as connection:
        connection.execute(*insert_statement(rows, table))


def insert_statement(rows, table="readings"):
    places = ", ".join(["(%s, %s, %s, %s, %s, %s, %s)"] * len(rows))
    return f"INSERT INTO {table} VALUES {places}", [field for row in rows for field in row]


def copy(through, rows, table="readings"):
    """One COPY, through a node or a cluster."""
    with through.connect() as connection:
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as stream:
            for row in rows:
                stream.write_row(row)


def read(through, table="readings", **settings):
    """Every row, sorted here so that the server's own sorting is not relied on."""
    return sorted(Row(*row) for row in through.sql(f"SELECT * FROM {table}", **settings))


def sorted_for(segment, rows):
    """In a segment's order, where the time counts first at the grain and last exactly.

    The rows that the segment says were replaced follow the live ones of their series and period.
    """
    fates = zip(stored_rows(segment), segment["stored_rows"])
    replaced = {row for row, stored in fates if stored["replaced_at"] is not None}
    epoch, grain = datetime.fromtimestamp(0, timezone.utc), timedelta(microseconds=segment["grain"])

    def key(row):
        coarse = row._replace(time=(row.time - epoch) // grain)
        return attrgetter(*segment["order"])(coarse), row in replaced, row.time

    return sorted(rows, key=key)


def stored_rows(segment):
    """The rows that `trefoil inspect --json` shows of a segment, in its order."""
    rows = [Row(**dict(zip(segment["columns"], row["cells"]))) for row in segment["stored_rows"]]
    return [r._replace(time=datetime.fromisoformat(r.time), value=float(r.value)) for r in rows]

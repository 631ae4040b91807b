"""Every spelling of `time_bucket`, held against its definition in PostgreSQL."""

from .beside import ZONES, StructureTrial
from .constants import Constants
from .sql import commas
from .verdict import reply

MONTHS = {"1 month": "month", "3 months": "quarter", "1 year": "year"}


class BucketTrial(StructureTrial):
    """A bucket is of any type of time, and has any of a zone, an origin and an offset, by position or by name."""

    QUERIES = 250

    def draw_query(self, random):
        def sometimes(is_allowed, *choices):
            return random.choice(choices) if is_allowed and random.random() < 0.5 else None

        type = random.choice(["timestamptz"] * 3 + ["timestamp", "date"])
        width = random.choice(["1 day", "2 days", "1 week", *MONTHS] + ["6 hours"] * 2 * (type != "date"))
        zone = sometimes(type == "timestamptz", *ZONES, "+02:00", "CET")
        origin = sometimes(width not in MONTHS, "2024-01-02", *["2031-05-06 12:00"] * (type != "date" and not zone))
        offset = sometimes(zone or not origin, "1 day", *["6 hours", "-12 hours"] * (type != "date"))
        origin = origin and zone and f"{origin} 00:00 {'-02:00' if zone == '+02:00' else zone}" or origin

        constant, time = Constants(random), f"time::{type}"
        given = {
            "bucket_width": constant(width, "interval"),
            "ts": time,
            "timezone": zone and constant(zone, "text"),
            "origin": origin and constant(origin, type),
        }
        given = {name: it for name, it in given.items() if it}
        by_position = random.randint(0, len(given) + (not zone or bool(origin)))
        if offset:
            given['"offset"'] = constant(offset, "interval", is_clear=by_position <= len(given) or bool(zone))
        arguments = [it if at < by_position else f"{name} => {it}" for at, (name, it) in enumerate(given.items())]

        there = f" AT TIME ZONE '{zone or 'UTC'}'" * (type == "timestamptz")
        shift = f"interval '{offset or 0}'"
        start = f"'{origin}'::{type}{there}" if origin else "timestamp '2000-01-03'"
        local = f"({time}{there}) - {shift}"
        floor = f"date_trunc('{MONTHS[width]}', {local})" if width in MONTHS else f"date_bin('{width}', {local}, {start})"
        plain = f"(({floor} + {shift}){there})::{type}"

        shape = random.choice(
            [
                "SELECT time, {0} AS b FROM {1}",
                "SELECT {0} AS b, count(*) FROM {1} GROUP BY 1",
                "SELECT time FROM {1} WHERE {0} <= '2024-03-31'",
                "SELECT * FROM (SELECT {0} AS b, site, max(time) FROM {1} GROUP BY 1, 2) s WHERE b > '2024-03-30'",
            ]
        )
        table = next(iter(self.tables))
        sql, parameters = constant.bound(shape.format(f"time_bucket({commas(arguments)})", table))
        return sql, parameters, False, reply(self.oracle, shape.format(plain, table))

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


class EpochTrial(StructureTrial):
    """Buckets of any width, which a query computes from the seconds since 1970 of times at and around their edges."""

    QUERIES = 150
    #: Each has the seconds, the width and its reciprocal.
    FORMS = (
        "floor({0} / {1}) * {1}",
        "{1} * floor({0} / {1})",
        "floor({0} * {2}) / {2}",
        "ceil({0} / {1}) * {1}",
        "round({0} / {1}) * {1}",
        "trunc({0} * 1000 / ({1} * 1000)) * {1}",
        "{0} - {0} % {1}",
        "floor(({0} - 1700000000.05) / {1}) * {1}",
    )

    def draw_query(self, random):
        width, reciprocal = random.choice([("0.001", 1000), ("0.02", 50), ("0.1", 10), ("0.2", 5), ("0.3", 3), ("1.5", 0.5), ("60", 0.1)])
        step, nudge = random.choice(["1 ms", "50 ms", "100 ms", "333333 us"]), random.choice([0, 0, 1, -1])
        time = f"time + step * interval '{step}' + interval '{nudge} us'"
        rows = f"(SELECT {time} AS fine, extract(epoch FROM {time}) AS seconds FROM {list(self.tables)[1]}, generate_series(0, 40) step) s"
        bucket = random.choice(self.FORMS).format(random.choice(["seconds", "extract(epoch FROM fine)"]), width, reciprocal)
        # The verdict lets doubles differ in their last digits, which a microsecond does not reach.
        sql = f"SELECT min(fine), max(fine), count(*) FROM {rows} GROUP BY {bucket}"
        return sql, [], False, reply(self.oracle, sql)

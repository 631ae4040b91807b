"""Gap filling, held against the same rows from plain SQL in PostgreSQL."""

import re
from datetime import timedelta
from random import Random

from .beside import FIRST_TIME, StructureTrial
from .constants import Constants
from .structures import COLUMNS, DECLARED
from .verdict import Answer, Failure, reply

DOUBLE = next(name for name, type in COLUMNS.items() if DECLARED[type] in ("float8", "double precision"))


class GapTrial(StructureTrial):
    """Its queries have any width, range, other keys, aggregate and way to fill."""

    QUERIES = 150

    def draw_query(self, random: Random) -> tuple[str, list[object], bool, Answer | Failure]:
        sql, plain = self.draw_pair(random)
        return sql, [], False, reply(self.oracle, plain, [])

    def draw_pair(self, random: Random) -> tuple[str, str]:
        width = f"interval '{random.choice([20, 45, 60, 90, 420])} minutes'"
        start = FIRST_TIME + timedelta(minutes=random.choice([-200, -60, 0, 1, 60, 170]))
        finish = start + timedelta(minutes=random.choice([60, 240, 305, 1560, 1700]))
        keys = random.sample(["site", "unit"], random.randint(0, 2))
        more = "".join(f", {it}" for it in keys)
        measure = f"{random.choice(['avg', 'sum', 'min', 'count'])}({DOUBLE})::float8"
        rows = (
            f"FROM {random.choices(list(self.tables), [8, 3, 1])[0]} WHERE time >= '{start}' AND time < '{finish}'"
            f"{random.choice(['', ' AND unit > 0', f' AND {DOUBLE} < 3'])} GROUP BY 1{more}"
            f"{random.choice(['', '', ' HAVING count(*) < 3'])}"
        )
        between = "extract(epoch FROM g.b - earlier.b) / extract(epoch FROM later.b - earlier.b)"
        ours, in_gap = random.choice(
            [
                (measure, "NULL"),
                (f"locf({measure})", "earlier.v"),
                (f"locf({measure}, 7)", "CASE WHEN earlier.b IS NULL THEN 7 ELSE earlier.v END"),
                (f"interpolate({measure})", f"earlier.v + (later.v - earlier.v) * {between}"),
            ]
        )

        def nearest(name: str, comparison: str, order: str) -> str:
            same = "".join(f" AND {it} = k.{it}" for it in keys)
            found = f"SELECT * FROM found WHERE b {comparison} g.b{same} ORDER BY b {order} LIMIT 1"
            return f"LEFT JOIN LATERAL ({found}) {name} ON true"

        origin = "timestamptz '2000-01-03Z'"
        plain = (
            f"WITH found AS (SELECT date_bin({width}, time, {origin}) AS b{more}, {measure} AS v {rows}) "
            f"SELECT g.b{''.join(f', k.{it}' for it in keys)}, "
            f"CASE WHEN here.b IS NULL THEN {in_gap} ELSE here.v END AS v "
            f"FROM generate_series(date_bin({width}, '{start}', {origin}), '{finish}', {width}) g(b) "
            f"CROSS JOIN (SELECT DISTINCT 1{more and f'{more} FROM found'}) k {nearest('here', '=', 'ASC')} "
            f"{nearest('earlier', '<', 'DESC')} {nearest('later', '>', 'ASC')} WHERE g.b < '{finish}'"
        )
        sql = f"SELECT time_bucket_gapfill({width}, time) AS b{more}, {ours} AS v {rows}"
        return sql, plain


class NestedGapTrial(GapTrial):
    """The same queries within others, and with parameters."""

    AROUND = (
        "SELECT f.*, (SELECT count(*) FROM {t} WHERE time >= f.b) AS n FROM ({q}) f",
        "SELECT f.b, (SELECT max(time) FROM {t} WHERE time < f.b AND f.v IS NULL) AS n FROM ({q}) f",
        "SELECT * FROM ({q}) f WHERE NOT EXISTS (SELECT FROM {t} WHERE time = f.b)",
        "SELECT * FROM ({q}) f WHERE b > '2024-03-30 22:30Z'",
        "SELECT * FROM ({q}) f WHERE v IS NOT NULL",
        "SELECT time, (SELECT count(*) FROM ({q}) f WHERE f.b < o.time) AS n FROM {t} o",
        "SELECT time, time IN (SELECT b FROM ({q}) f) AS n FROM {t}",
        "SELECT f.*, o.time FROM ({q}) f LEFT JOIN {t} o ON o.time = f.b",
        "SELECT f.b, l.time FROM ({q}) f, LATERAL (SELECT time FROM {t} WHERE time > f.b ORDER BY 1 LIMIT 1) l",
        "WITH f AS ({q}) SELECT b, (SELECT count(v) FROM f e WHERE e.b <= f.b) AS n FROM f",
        "SELECT b, count(*), count(v) AS n FROM ({q}) f GROUP BY 1",
    )

    def draw_query(self, random: Random) -> tuple[str, list[object], bool, Answer | Failure]:
        around, table, constant = random.choice(self.AROUND), list(self.tables)[1], Constants(random)
        sql, plain = (around.format(q=it, t=table) for it in self.draw_pair(random))
        sql = re.sub(r"interval '(.*?)'", lambda it: constant(it[1], "interval"), sql)
        sql = re.sub(r"'(2024.*?)'", lambda it: constant(it[1], "timestamptz"), sql)
        sql = sql.replace(", 7)", f", {constant(7, 'float8')})")
        return *constant.bound(sql), False, reply(self.oracle, plain, [])

"""Gap filling, held against the same rows from plain SQL in PostgreSQL."""

from datetime import timedelta
from random import Random

from .beside import FIRST_TIME, StructureTrial
from .structures import COLUMNS, DECLARED
from .verdict import Answer, Failure, reply

DOUBLE = next(name for name, type in COLUMNS.items() if DECLARED[type] in ("float8", "double precision"))


class GapTrial(StructureTrial):
    """Its queries have any width, range, other keys, aggregate and way to fill."""

    QUERIES = 150

    def draw_query(self, random: Random) -> tuple[str, list[object], bool, Answer | Failure]:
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
        return sql, [], False, reply(self.oracle, plain, [])

"""Each shape of query that the tape describes, as somebody who knows the peer would write it.

A shape yields one query, or several that have the same answer if it depends which is quickest.
crates/fleet/src/tape/describe.rs gives the arguments.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import datetime
from zoneinfo import ZoneInfo

from . import joined
from .tape import Query, Rows
from .writer import Key, NeedsRows, Term, Writer, clause, expression, names, number

#: Every local hour, day and month of the benchmark's zones starts on a multiple of this many seconds.
HALF_HOUR = 1800
ALONG_TURBINE = "OVER (PARTITION BY turbine ORDER BY time ROWS UNBOUNDED PRECEDING)"

Texts = Iterator[str]
SHAPES: dict[str, Callable[..., Texts]] = {}


def spellings(w: Writer, query: Query) -> list[str]:
    """The ways to write a query for a set-up: none, if that has a rollup which cannot answer it."""
    try:
        return list((SHAPES | joined.SHAPES)[query.shape](w, query.rows, *query.arguments))
    except NeedsRows:
        return []


def shape(function: Callable[..., Texts]) -> Callable[..., Texts]:
    SHAPES[function.__name__] = function
    return function


# Fixed and varied panels


def _groups(w: Writer, rows: Rows, keys: list[Key], measures: list[dict]) -> str:
    return w.grouped(rows, keys, [w.measure(**measure, has_keys=bool(keys)) for measure in measures])


def _over(inner: str, keys: list[Key], column: str, regroups: bool = False) -> str:
    """The keys and one more column, from another query, in the order of the keys."""
    shown = names(keys)
    rest = clause("GROUP BY", shown) * regroups + clause("ORDER BY", shown)
    return f"SELECT {', '.join([*shown, column])} FROM ({inner}){rest}"


@shape
def groups(w: Writer, rows: Rows, keys: list[Key], measures: list[dict]) -> Texts:
    yield _groups(w, rows, keys, measures) + clause("ORDER BY", names(keys))
    if not measures:
        [tag] = keys
        yield f"SELECT DISTINCT {tag} FROM {w.source(rows, tag)} ORDER BY 1"


@shape
def ranking(w: Writer, rows: Rows, keys: list[Key], measures: list[dict], limit: int, descends: bool) -> Texts:
    order = clause("ORDER BY", [f"m1{' DESC' * descends} NULLS LAST", *names(keys)])
    yield f"{_groups(w, rows, keys, measures)}{order} LIMIT {limit}"


@shape
def having(w: Writer, rows: Rows, keys: list[Key], measures: list[dict], above: float) -> Texts:
    yield f"{_groups(w, rows, keys, measures)} HAVING m1 > {number(above)}{clause('ORDER BY', names(keys))}"


@shape
def aggregate(w: Writer, rows: Rows, keys: list[Key], measures: list[dict], outer: str) -> Texts:
    yield _over(_groups(w, rows, keys, measures), keys[:-1], f"{outer}(m1)", regroups=True)


@shape
def ratio(w: Writer, rows: Rows, keys: list[Key], measures: list[dict]) -> Texts:
    part, whole = (w.measure(**measure) for measure in measures)
    yield w.grouped(rows, keys, [f"1e2 * ({part}) / nullif({whole}, 0)"]) + clause("ORDER BY", names(keys))


@shape
def running(
    w: Writer, rows: Rows, keys: list[Key], measures: list[dict], function: str, before: int | str = "UNBOUNDED"
) -> Texts:
    column = f"m1 - {w.word('previous', 'm1')}" if function == "change" else f"{function}(m1)"
    window = f"{clause('PARTITION BY', keys[1:])} ORDER BY bucket ROWS {before} PRECEDING"
    inner = _groups(w, rows, keys, measures)
    yield f"SELECT *, {column} OVER ({window}) FROM ({inner}){clause('ORDER BY', names(keys))}"


@shape
def points(w: Writer, rows: Rows, of: Term) -> Texts:
    yield f"SELECT time, {expression(of)} FROM {w.scan(rows)} ORDER BY time"


# Mixed panels


def _events(w: Writer, rows: Rows, past: float | None, by: str = "turbine") -> Texts:
    """What follows `FROM` in a query of the readings that differ from the one before, or rise past a level."""
    test = "value <> previous" if past is None else f"value > {number(past)} AND previous <= {number(past)}"
    tags, scan = ", ".join(sorted({"turbine", by})), w.scan(rows)
    previous = f"{w.word('previous', 'value')} {ALONG_TURBINE}"
    yield f"(SELECT time, {tags}, value, {previous} AS previous FROM {scan}) WHERE {test}"
    if w.dialect.is_clickhouse:
        series = f"SELECT {tags}, arraySort(it -> it.1, groupArray((time, value))) AS s FROM {scan} GROUP BY {tags}"
        steps = "arrayPopFront(s.1) AS time, arrayPopFront(s.2) AS value, arrayPopBack(s.2) AS previous"
        yield f"({series}) ARRAY JOIN {steps} WHERE {test}"


@shape
def event_log(w: Writer, rows: Rows, past: float | None, limit: int) -> Texts:
    for events in _events(w, rows, past):
        yield f"SELECT time, turbine, value, previous FROM {events} ORDER BY time DESC, turbine LIMIT {limit}"


@shape
def event_counts(w: Writer, rows: Rows, past: float | None, by: str) -> Texts:
    for events in _events(w, rows, past, by):
        yield f"SELECT {by}, count(*) FROM {events} GROUP BY 1 ORDER BY 1"


@shape
def latest_of_each(w: Writer, rows: Rows, highest: int | None) -> Texts:
    latest = w.grouped(rows, ["turbine"], ["max(last_time)" if w.rollup else "max(time)", w.level("last")])
    yield f"{latest} ORDER BY " + (f"m2 DESC, turbine LIMIT {highest}" if highest else "turbine")


@shape
def newest(w: Writer, rows: Rows, above: float | None, limit: int) -> Texts:
    if above is not None:
        rows = replace(rows, condition=["above", above])
    if w.rollup and limit > 1:
        raise NeedsRows
    columns = "last_time, turbine, latest" if w.rollup else "time, turbine, value"
    yield f"SELECT {columns} FROM {w.source(rows, columns)} ORDER BY 1 DESC, 2 LIMIT {limit}"


@shape
def overlay(w: Writer, rows: Rows, seconds: int, level: str, shift: int) -> Texts:
    before = replace(rows, window=tuple(edge - 1000 * shift for edge in rows.window))
    recent, earlier = (w.grouped(it, [seconds], [w.level(level)], by) for it, by in [(rows, 0), (before, shift)])
    yield f"SELECT bucket, a.m1, b.m1 FROM ({recent}) AS a LEFT JOIN ({earlier}) AS b USING (bucket) ORDER BY 1"


@shape
def totals(w: Writer, rows: Rows, seconds: int, by: str | None, divisor: float) -> Texts:
    keys = [seconds, by] if by else [seconds]
    means = w.grouped(rows, keys + ["turbine"] * (by != "turbine"), [w.level("avg")])
    yield _over(means, keys, f"sum(m1) / {number(divisor)}", regroups=True)


@shape
def calendar(w: Writer, rows: Rows, unit: str, zone: str, by: str | None, level: str, decimals: int) -> Texts:
    """Half hours first, so that the zone is looked up for each of those and not for each row."""
    parts, whole = {
        "avg": (["sum", "count"], "sum(m1) / sum(m2)"),
        "range": (["max", "min"], "max(m1) - min(m2)"),
    }.get(level, ([level], f"{level}(m1)"))
    tags = [by] if by else []
    halves = w.grouped(rows, [HALF_HOUR, *tags], [w.level(part) for part in parts])
    if unit == "hour":
        # Going through the local time would merge the two hours of autumn that are called alike.
        offset = datetime.fromtimestamp(rows.window[1] // 1000, ZoneInfo(zone)).utcoffset().seconds
        start = f"bucket - (bucket + {offset}) % 3600"
    else:
        start = w.word("local start", "bucket", unit, zone)
    columns = [start, *tags, whole if w.is_strict else f"round({whole}, {decimals})"]
    yield f"SELECT {', '.join(columns)} FROM ({halves}) GROUP BY ALL{clause('ORDER BY', ['1', *tags])}"


@shape
def lookup(w: Writer, rows: Rows, label: str, level: str) -> Texts:
    levels = w.grouped(rows, ["turbine"], [w.level(level)])
    yield f"SELECT {label}, avg(m1) FROM ({levels}) AS l JOIN fleet_assets USING (turbine) GROUP BY 1 ORDER BY 1"


@shape
def every_bucket(w: Writer, rows: Rows, seconds: int, level: str) -> Texts:
    first, last = (edge // 1000 // seconds * seconds for edge in rows.window)
    if w.dialect.is_clickhouse:
        levels = w.grouped(rows, [seconds], [f"toNullable({w.level(level)})"])
        yield f"{levels} ORDER BY bucket WITH FILL FROM {first} TO {last + 1} STEP {seconds}"
    else:
        axis = f"generate_series({first}, {last}, {seconds}) AS axis(bucket)"
        levels = w.grouped(rows, [seconds], [w.level(level)])
        yield f"SELECT bucket, m1 FROM {axis} LEFT JOIN ({levels}) USING (bucket) ORDER BY 1"


@shape
def filled(w: Writer, rows: Rows, seconds: int, level: str) -> Texts:
    [chart] = every_bucket(w, replace(rows, window=(rows.window[0], rows.window[1] - 1)), seconds, level)
    last = "anyLast(m1)" if w.dialect.is_clickhouse else "last_value(m1 IGNORE NULLS)"
    yield f"SELECT bucket, {last} OVER (ORDER BY bucket ROWS UNBOUNDED PRECEDING) FROM ({chart}) ORDER BY 1"


@shape
def rises(w: Writer, rows: Rows, by: str) -> Texts:
    steps = f"SELECT {by}, value, {w.word('previous', 'value')} {ALONG_TURBINE} AS previous FROM {w.scan(rows)}"
    rise = "CASE WHEN value < previous THEN value ELSE coalesce(value - previous, 0) END"
    yield f"SELECT {by}, sum({rise}) FROM ({steps}) GROUP BY 1 ORDER BY 1"


@shape
def bands(w: Writer, rows: Rows, low: float, high: float) -> Texts:
    band = f"CASE WHEN value < {number(low)} THEN 1 WHEN value < {number(high)} THEN 2 ELSE 3 END"
    yield f"SELECT {band}, count(*) FROM {w.scan(rows)} AND value >= -1e9 AND value < 1e9 GROUP BY 1 ORDER BY 1"


@shape
def union(w: Writer, rows: Rows, seconds: int, level: str) -> Texts:
    yield f"{w.grouped(rows, [seconds, 'sensor'], [w.level(level)])} ORDER BY 1, 2"


@shape
def pair(w: Writer, rows: Rows, by: str, level: str) -> Texts:
    levels = [w.level(level, ["is", "sensor", sensor]) for sensor in rows.tags["sensor"]]
    yield f"{w.grouped(rows, [by], levels)} HAVING m1 IS NOT NULL AND m2 IS NOT NULL ORDER BY 1"


# Studies


def _pivot(w: Writer, rows: Rows) -> str:
    """Each time and turbine, with a column for each sensor."""
    if w.rollup:
        raise NeedsRows
    return w.grouped(rows, ["time", "turbine"], [w.level("max", ["is", "sensor", it]) for it in rows.tags["sensor"]])


def _readings(w: Writer, rows: Rows, sensor: str, column: str) -> str:
    return f"(SELECT time, turbine, value AS {column} FROM {w.scan(rows.of(sensor))})"


@shape
def power_curve(w: Writer, rows: Rows, wind: str, power: str, bins: int) -> Texts:
    joined = f"{_readings(w, rows, wind, 'm1')} AS w JOIN {_readings(w, rows, power, 'm2')} AS p USING (time, turbine)"
    pivoted = f"({_pivot(w, rows.of(wind, power))}) WHERE m1 IS NOT NULL AND m2 IS NOT NULL"
    for pairs in [joined, pivoted]:
        yield f"SELECT floor(m1 * {bins}) / {bins}, avg(m2), count(*) FROM {pairs} GROUP BY 1 ORDER BY 1"


@shape
def threshold(w: Writer, rows: Rows, above: float, limit: int) -> Texts:
    beyond = w.scan(replace(rows, condition=["above", above]))
    yield f"SELECT turbine, max(value), count(*), min(time) FROM {beyond} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}"


@shape
def correlation(w: Writer, rows: Rows, sensor: str) -> Texts:
    every = f"(SELECT time, turbine, sensor, value FROM {w.scan(rows)})"
    pairs = f"{every} AS s JOIN {_readings(w, rows, sensor, 'other')} AS r USING (time, turbine)"
    yield f"SELECT sensor, {w.word('correlation', 'value', 'other')}, count(*) FROM {pairs} GROUP BY 1 ORDER BY 1"


@shape
def steps(w: Writer, rows: Rows) -> Texts:
    step = f"value - {w.word('previous', 'value')} OVER (PARTITION BY sensor ORDER BY time)"
    scan = w.scan(rows)
    inners = [f"SELECT * FROM (SELECT sensor, {step} AS step FROM {scan}) WHERE step IS NOT NULL"]
    if w.dialect.is_clickhouse:
        each = "arrayPopFront(arrayDifference(arraySort((v, t) -> t, groupArray(value), groupArray(time))))"
        inners.append(f"SELECT sensor, arrayJoin({each}) AS step FROM {scan} GROUP BY 1")
    for inner in inners:
        yield _over(inner, ["sensor"], "max(step), min(step), count(*)", regroups=True)


@shape
def percentiles(w: Writer, rows: Rows, fraction: float) -> Texts:
    both = w.word("discrete percentiles", 0.5, fraction)
    inner = f"SELECT sensor, {both} AS p, count(*) AS c FROM {w.scan(rows)} GROUP BY 1"
    yield _over(inner, ["sensor"], "p[1], p[2], c")


@shape
def export(w: Writer, rows: Rows) -> Texts:
    yield f"SELECT time, turbine, sensor, value FROM {w.scan(rows)} ORDER BY 1, 2, 3"


@shape
def daily_peaks(w: Writer, rows: Rows, zone: str) -> Texts:
    def peak(time: str, value: str) -> list[str]:
        return [w.word("at greatest", time, value, f"-{w.word('milliseconds', time)}"), f"max({value})"]

    halves = w.grouped(rows, ["turbine", HALF_HOUR], peak("high_time", "high") if w.rollup else peak("time", "value"))
    columns = ", ".join([w.word("local start", "bucket", "day", zone), *peak("m1", "m2")])
    yield f"SELECT turbine, {columns} FROM ({halves}) GROUP BY 1, 2 ORDER BY 1, 2"


@shape
def quantiles(w: Writer, rows: Rows, by: str, fraction: float) -> Texts:
    both = w.word("interpolated percentiles", 0.5, fraction)
    yield _over(f"SELECT {by}, {both} AS p FROM {w.scan(rows)} GROUP BY 1", [by], "p[1], p[2]")


@shape
def extract(w: Writer, rows: Rows) -> Texts:
    yield f"{_pivot(w, rows)} ORDER BY 1, 2"


@shape
def episodes(w: Writer, rows: Rows, above: float, limit: int) -> Texts:
    high = f"value > {number(above)}"
    episode = f"sum(CASE WHEN {high} THEN 0 ELSE 1 END) {ALONG_TURBINE}"
    numbered = f"SELECT turbine, time, value, {episode} AS episode FROM {w.scan(rows)}"
    yield (
        f"SELECT turbine, min(time), max(time), count(*) FROM ({numbered}) WHERE {high} "
        f"GROUP BY turbine, episode ORDER BY 4 DESC, 1, 2 LIMIT {limit}"
    )


@shape
def after_events(w: Writer, rows: Rows, above: float, seconds: int) -> Texts:
    """Spans overlap, so this is no `ASOF` join. Each lies in two buckets of its length, which can be joined on."""
    cause, effect = rows.tags["sensor"]
    cell = w.word("bucket number", "time", seconds, "")
    for events in _events(w, rows.of(cause), above):
        for cells, own in [("", ""), (f", {cell} + {w.word('each of', '0, 1')} AS cell", f", {cell} AS cell")]:
            yield (
                "SELECT turbine, began, avg(value), count(*) "
                f"FROM (SELECT turbine, time, value{own} FROM {w.scan(rows.of(effect))}) AS r "
                f"JOIN (SELECT turbine, time AS began{cells} FROM {events}) AS e USING (turbine{own and ', cell'}) "
                f"WHERE time >= began AND time < began + INTERVAL {seconds} SECOND GROUP BY 1, 2 ORDER BY 1, 2"
            )

"""The joined queries, as somebody who knows the peer would write them: with the grouping before the join wherever that can be.

crates/fleet/src/tape/operations.rs gives the tables and the arguments.
"""

from collections.abc import Iterator

from .tape import TAGS, Rows
from .writer import Key, NeedsRows, Term, Writer, names, texts


def joined(w: Writer, rows: Rows, join: Term, keys: list[Key], function: str, of: str, top: int | None) -> Iterator[str]:
    """Every term but the absolute error rises with the value, along a straight line."""
    kind, *arguments = join
    by_period = kind in ("forecasts", "prices")
    needs_register = kind in ("register", "above_limit") or "owner" in keys or "rated_power" in of
    own = [key for key in keys if isinstance(key, int) or key in TAGS]
    own = list(dict.fromkeys(own + (arguments if by_period else []) + ["turbine"] * (needs_register or not by_period)))
    joins = f" JOIN {kind} USING ({arguments[0]}, bucket)" if by_period else ""
    joins += " JOIN turbine_specs USING (turbine)" * needs_register
    shown = ", ".join(names(keys))
    rest = f"GROUP BY {shown} ORDER BY " + (f"level DESC, {shown} LIMIT {top}" if top else shown)

    if (kind == "register" or by_period) and (function == "max" or "abs" not in of):
        if function in ("min", "max"):
            parts = ["min", "max"] if "abs" in of else [function]
            terms = [of.replace("value", f"m{at}") for at in range(2, 2 + len(parts))]
            level = f"{function}(greatest({', '.join(terms)}))" if "abs" in of else f"{function}({terms[0]})"
        else:
            parts, level = ["avg"], f"sum(({of.replace('value', 'm2')}) * m1)" + " / sum(m1)" * (function == "avg")
        groups = w.grouped(rows, own, [w.level(it) for it in ["count", *parts]])
        yield f"SELECT {shown}, {level} AS level, sum(m1) FROM ({groups}) AS r{joins} {rest}"
        return
    columns = [key if isinstance(key, str) else f"{w.bucket(key)} AS bucket" for key in own]
    for more, source in _sources(w, rows, join):
        readings = f"SELECT {', '.join(columns)}, {w.bucket(1)} AS tick, value FROM {w.scan(rows)}{more}"
        yield f"SELECT {shown}, {function}({of}) AS level, count(*) FROM {source.format(readings, joins)} {rest}"


def _sources(w: Writer, rows: Rows, join: Term) -> Iterator[tuple[str, str]]:
    """Each is a further condition on the readings, and what follows `FROM`, with places for those and for other joins."""
    kind, *arguments = join
    if kind == "above_limit":
        for more in ["", " AND value > (SELECT min(temperature_limit) FROM turbine_specs)"]:
            yield more, "({}) AS r{} WHERE value > temperature_limit"
    elif kind in ("during", "before", "outside"):
        first, last = (edge // 1000 for edge in rows.window)
        start, end = (f"began - {arguments[1]}", "began") if kind == "before" else ("began", "ended")
        events = f"{_events(rows)} AND kind = '{arguments[0]}' AND {start} <= {last} AND {end} > {first}"
        spans = f"(SELECT turbine, id, {start} AS opens, {end} AS closes FROM {events}) AS e"
        if kind == "outside":
            # A turbine's events do not overlap, so only the last that has begun can hold a reading.
            nearest = f"SELECT r.*, closes FROM ({{}}) AS r ASOF LEFT JOIN {spans} ON r.turbine = e.turbine AND tick >= opens"
            yield "", f"({nearest}) AS n{{}} WHERE closes IS NULL OR tick >= closes"
        else:
            for more in ["", f" AND turbine IN (SELECT turbine FROM {events})"]:
                yield more, f"({{}}) AS r JOIN {spans} USING (turbine){{}} WHERE tick >= opens AND tick < closes"
    else:
        yield "", "({}) AS r{}"


def newest_events(w: Writer, rows: Rows, limit: int, open_end: int) -> Iterator[str]:
    columns = f"id, turbine, kind, began, nullif(ended, {open_end})"
    yield f"SELECT {columns} FROM {_began(w, rows)} ORDER BY began DESC, id LIMIT {limit}"


def counts_of_events(w: Writer, rows: Rows, by: str, open_end: int | None) -> Iterator[str]:
    events = f"(SELECT turbine, kind FROM {_began(w, rows)}{f' AND ended = {open_end}' if open_end else ''}) AS e"
    yield f"SELECT {by}, count(*) FROM {events}{' JOIN turbine_specs USING (turbine)' * (by == 'owner')} GROUP BY 1 ORDER BY 1"


def _began(w: Writer, rows: Rows) -> str:
    if w.rollup:
        raise NeedsRows
    first, last = rows.window
    return f"{_events(rows)} AND began BETWEEN {-(-first // 1000)} AND {last // 1000}"


def _events(rows: Rows) -> str:
    scope = [f"{tag} IN ({texts(members)})" for tag, members in rows.tags.items() if tag != "sensor"]
    return f"fleet_events WHERE {' AND '.join(scope) or 'true'}"


SHAPES = {it.__name__: it for it in (joined, newest_events, counts_of_events)}

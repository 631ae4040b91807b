"""Dashboards over dense series, refreshed while the table is written, corrected and merged.

One query at a time seldom meets what a cache kept of another. A *panel* is asked again and again,
with a window that follows the latest rows, now and then for other tags, or at an older snapshot.
"""

import re
from random import Random

from .calls import Calls
from .queries import bound
from .scalars import instant
from .sql import Expr, as_group, commas, either, order_by, ours, quoted
from .table import Table
from .trial import LAYOUTS, OVERFLOWS, Trial

PANELS, REFRESHES = 8, 12
QUERIES_IN_A_TRIAL = PANELS * REFRESHES
SIZES = [4000, 8000, 12_000]


class Panel:
    """All of a query but its WHERE clause, and what that usually asks for."""

    #: The parts of its WHERE clause that never change.
    conditions = ()
    has_oracle = True

    def __init__(self, random, table):
        self.random, self.table = random, table
        self.zone = random.choice(["UTC", table.zone])
        self.node = random.randrange(3)
        self.length = int(table.span * random.choice([0.05, 0.2, 0.5, 2]))
        self.scopes = [self._scope(), self._scope()]
        #: Seeds the way in which most of its refreshes are spelled, so that they share a cached plan.
        self.spelling = random.random()
        maker = Calls(random, table, None, self.zone)
        self.time, *self.tags = (Expr(c.name, c.type, c.samples) for c in table.key)

        keys = [maker.bucket(self.time)] * maker.chance(0.6) + maker.some(self.tags, 0, 2)
        keys = random.sample(keys, len(keys))
        calls = maker.one_of(
            *[[self._measure(maker) for _ in range(random.randint(1, 4))]] * 6,
            [self._measure(maker, "last")],
            [self._measure(maker, "last"), Expr("max(time)", "time")],
            [self._latest(maker), Expr(f"min({random.choice(self.tags)})", "text")],
            [self._measure(maker, None, f" FILTER (WHERE {self._pick()})") for _ in range(2)],
            [Expr(f"count(DISTINCT {random.choice(self.tags)})", "int")],
            [] if keys else [Expr("count(*)", "int")],
        )
        if is_windowed := maker.chance(0.1):
            keys, calls = [self.time, *self.tags, self._number()], []
        columns = [Expr(f"c{n}", expr.type) for n, expr in enumerate(keys + calls)]
        self.items = [f"{e} AS {c}" for e, c in zip([*map(as_group, keys), *calls], columns)]
        self.verb = "SELECT" if calls else "SELECT DISTINCT"
        self.shows_now = bool(calls) and maker.chance(0.3)

        self.rest = f" GROUP BY {commas(range(1, len(keys) + 1))}" * bool(keys and calls)
        self.rest += f" HAVING count(*) > {random.randrange(4)}" * (bool(calls) and maker.chance(0.2))
        if is_windowed:
            window = f"PARTITION BY {commas(maker.some(self.tags))} ORDER BY time DESC"
            self.rest = f" QUALIFY rank() OVER ({window}) = 1"
        self.ordered = maker.chance(0.8)
        if self.ordered:
            order = maker.one_of(columns, [f"{c}{maker.direction()}" for c in maker.some(columns)])
            self.rest += order_by(order, columns)
            self.rest += maker.one_of("", "", " LIMIT 10", " LIMIT 5 OFFSET 1" * bool(keys))

    def _scope(self):
        """Some tags, each with some of its values."""
        random, tags = self.random, self.table.tags
        series = random.choices(self.table.series, k=random.choice([1, 1, 3]))
        chosen = random.sample(range(len(tags)), random.randint(0, min(2, len(tags))))
        return {at: sorted({one[at] for one in series}) for at in chosen}

    def _number(self):
        numbers = [c for c in self.table.values if c.type not in ("bool", "text")]
        return self.random.choice([Expr(c.name, c.type) for c in numbers])

    def _pick(self):
        tag, value = self.tags[0], self.random.choice(self.table.series)[0]
        return f"{tag} = {quoted(value) if tag.type == 'text' else value}"

    def _latest(self, maker):
        x = self._number()
        name, way, at = maker.one_of(("first_value", " DESC", 1), ("last_value", "", -1))
        order = order_by([f"time{way}"], [x])
        return Expr(either(f"{name}({x}{order})", f"(list({x}{order}))[{at}]"), x.type)

    def _measure(self, maker, name=None, tail=""):
        x = self._number()
        match name or maker.one_of("count", "sum", "avg", "avg", "min", "max", "last"):
            case "count":
                return Expr(f"count({maker.one_of('*', x)}){tail}", "int")
            case "last":
                return maker.at_end("last", x, self.time, tail)
            case "min" | "max" as name:
                return maker.extreme(name, x, tail)
            case name:
                return maker.total(name, x, "", tail)

    def _selection(self, maker, tag, values):
        """A join and a test, of which one selects the rows with these values of a tag."""
        items = commas(maker.constant(tag, value, bare=True) for value in values)
        literals = [quoted(value) if tag.type == "text" else f"({value})::bigint" for value in values]
        # With a value twice, a join has each of its rows twice.
        rows = commas(f"({literal})" for literal in literals + literals[: maker.chance(0.2)])
        chosen = f"chosen_{self.tags.index(tag)}"
        own = f"FROM {self.table.name} AS {chosen} WHERE {chosen}.{tag} IN ({items})"
        return maker.one_of(
            *[("", f"{tag} IN ({items})")] * 5,
            ("", f"coalesce({tag}, {tag}) IN ({items})"),
            ("", f"({tag}, 1) IN ({commas(f'({literal}, 1)' for literal in literals)})"),
            ("", f"{tag} IN (SELECT x FROM (VALUES {rows}) AS {chosen} (x))"),
            ("", f"{tag} IN (SELECT {chosen}.{tag} {own})"),
            ("", f"{tag} NOT IN (SELECT {chosen}.{tag} {own.replace(' IN ', ' NOT IN ', 1)})"),
            (f"JOIN (VALUES {rows}) AS {chosen} ({chosen}) ON {tag} = {chosen}.{chosen} ", None),
            (f"JOIN (SELECT DISTINCT {chosen}.{tag} AS {chosen} {own}) AS {chosen} ON {tag} = {chosen}.{chosen} ", None),
        )

    def query(self, stamp, latest):
        """As it is asked at a snapshot whose rows reach the time `latest`."""
        random = self.random
        maker = Calls(Random(self.spelling if random.random() < 0.8 else random.random()), self.table, stamp, self.zone)
        scope = self.scopes[random.random() < 0.2].items()
        selections = [self._selection(maker, self.tags[at], values) for at, values in scope]
        joins, tests = "".join(join for join, _ in selections), [test for _, test in selections if test]
        if len(tests) == 2 and maker.chance(0.2):
            tests = [f"({' OR '.join(tests)})"]
        maker.has_oracle, tests = self.has_oracle, [*tests, *self.conditions]
        last = latest + random.choice([0, random.randint(-self.length, self.length) // 4])
        low, high = (maker.constant(self.time, time) for time in (last - self.length, last))
        closed = [f"time BETWEEN {low} AND {high}", f"time >= {low} AND time < {high}"]
        tests.append(maker.one_of(*closed, f"time > {low}"))
        items = self.items + [f"{either('now()', instant(stamp))} AS as_of"] * self.shows_now
        where = " AND ".join(maker.random.sample(tests, len(tests)))
        text = f"{self.verb} {commas(items)} FROM {self.table.name} {joins}WHERE {where}{self.rest}"
        return bound(self.around(text), maker, self.ordered)

    def around(self, text):
        return text


class _Unchanging(Calls):
    """Writes constants that mean the same in every refresh: no parameter, and no `now()`."""

    def constant(self, *arguments, **options):
        while True:
            self.parameters.clear()
            text = super().constant(*arguments, **options)
            if not self.parameters and "now()" not in text:
                return text


class GeneralPanel(Panel):
    """One with any keys, measures and conditions that tiles can be kept for, over windows of two lengths."""

    KEEPS_ALL = re.compile(r"string_agg|nth_value|(?<!approx_)(percentile_|median)")

    def __init__(self, random, table):
        super().__init__(random, table)
        maker = _Unchanging(random, table, 0, self.zone)
        columns = [Expr(c.name, c.type, c.samples) for c in table.declared]
        values = [column for column in columns if column.sql in {c.name for c in table.values}]
        self.lengths = [self.length, self.length // 3]

        keys = [maker.one_of(maker.bucket, maker.of_time)(self.time)] * maker.chance(0.6)
        keys += [maker.one_of(tag, maker.computed([tag])) for tag in maker.some(self.tags, 0, 2)]
        keys += [maker.computed(values)] * maker.chance(0.2)
        some = lambda: maker.predicate(maker.one_of(maker.some(values, 1, 1), self.tags, columns))
        self.conditions = [f"({some()})"] * maker.chance(0.4)
        if maker.chance(0.4):
            # Summaries can answer these, wherever the least and the greatest settle the conditions.
            numbers = [column for column in values if column.type not in ("bool", "text")]
            limit = lambda x: f"{x} {maker.one_of('<', '<=', '>', '>=', '<>')} {maker.constant(x)}"
            some = lambda: maker.one_of(*[limit(random.choice(numbers))] * 3, maker.test(self.tags))
            keys, self.conditions = maker.some(self.tags, 0, 2), [some()] * maker.chance(0.5)
            tails = [f" FILTER (WHERE {some()})" * maker.chance(0.5) for _ in range(random.randint(1, 3))]
            calls = [self._measure(maker, maker.one_of("count", "sum", "min", "max"), it) for it in tails]
            calls += [Expr(f"count(DISTINCT {random.choice(self.tags)}){tails[0]}", "int")] * maker.chance(0.4)
        else:
            drawn = (maker.aggregate(columns, SIZES[-1]) for _ in range(100))
            calls = [it for it in drawn if not self.KEEPS_ALL.search(ours(it))][: random.randint(1, 3)]
        if maker.chance(0.1):
            # An estimate has no oracle, but must be the same from tiles as from a scan.
            calls.append(Expr(f"approx_median({maker.number(values)})", "double"))
            self.has_oracle = False

        names = [Expr(f"c{n}", expr.type) for n, expr in enumerate(keys + calls)]
        self.items = [f"{e} AS {c}" for e, c in zip([*map(as_group, keys), *calls], names)]
        self.rest = f" GROUP BY {commas(range(1, len(keys) + 1))}" * bool(keys)
        self.verb, self.shows_now, self.ordered = "SELECT", False, False

    def query(self, stamp, latest):
        self.length = self.random.choice(self.lengths)
        return super().query(stamp, latest)


class NestedPanel(Panel):
    """An aggregate over a chart's groups, which keeps some of their keys."""

    def __init__(self, random, table):
        super().__init__(random, table)
        maker = _Unchanging(random, table, 0, self.zone)
        keys = [maker.bucket(self.time), *maker.one_of(self.tags, maker.some(self.tags, 1, len(self.tags)))]
        calls = [self._measure(maker) for _ in range(random.randint(1, 2))]
        names = [Expr(f"c{n}", expr.type, expr.samples) for n, expr in enumerate(keys + calls)]
        self.items = [f"{e} AS {c}" for e, c in zip([*map(as_group, keys), *calls], names)]
        self.rest = f" GROUP BY {commas(range(1, len(keys) + 1))}"
        self.rest += f" HAVING count(*) > {random.randrange(3)}" * maker.chance(0.2)
        self.verb, self.shows_now, self.ordered = "SELECT", False, False

        kept = names[:1] * maker.chance(0.6) + maker.some(names[1 : len(keys)], 0, 1)
        outer = []
        for x in random.choices(names[len(keys) :], k=random.randint(1, 3)):
            tail = f" FILTER (WHERE {random.choice(names[len(keys) :])} > 0)" * maker.chance(0.2)
            match maker.one_of("count", "sum", "sum", "avg", "min", "max", "stddev_samp"):
                case "count":
                    outer.append(f"count({maker.one_of('*', x)}){tail}")
                case "min" | "max" as name:
                    outer.append(maker.extreme(name, x, tail))
                case name:
                    outer.append(maker.total(name, x, "", tail))
        self.outer = commas([*map(as_group, kept), *outer])
        self.outer_keys = f" GROUP BY {commas(range(1, len(kept) + 1))}" * bool(kept)

    def around(self, text):
        return f"SELECT {self.outer} FROM ({text}) AS parts{self.outer_keys}"


class OrderedPanel(Panel):
    """One that depends on an order: of the steps from row to row, of the newest rows, or of a ranking."""

    has_oracle = False

    def __init__(self, random, table):
        super().__init__(random, table)
        maker, x = _Unchanging(random, table, 0, self.zone), self._number()
        level = maker.constant(next(Expr(c.name, c.type, c.samples) for c in table.values if c.name == x.sql))
        tags = [tag.sql for tag in maker.one_of(self.tags, self.tags, maker.some(self.tags, 1, len(self.tags)))]
        limit = f" LIMIT {maker.one_of(1, 3, 40)}" + " OFFSET 1" * maker.chance(0.2)
        newest = f" ORDER BY time{maker.one_of(' DESC', ' DESC', '')}{limit}"
        self.verb, self.shows_now, self.ordered, self.outer = "SELECT", False, False, "{}"
        match maker.one_of("steps", "steps", "steps", "timeline", "newest", "ranking"):
            case "steps":
                over = f"OVER (PARTITION BY {commas(tags)} ORDER BY time)"
                self.items, self.rest = ["time", *tags, f"{x} AS own", f"lag({x}) {over} AS before"], ""
                self.items += [f"lag(time) {over} AS since"] * maker.chance(0.3)
                crossings = [f"own > {level} AND before <= {level}", f"own <= {level} AND (before > {level}) IS NOT FALSE"]
                changes = ["own <> before", "before <> own", "own <> before AND own > " + str(level), "own < before", "own IS DISTINCT FROM before", "own > before OR own IS NULL"]
                rows = f"FROM ({{}}) AS steps WHERE {maker.one_of(*crossings * 2, *changes)}"
                counts = [f"SELECT count(*) {rows}", f"SELECT {tags[0]}, count(*) {rows} GROUP BY 1"]
                self.outer = maker.one_of(f"SELECT * {rows}", *[f"SELECT * {rows}{newest}"] * 2, *counts)
            case "timeline":
                calls = [f"average(time_weight('{maker.one_of('LOCF', 'Linear')}', time, {x}))"]
                calls += [f"{name}(counter_agg(time, {x}))" for name in ("delta", "num_changes")]
                self.items, self.rest = [*tags, *calls], f" GROUP BY {commas(tags)}"
            case "newest":
                self.items, self.rest = ["time", tags[0], *(c.name for c in maker.some(table.values, 1, 3))], newest
                self.conditions = [f"{x} {maker.one_of('>', '=', '<=')} {level}"] * maker.chance(0.8)
            case "ranking":
                measure = maker.one_of(*[self._measure(maker)] * 3, f"count(DISTINCT {random.choice(self.tags)})")
                self.items = [*tags, f"{measure} AS m"]
                self.rest = f" GROUP BY {commas(tags)} ORDER BY m{maker.direction()}, {commas(tags)}{limit}"

    def around(self, text):
        return self.outer.replace("{}", text)


class PanelTrial(Trial):
    make_panel = Panel
    #: The settings under which a query takes none of the ways that are on trial.
    plain = (("shortcuts", "off"), ("plan_cache", "off"))

    def make_table(self, _sizes):
        return Table(self.random, f"panels_{self.seed}", self.random.choice(SIZES), is_dense=True)

    def run(self):
        panels = [self.make_panel(Random(f"{self.seed} panel {n}"), self.table) for n in range(PANELS)]
        latest = {}
        with self.begun():
            for refresh in range(REFRESHES):
                # Half of the rows come first, and a refresh sometimes finds nothing new.
                until = 0.5 + 0.5 * (refresh + 1) / REFRESHES if self.random.random() < 0.8 else 0.5
                self.history.advance(self.writers, until, most=1 / 30 if refresh else 1 / 10)
                latest[self.take_snapshot()] = max(self.history.live)[0]
                for number, panel in enumerate(panels):
                    may_be_old = self.random.random() < 0.2
                    stamp = self.random.choice(self.stamps if may_be_old else self.stamps[-1:])
                    self.refresh(f"panel {number}, refresh {refresh}", panel, stamp, latest[stamp])
        return self.outcome

    def refresh(self, name, panel, stamp, latest):
        query = panel.query(stamp, latest)
        is_fresh = stamp == self.stamps[-1] and "now()" not in query.sql
        usual = {"node": panel.node, "timezone": panel.zone} | dict.fromkeys(dict(self.plain))
        usual |= {"snapshot": None if is_fresh else stamp, "layout": None}
        layouts = panel.random.sample(LAYOUTS, len(LAYOUTS))
        ways = [usual | {"layout": layout} for layout in [None, *layouts]]
        ways.append(ways[-1] | dict(self.plain))
        expected = self.oracle.ask(stamp, panel.zone, query.oracle_sql) if query.oracle else None
        overflows = self.outcome.counts[OVERFLOWS]
        if problem := self.check(query, expected, stamp, ways):
            return self.report(name, panel.zone, query, problem)
        if self.outcome.counts[OVERFLOWS] > overflows:
            self.outcome.counts["panels whose sum overflows"] += 1
            return None

        [(_, scanned), (plan, read)] = self.clients[panel.node].ask(
            f"SELECT plan, blocks FROM system.queries WHERE sql LIKE '%FROM {self.table.name} %' "
            "AND state = 'finished' AND sql NOT LIKE '%system.queries%' ORDER BY id DESC LIMIT 2"
        )
        self.outcome.counts["panels"] += 1
        self.outcome.counts["panels with a cached plan"] += plan == "cached"
        self.outcome.counts["panels that read fewer blocks by shortcuts"] += read < scanned


class GeneralPanelTrial(PanelTrial):
    make_panel = GeneralPanel


class NestedPanelTrial(PanelTrial):
    make_panel = NestedPanel


class OrderedPanelTrial(PanelTrial):
    make_panel = OrderedPanel
    plain = (*PanelTrial.plain, ("distribute", "on"))

"""Random constants, expressions and predicates over some columns."""

import math
from datetime import timedelta, timezone
from zoneinfo import ZoneInfo

from .sql import Expr, commas, either, quoted
from .table import DAY, HOUR, MINUTE, SECOND, moment

NUMBERS = ("int", "bigint", "real", "double")
COMPARISONS = ["=", "<>", *["<", "<=", ">", ">="] * 2]
WIDTHS = [1000, SECOND, 7 * SECOND, MINUTE, 5 * MINUTE, HOUR, 90 * MINUTE, DAY, 7 * DAY]
UNITS = ["second", "minute", "hour", "day", "week", "month", "year"]
#: The Monday from which `time_bucket` counts.
MONDAY = 946_857_600 * SECOND


def interval(micros):
    units = [("hours", HOUR), ("minutes", MINUTE), ("seconds", SECOND), ("microseconds", 1)]
    parts = []
    for name, length in units:
        count, micros = divmod(micros, length)
        parts += [f"{count} {name}"] * (count > 0)
    return f"interval '{' '.join(parts) or '0 seconds'}'"


def instant(micros):
    """For DuckDB, the time that an integer stands for."""
    return f"make_timestamptz(({micros})::bigint)"


def floor_to(integer, width, origin=0):
    return f"({integer} - (({integer} - ({origin})) % {width} + {width}) % {width})"


class Scalars:
    """The parts of one query, which is asked at the snapshot `stamp` in the time zone `zone`."""

    def __init__(self, random, table, stamp, zone):
        self.random, self.table, self.stamp, self.zone = random, table, stamp, zone
        #: The values of those constants that are bound, by the mark that stands for each.
        self.parameters = {}
        self._binds = random.choice([0, 0, 0.7])

    def chance(self, probability):
        return self.random.random() < probability

    def one_of(self, *choices):
        return self.random.choice(choices)

    def pick(self, columns, *types):
        """One of the columns that have one of the types, if there are any."""
        fitting = [column for column in columns if column.type in types]
        return self.random.choice(fitting) if fitting else None

    def some(self, items, least=1, most=3):
        return self.random.sample(items, min(len(items), self.random.randint(least, most)))

    # Constants

    def near(self, expr):
        """A value that the expression takes, or one just beside it."""
        value = self.random.choice(expr.samples or self._usual(expr.type))
        if expr.type == "bool" or self.chance(0.7):
            return value
        if expr.type == "text":
            return self.one_of(value[:-1], value + " ", value + "0")
        if expr.is_float:
            return math.nextafter(value, self.one_of(math.inf, -math.inf))
        return max(-(2**63) + 1, min(2**63 - 1, value + self.one_of(-1, 1)))

    def _usual(self, type):
        usual = {"time": self.table.times, "text": ["a", "s030"], "bool": [True, False]}
        return usual.get(type, [0, 1, 2, 10] if "int" in type else [0.0, 0.5, 100.0])

    def constant(self, expr, value=None, bare=False):
        value = self.near(expr) if value is None else value
        if expr.type == "time":
            bound, text = moment(value), either(self._time(value), instant(value))
        elif expr.is_float:
            cast = f"'{value!r}'::double precision"
            bound, text = value, either(repr(value) if math.isfinite(value) else cast, cast)
        else:
            bound, text = value, quoted(value) if expr.type == "text" else f"({value})"
            text = str(value) if bare and expr.type != "text" else text
        if not self.chance(self._binds):
            return text
        mark = f"\x04{len(self.parameters)}\x04"
        self.parameters[mark] = bound
        return either(mark, text)

    def _time(self, micros):
        time = moment(micros)
        local = time.astimezone(ZoneInfo(self.zone))
        is_ambiguous = local.replace(fold=0).utcoffset() != local.replace(fold=1).utcoffset()
        offset = timezone(timedelta(minutes=self.one_of(-480, 120, 330)))
        return self.one_of(
            f"'{time.isoformat().replace('+00:00', 'Z')}'",
            f"'{time.astimezone(offset).isoformat()}'",
            f"'{time}'::timestamptz",
            f"timestamptz '{local}'",
            f"'{local if is_ambiguous else local.replace(tzinfo=None)}'",
            f"now() - {interval(self.stamp - micros)}",
            f"to_timestamp({micros // SECOND}) + {interval(micros % SECOND)}",
        )

    # Expressions

    def width(self, least=1):
        """A width of buckets, of which the table has a handful to some hundreds."""
        fitting = [w for w in WIDTHS if w >= max(least, self.table.span / 300)]
        return self.random.choice(fitting[:3])

    def bucket(self, time):
        """A time rounded down, in one of the ways that people write that."""
        micros, width, origin = f"epoch_us({time})", self.width(), self.near(time)
        seconds = self.width(SECOND) // SECOND
        unit = self.random.choice(UNITS)

        def fixed(sql, width, origin=0):
            samples = tuple(t - (t - origin) % width for t in self.some(self.table.times, 9, 9))
            return Expr(either(sql, instant(floor_to(micros, width, origin))), "time", samples)

        epoch = f"floor(extract(epoch from {time}) / {seconds}) * {seconds}"
        match self.random.randrange(9):
            case 0 | 1:
                return fixed(f"date_bin({interval(width)}, {time})", width)
            case 2:
                return fixed(f"date_bin({interval(width)}, {time}, '{moment(origin)}')", width, origin)
            case 3:
                return fixed(f"time_bucket({interval(width)}, {time})", width, MONDAY)
            case 4:
                return fixed(f"to_timestamp({epoch})", seconds * SECOND)
            case 5:
                samples = tuple(
                    float(t // SECOND // seconds * seconds) for t in self.some(self.table.times, 9, 9)
                )
                whole = f"({floor_to(micros, seconds * SECOND)} / {SECOND})::double"
                return Expr(either(epoch, whole), "double", samples)
            case 6:
                days = self.one_of("1 day", "1 week", "1 month", "3 months")
                return Expr(f"time_bucket(interval '{days}', {time}, '{self.table.zone}')", "time")
            case _:
                # DuckDB goes by way of the clock's face, and so mistakes an hour that comes twice.
                offset = f"extract(timezone from {time}) * {SECOND}"
                length = {"second": SECOND, "minute": MINUTE, "hour": HOUR}.get(unit)
                sql = f"date_trunc('{unit}', {time})"
                if length and (unit != "hour" or self.zone != "Australia/Lord_Howe"):
                    return Expr(either(sql, instant(floor_to(micros, length, f"-{offset}"))), "time")
                return Expr(sql.replace("'hour'", "'day'"), "time")

    def of_time(self, time):
        match self.random.randrange(8):
            case 0:
                part = self.one_of("minute", "hour", "day", "dow", "doy", "month", "year")
                return Expr(f"extract({part} from {time})::bigint", "int")
            case 1:
                shift = self.one_of(1, SECOND, HOUR) * self.random.randint(1, 30)
                sign = self.one_of("+", "-")
                return Expr(f"({time} {sign} {interval(shift)})", "time")
            case 2:
                return Expr(f"extract(hour from {time} AT TIME ZONE '{self.table.zone}')::bigint", "int")
            case 3:
                samples = tuple(t / SECOND for t in self.some(self.table.times, 9, 9))
                exact = f"(epoch_us({time})::double / 1e6)"
                return Expr(either(f"extract(epoch from {time})", exact), "double", samples)
            case _:
                return self.bucket(time)

    def double(self, number):
        return number if number.type == "double" else Expr(f"{number}::double precision", "double")

    def computed(self, columns):
        """An expression that is more than a column."""
        column = self.random.choice(columns)
        other = self.pick(columns, column.type)
        if self.chance(0.15):
            return Expr(
                f"(CASE WHEN {self.test(columns)} THEN {column} END)", column.type, column.samples
            )
        if self.chance(0.1):
            return Expr(f"coalesce({column}, {other})", column.type, column.samples)
        match column.type:
            case "time":
                return self.of_time(column)
            case "text":
                sql = self.one_of(f"substr({column}, 1, 2)", f"({column} || {other})")
                return self.one_of(Expr(sql, "text"), Expr(f"length({column})", "int"))
            case "int":
                return Expr(f"({column}::bigint {self.one_of('+ 1', '% 3', '/ 2', '* -1')})", "int")
            case "bigint":
                return Expr(f"({column} % 5)", "int")
            case "bool":
                return Expr(f"(NOT {column})", "bool")
        x, y = self.double(column), self.double(self.pick(columns, *NUMBERS))
        tenth = either("0.1", "0.1::double")
        # As in PostgreSQL, overflow and underflow are errors. So the extremes are kept out of these.
        a, b = (f"(CASE WHEN abs({it}) NOT BETWEEN 1e150 AND 1.7976931348623157e308 AND abs({it}) NOT BETWEEN 5e-324 AND 1e-150 THEN {it} END)" for it in (x, y))
        forms = [f"({x} + {tenth})", f"({a} * {tenth})", f"({a} * {b})", f"({a} - {y})"]
        return Expr(self.one_of(*forms, f"abs({x})", f"floor({x})", f"(-{x})"), "double")

    def expression(self, columns):
        return self.computed(columns) if self.chance(0.3) else self.random.choice(columns)

    def number(self, columns):
        """Floats more often than not. If nothing is a number, a constant."""
        column = self.pick(columns, "double", "real") if self.chance(0.7) else None
        column = column or self.pick(columns, *NUMBERS) or Expr("1::bigint", "int")
        computed = self.computed([column, self.pick(columns, *NUMBERS) or column])
        return computed if self.chance(0.25) else column

    # Predicates

    def test(self, columns):
        """One comparison, most often of the time or a tag."""
        expr = self.pick(columns, "time") if self.chance(0.25) else None
        expr = expr or self.random.choice(columns)
        if self.chance(0.35 if expr.type == "time" else 0.1):
            expr = self.of_time(expr) if expr.type == "time" else self.computed([expr])
        negated = self.one_of("", "", "", "NOT ")
        if expr.type == "bool":
            return self.one_of(f"{expr}", f"{expr} IS NOT TRUE", f"{expr} IS NULL")
        if expr.type == "text" and self.chance(0.3):
            return self._like(expr, negated)
        match self.random.randrange(12):
            case 0 | 1:
                low, high = (self.constant(expr, v) for v in sorted([self.near(expr), self.near(expr)]))
                return f"{expr} {negated}BETWEEN {low} AND {high}"
            case 2 | 3:
                items = [self.constant(expr) for _ in range(self.one_of(1, 2, 3, 5, 12))]
                # A list takes the type of a `real` before it, which DuckDB would widen instead.
                expr = self.double(expr) if expr.type == "real" else expr
                return f"{expr} {negated}IN ({commas(items + ['NULL'] * self.chance(0.05))})"
            case 4:
                return f"{self.constant(expr)} {self.random.choice(COMPARISONS)} {expr}"
            case 5:
                return self.one_of(
                    f"{expr} IS {self.one_of('NOT ', 'NOT ', '')}NULL",
                    f"({expr} IS {negated}DISTINCT FROM ({self.constant(expr)}))",
                    f"{expr} {self.random.choice(COMPARISONS)} {self.pick(columns, expr.type) or expr}",
                )
            case _:
                return f"{expr} {self.random.choice(COMPARISONS)} {self.constant(expr)}"

    def _like(self, expr, negated):
        prefix = self.near(expr)[: self.random.randint(0, 3)]
        for special in "\\%_":
            prefix = prefix.replace(special, "\\" + special)
        pattern = self.one_of("{}%", "{}%", "{}%", "{}_%", "{}", "{}_", "%{}%", "{}%c").format(prefix)
        escape = either("", " ESCAPE '\\'")
        return f"{expr} {negated}LIKE {self.constant(expr, pattern)}{escape}"

    def predicate(self, columns, depth=2):
        if depth == 0 or self.chance(0.7):
            return self.test(columns)
        # Alternatives are often about one column, and then they can prune.
        columns = self.one_of(columns, self.some(columns, 1, 2))
        left, right = (self.predicate(columns, depth - 1) for _ in range(2))
        return f"{self.one_of('', '', 'NOT ')}(({left}) {self.one_of('OR', 'OR', 'AND')} ({right}))"

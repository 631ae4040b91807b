"""Random calls of aggregate and window functions."""

from .scalars import Scalars
from .sql import Expr, commas, either, order_by, tie_keys

OF_ONE = ["sum", "avg"] * 4 + ["var_samp", "var_pop", "stddev_samp", "stddev_pop"]
OF_TWO = ["corr", "covar_samp", "covar_pop"] + [
    f"regr_{name}" for name in "avgx avgy sxx syy sxy slope intercept r2".split()
]
ALIASES = {"var_samp": "variance", "stddev_samp": "stddev"}
#: Up to so many values, the sketch is exact.
SKETCH_BUCKETS = 2048
#: Stands in a window's ORDER BY until it is known which columns its SELECT uses.
TIES = "\x05"


class Calls(Scalars):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        #: Not if the answer is an estimate, say. The replicas must agree on it all the same.
        self.has_oracle = True
        #: The lengths of the orders whose ties a list has left to be broken by the data.
        self._open_orders = set()

    def direction(self):
        return self.one_of("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def sort_keys(self, columns, least=1):
        return [f"{self.expression([c])}{self.direction()}" for c in self.some(columns, least, 2)]

    def aggregate(self, columns, rows, outermost=False):
        """An aggregate of at most `rows` rows. Arrays and estimates go no further than the answer."""
        tail = f" FILTER (WHERE {self.predicate(columns)})" if self.chance(0.2) else ""
        distinct = "DISTINCT " if self.chance(0.15) else ""
        x = self.expression(columns)
        match self.random.randrange(14):
            case 0 | 1:
                return self._in_order(x, columns, distinct, tail, outermost)
            case 2:
                return self._percentile(columns, rows, tail, outermost)
            case 3 if flag := self.pick(columns, "bool"):
                return Expr(f"{self.one_of('bool_and', 'bool_or')}({flag}){tail}", "bool")
            case 3 if bits := self.pick(columns, "int", "bigint"):
                start = self.one_of(f"bit_and({distinct}", f"bit_or({distinct}", "bit_xor(")
                return Expr(f"{start}{bits}){tail}", bits.type)
            case 4 if outermost and x.type in ("text", "bigint") and self.chance(0.3):
                self.has_oracle = False
                return Expr(f"approx_distinct({x}){tail}", "int")
            case 4:
                return Expr(either(f"any_value({x}){tail}", _least(x, tail)), x.type, x.samples)
            case 5 if time := self.pick(columns, "time"):
                return self.at_end(self.one_of("first", "last"), x, time, tail)
            case _:
                return self._in_any_order(columns, distinct, tail)

    def at_end(self, name, x, time, tail):
        way = {"first": "ASC", "last": "DESC"}[name]
        keys = f"{time} {way} NULLS LAST, {x} {way} NULLS LAST, {_sign(x)} {way}"
        where = f"{tail[:-1]} AND" if tail else " FILTER (WHERE"
        theirs = f"first({x} ORDER BY {keys}){where} {time} IS NOT NULL)"
        return Expr(either(f"{name}({x}, {time}){tail}", theirs), x.type, x.samples)

    def extreme(self, name, x, tail):
        way = {"min": "ASC", "max": "DESC"}[name]
        return Expr(either(f"{name}({x}){tail}", _least(x, tail, way)), x.type, x.samples)

    def _in_any_order(self, columns, distinct, tail):
        """The aggregates that can have any frame too. `tail` is their FILTER and OVER."""
        x, any = self.number(columns), self.expression(columns)
        match self.random.randrange(10):
            case 0 | 1:
                return Expr(f"count({self.one_of('*', f'{distinct}{any}')}){tail}", "int")
            case 2 | 3:
                return self.extreme(self.one_of("min", "max"), any, tail)
            case 4:
                name = self.random.choice(OF_TWO)
                y, x = (self.double(n) if n.type == "bigint" else n for n in (self.number(columns), x))
                theirs = f"exact_of_pairs('{name}', list({y}){tail}, list({x}){tail})"
                return Expr(either(f"{name}({y}, {x}){tail}", theirs), "double")
        return self.total(self.random.choice(OF_ONE), x, distinct, tail)

    def total(self, name, x, distinct, tail):
        """One of `OF_ONE`."""
        if name == "sum" and x.type == "int":
            return Expr(f"(sum({distinct}{x}){tail})::bigint", "bigint")
        if name == "sum" and x.type == "bigint":
            name = "avg"
        function = "exact_of_doubles" if x.is_float else "exact_of_integers"
        ours = f"{self.one_of(name, ALIASES.get(name, name))}({distinct}{x}){tail}"
        theirs = f"{function}('{name}', list({distinct}{x}){tail})"
        if name == "sum" and x.type == "real":
            return Expr(either(ours, f"nearest_real({theirs})"), "real", _floats(x))
        return Expr(either(ours, theirs), "double", _floats(x))

    def _in_order(self, x, columns, distinct, tail, outermost):
        keys = self.some([f"{x}{self.direction()}"], 0, 1) if distinct else self.sort_keys(columns, 0)
        # Two lists of one order break its ties by both their values, so a later one's order leaves none.
        if not distinct and len(keys) in self._open_orders:
            keys = [*keys, x]
        elif not distinct:
            self._open_orders.add(len(keys))
        order = order_by(keys, [x])
        if distinct:
            order = either(order_by(keys, []), order_by(keys or [x], []))
        if x.type == "text":
            return Expr(f"string_agg({distinct}{x}, '|'{order}){tail}", "text")
        if outermost and x.type != "time" and self.chance(0.5):
            return Expr(f"array_agg({distinct}{x}{order}){tail}", "array")
        order = order_by(keys, [x])
        ours, index = self.one_of(("first_value({}", 1), ("last_value({}", -1), ("nth_value({}, 2", 2))
        sql = either(f"{ours.format(x)}{order}){tail}", f"(list({x}{order}){tail})[{index}]")
        return Expr(sql, x.type, x.samples)

    def _percentile(self, columns, rows, tail, outermost):
        x, way = self.number(columns), self.one_of("", "", " DESC")
        fraction = self.one_of(0, 0.1, 0.25, 0.5, 0.9, 0.99, 1)
        if self.chance(0.3):
            x = self.expression(columns)
            keys = commas(f"{key}{way}" for key in (x, _sign(x)))
            kept = f"list_filter(list({x} ORDER BY {keys}){tail}, lambda v: v IS NOT NULL)"
            theirs = f"{kept}[greatest(1, ceil({fraction}::double * count({x}){tail}))::bigint]"
            ours = f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {x}{way}){tail}"
            return Expr(either(ours, theirs), x.type, x.samples)
        approx = (outermost or rows <= SKETCH_BUCKETS) and self.chance(0.3)
        self.has_oracle &= not approx or rows <= SKETCH_BUCKETS
        ours = f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY {x}{way})"
        if self.chance(0.3):
            ours, fraction, way = f"median({x})", 0.5, ""
        if approx and way:
            fraction, way = 1 - fraction, ""
        x = self.double(x)
        theirs = f"exact_percentile(list({x} ORDER BY {x}{way}){tail}, '{fraction}')"
        return Expr(either(f"{'approx_' * approx}{ours}{tail}", theirs), "double", _floats(x))

    def partition_keys(self, columns):
        return self.some(columns, 0, 2)

    def window(self, columns, rows):
        """A window function over at most `rows` rows."""
        partition = self.partition_keys(columns)
        partition = f"PARTITION BY {commas(partition)}" if partition else ""
        time = self.pick(columns, "time")
        keys = [time] if time and self.chance(0.4) else self.sort_keys(columns, self.one_of(0, 1, 1))
        with_ties = partition + order_by(keys, [])
        in_total = partition + either(order_by(keys, []), f" ORDER BY {commas([*keys, TIES])}")
        x = self.expression(columns)
        nulls = self.one_of("", "", " IGNORE NULLS")

        def positional(name, arguments, over):
            sql = either(f"{name}({arguments}){nulls}", f"{name}({arguments}{nulls})")
            return Expr(f"{sql} OVER ({over})", x.type, x.samples)

        # The oracle's work grows with the square of a frame that is unbounded.
        frame = self._rows_frame(bounded=rows > 150)
        match self.random.randrange(10):
            case 0:
                return Expr(
                    f"{self.one_of('row_number()', 'ntile(4)')} OVER ({in_total})::bigint", "int"
                )
            case 1:
                name = self.one_of("rank", "dense_rank", "percent_rank", "cume_dist")
                type, cast = ("int", "::bigint") if name in ("rank", "dense_rank") else ("double", "")
                return Expr(f"{name}() OVER ({with_ties}){cast}", type)
            case 2 | 3:
                return positional(self.one_of("lag", "lead"), f"{x}{self.one_of('', ', 2')}", in_total)
            case 4:
                name, more = self.one_of(("first_value", ""), ("last_value", ""), ("nth_value", ", 2"))
                return positional(name, f"{x}{more}", f"{in_total} {self._rows_frame(bounded=False)}")
            case 5 if x.type == "text":
                return Expr(f"string_agg({x}, '|') OVER ({in_total} {frame})", "text")
            case 5:
                x = self.double(self.number(columns))
                over = f" OVER ({in_total} {frame})"
                theirs = f"exact_percentile(list_sort(list({x}){over}), 0.5)"
                return Expr(either(f"median({x}){over}", theirs), "double", x.samples)
            case 6 | 7 if rows <= 150:
                over = f"{with_ties} {self._peers_frame(keys, time)}"
            case _:
                over = f"{in_total} {frame}"
        filter = f" FILTER (WHERE {self.test(columns)})" if self.chance(0.15) else ""
        return self._in_any_order(columns, "DISTINCT " * self.chance(0.1), f"{filter} OVER ({over})")

    def _rows_frame(self, bounded):
        frames = [("3 PRECEDING", "CURRENT ROW"), ("1 PRECEDING", "2 FOLLOWING")]
        frames += [("4 PRECEDING", "2 PRECEDING"), ("1 FOLLOWING", "3 FOLLOWING")]
        if not bounded:
            frames += [("UNBOUNDED PRECEDING", "CURRENT ROW"), ("CURRENT ROW", "UNBOUNDED FOLLOWING")]
            frames += [("UNBOUNDED PRECEDING", "UNBOUNDED FOLLOWING")]
        return "ROWS BETWEEN {} AND {}".format(*self.random.choice(frames))

    def _peers_frame(self, keys, time):
        frames = [""]
        if keys:
            frames += ["GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING"]
            frames += ["RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
        if keys == [time]:
            frames += [f"RANGE interval '{3 * self.table.step} microseconds' PRECEDING"] * 3
        return self.random.choice(frames)


def with_ties_broken(sql, used):
    return sql.replace(TIES, commas(tie_keys(used)) or "1::int")


def _sign(x):
    """For DuckDB, what orders the values of `x` that it takes for equal."""
    return f"(signbit({x}) = isnan({x}))" if x.is_float else f"({x} IS NULL)"


def _least(x, tail, way="ASC"):
    if not x.is_float:
        return f"{'min' if way == 'ASC' else 'max'}({x}){tail}"
    return f"(list({x} ORDER BY {x} {way} NULLS LAST, {_sign(x)} {way}){tail})[1]"


def _floats(x):
    return tuple(map(float, x.samples))

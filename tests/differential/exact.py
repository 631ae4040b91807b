"""Sums and statistics by their definitions, in fractions, rounded once. Shares nothing with Trefoil."""

import math
from fractions import Fraction


def rounded(fraction):
    try:
        return float(fraction)
    except OverflowError:
        return math.inf if fraction > 0 else -math.inf


def root(fraction):
    """The double nearest to a square root. A last odd bit stands for all that was cut off."""
    shift = 80 + fraction.denominator.bit_length()
    whole, rest = divmod(fraction.numerator << 2 * shift, fraction.denominator)
    floor = math.isqrt(whole)
    return rounded(Fraction(2 * floor + (rest > 0 or floor * floor < whole), 2 << shift))


class Variable:
    """Numbers as integers over one denominator, which is far quicker than a Fraction for each."""

    def __init__(self, values):
        self.count = len(values)
        self.special = sum(value for value in values if not math.isfinite(value))
        self.is_finite = self.special == 0
        ratios = [value.as_integer_ratio() for value in values] if self.is_finite else []
        self.scale = max((denominator for _, denominator in ratios), default=1)
        self.integers = [numerator * (self.scale // denominator) for numerator, denominator in ratios]
        self.total = sum(self.integers)

    def sum(self, over=1):
        return rounded(Fraction(self.total, self.scale * over)) if self.is_finite else self.special

    def mean(self):
        return Fraction(self.total, self.scale * self.count)

    def deviations_times(self, other):
        """The sum of the products of both variables' deviations from their means."""
        n = self.count
        pairs = zip(self.integers, other.integers)
        products = sum((n * a - self.total) * (n * b - other.total) for a, b in pairs)
        return Fraction(products, n * n * self.scale * other.scale)

    def is_constant(self):
        return self.is_finite and len(set(self.integers)) == 1


def of_one(name, values):
    x = Variable([value for value in values or [] if value is not None])
    divisor = x.count - name.endswith("_samp")
    if divisor <= 0:
        return None
    if name in ("sum", "avg"):
        return x.sum(over=x.count if name == "avg" else 1)
    if not x.is_finite:
        return math.nan
    variance = x.deviations_times(x) / divisor
    return root(variance) if name.startswith("stddev") else rounded(variance)


def of_two(name, ys, xs):
    pairs = [pair for pair in zip(ys or [], xs or []) if None not in pair]
    if len(pairs) <= (name == "covar_samp"):
        return None
    y, x = map(Variable, zip(*pairs))
    alone = y if name.endswith("y") else x
    if name in ("regr_avgx", "regr_avgy"):
        return alone.sum(over=len(pairs))
    if name in ("regr_sxx", "regr_syy"):
        return rounded(alone.deviations_times(alone)) if alone.is_finite else math.nan
    divisors = {"regr_sxy": 1, "covar_pop": len(pairs), "covar_samp": len(pairs) - 1}
    if name not in divisors and (x.is_constant() or name == "corr" and y.is_constant()):
        return None
    if not (x.is_finite and y.is_finite):
        return math.nan
    xy = x.deviations_times(y)
    if name in divisors:
        return rounded(xy / divisors[name])
    xx, yy = x.deviations_times(x), y.deviations_times(y)
    match name:
        case "corr":
            return root(xy * xy / (xx * yy)) * (-1 if xy < 0 else 1)
        case "regr_slope":
            return rounded(xy / xx)
        case "regr_intercept":
            return rounded(y.mean() - xy / xx * x.mean())
        case "regr_r2":
            return rounded(xy * xy / (xx * yy)) if yy else 1.0


def percentile(ordered, fraction):
    """PostgreSQL's `percentile_cont`, in doubles as it has it, of values that are in order."""
    ordered = [value for value in ordered or [] if value is not None]
    if not ordered:
        return None
    position = fraction * (len(ordered) - 1)
    low, high, part = ordered[math.floor(position)], ordered[math.ceil(position)], position % 1
    if part == 0 or low == high:
        return low + 0.0
    if math.isfinite(high - low):
        return low + (high - low) * part
    return low * (1 - part) + high * part

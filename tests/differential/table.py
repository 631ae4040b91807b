"""A random table: its columns, layouts and partitions, and the keys and values of its rows."""

import math
import struct
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from itertools import product
from typing import Callable

from .sql import commas

SECOND, MINUTE, HOUR, DAY = 10**6, 60 * 10**6, 3600 * 10**6, 86400 * 10**6
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
LAYOUTS = ["one", "two", "three"]

#: A table's rows lie around one of these, and its queries favour the zone that goes with it.
MOMENTS = [
    ("2024-03-31T01:00Z", "Europe/Berlin"),  # Clocks go forward,
    ("2023-10-29T01:00Z", "Europe/Berlin"),  # and back,
    ("2024-11-03T06:00Z", "America/New_York"),
    ("2024-04-06T15:00Z", "Australia/Lord_Howe"),  # here by half an hour.
    ("2024-03-01T00:00Z", "Asia/Kathmandu"),
    ("2025-01-01T00:00Z", "Asia/Kolkata"),
    ("1970-01-01T00:00Z", "America/New_York"),
]
TEXTS = [
    *("", "a", "a ", "aa", "ab", "abc", "ac", "b", "B", "a%", "a_c", "a\\b", "it's", "10", "9"),
    *("é", "éa", "ÿ", "風車", "\U0010ffff", "a\U0010ffff", "longer than twelve", "longer than twenty"),
]
INTEGER_BITS = {"smallint": 16, "integer": 32, "bigint": 64}
SPECIAL = [0.0, -0.0, math.inf, -math.inf, math.nan, -math.nan]


def moment(micros):
    return EPOCH + timedelta(microseconds=micros)


def micros_of(moment):
    return (moment - EPOCH) // timedelta(microseconds=1)


def as_real(value):
    return struct.unpack("f", struct.pack("f", value))[0]


@dataclass
class Column:
    name: str
    declared: str
    #: As in `Expr`.
    type: str
    samples: tuple
    #: Makes a value, for a column outside the key.
    draw: Callable = None


class Table:
    """`size` is about how many rows it will have. If it `is_dense`, a series has many each minute."""

    def __init__(self, random, name, size, is_dense=False):
        self.name, self.size = name, size
        text, self.zone = random.choice(MOMENTS)
        names = random.sample(["site", "model", "turbine", "sensor"], random.randint(1, 4))
        self.tags = [_tag(random, name, most=(40, 12, 6, 4)[len(names) - 1]) for name in names]
        combinations = list(product(*(tag.samples for tag in self.tags)))
        series = random.randint(4, 12 if is_dense else 60)
        self.series = random.sample(combinations, min(len(combinations), series))

        ticks = max(size // len(self.series), 8)
        steps = [1, 250_000, SECOND, 10 * SECOND, MINUTE, 7 * MINUTE, HOUR, 6 * HOUR]
        steps = [250_000, SECOND, SECOND, 1_700_003, 4 * SECOND] if is_dense else steps
        self.step = random.choice([step for step in steps if step * ticks <= 400 * DAY])
        start = micros_of(datetime.fromisoformat(text)) - ticks // 2 * self.step
        self.span = ticks * self.step
        windows = [SECOND, 10 * SECOND, MINUTE, 10 * MINUTE, HOUR, 6 * HOUR, DAY, 7 * DAY, 90 * DAY]
        self.window = random.choice([w for w in windows if self.span / w < 4][:2])
        # Rows fall on the very first and last microseconds of windows, and of slices of them.
        grid = range(start, start + self.span, self.step)
        edges = [
            t - t % w + d
            for t in random.sample(grid, 4)
            for w in (self.window, HOUR)
            for d in (-1, 0, 1)
        ]
        self.edges = sorted({t for t in edges if t >= start - 1})
        self.times = sorted({*grid, *self.edges})
        self.time = Column("time", "timestamptz", "time", (*self.times, *self.edges * (ticks // 30)))

        self.values = _values(random)
        self.key = [self.time, *self.tags]
        #: In a row's order. The table declares them in another.
        self.columns = self.key + self.values
        self.declared = random.sample(self.columns, len(self.columns))
        self.create = self._definition(random)

    def change_of_layouts(self, random):
        orders = (random.sample(self.key, random.randint(1, len(self.key))) for _ in LAYOUTS)
        layouts = commas(f"{name} ({commas(it.name for it in order)})" for name, order in zip(LAYOUTS, orders))
        return f"ALTER TABLE {self.name} SET (layouts = '{layouts}', time_window = '{3 * self.window // SECOND} seconds')"

    def _definition(self, random):
        def some(columns):
            return commas(c.name for c in random.sample(columns, random.randint(1, len(columns))))

        return (
            f"CREATE TABLE {self.name} ({commas(f'{c.name} {c.declared}' for c in self.declared)}, "
            f"PRIMARY KEY ({commas(c.name for c in random.sample(self.key, len(self.key)))})) "
            f"WITH (layouts = '{commas(f'{name} ({some(self.key)})' for name in LAYOUTS)}', "
            f"shard_by = '{some(self.tags)}', shards = {random.choice([1, 1, 2, 2, 3, 4])}, "
            f"time_window = '{self.window // SECOND} seconds')"
        )


def _tag(random, name, most):
    count = random.randint(2, most)
    declared = random.choice(["text"] * 5 + list(INTEGER_BITS))
    if declared == "text":
        pool = random.choice([TEXTS, [f"{name[0]}{n:03}" for n in range(0, 160, 3)]])
        return Column(name, declared, "text", tuple(random.sample(pool, min(count, len(pool)))))
    limit = 2 ** (INTEGER_BITS[declared] - 1)
    pool = [-limit, -limit + 1, limit - 2, limit - 1, *range(-3, count)]
    return Column(name, declared, _integer_type(declared), tuple(random.sample(pool, count)))


def _integer_type(declared):
    return "bigint" if declared == "bigint" else "int"


def _values(random):
    centre = random.choice([1e9, 1e15, -4e15, 1e150])
    doubles = [
        lambda r: round(r.gauss(100, 40), 1),
        lambda r: as_real(round(r.uniform(0, 300), 1)),
        lambda r: r.uniform(-1, 1),
        lambda r: r.choice([-1.0, -0.0, 0.0, 0.1, 0.2, 2.5]),
        # Large values with a small spread, values that cancel, and the ends of the range.
        lambda r: centre + r.randint(-8, 8) * math.ulp(centre),
        lambda r: r.choice([1e100, -1e100, 1e16, -1e16, 1.0, 0.1, 1e-100]),
        lambda r: math.ldexp(r.uniform(-1, 1), r.randint(-70, 70)),
        lambda r: r.choice([1, -1]) * r.choice([1.7976931348623157e308, 1e308, 5e-324, 2e-308, 1.0]),
    ]
    reals = [lambda r: as_real(round(r.gauss(0, 9), 2)), lambda r: as_real(r.choice([3e38, 1e-44, -1]))]
    small = random.choice(["smallint", "integer"])
    kinds = [
        ("value", "double precision", "double", random.choice(doubles)),
        ("other", "double precision", "double", random.choice(doubles)),
        ("level", "real", "real", random.choice(reals)),
        ("state", small, "int", lambda r: r.choice([-32768, 32767, *range(6)])),
        (
            "total",
            "bigint",
            "bigint",
            lambda r: r.choice([0, 2**53, -(2**62), 2**63 - 9]) + r.randint(0, 8),
        ),
        ("alarm", "boolean", "bool", lambda r: r.random() < 0.3),
        ("note", "text", "text", lambda r: r.choice(TEXTS)),
    ]
    chosen = kinds[:1] + [kind for kind in kinds[1:] if random.random() < 0.5]
    return [_value(random, *kind) for kind in chosen]


def _value(random, name, declared, type, usual):
    nulls = random.choice([0, 0.02, 0.3])
    specials = random.choice([0, 0, 0.002, 0.1]) if type in ("real", "double") else 0

    def draw(r):
        chance = r.random()
        return None if chance < nulls else r.choice(SPECIAL) if 1 - chance < specials else usual(r)

    samples = [usual(random) for _ in range(20)] + (SPECIAL[:5] if specials else [])
    return Column(name, declared, type, tuple(samples), draw)

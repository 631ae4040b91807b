"""Writes each constant of a query as a literal, or as a parameter with or without a type."""

import re


class Constants:
    def __init__(self, random):
        self._random, self._values = random, []

    def __call__(self, value, type, is_clear=True):
        """`is_clear` says whether its place shows its type."""
        self._values.append(str(value))
        bare = self._random.choice([f"'{value}'", f"\x04{len(self._values) - 1}\x04"])
        return self._random.choice([f"{bare}::{type}", *[bare] * is_clear])

    def bound(self, sql):
        """The query with its parameters numbered, and their values."""
        used = list(dict.fromkeys(re.findall("\x04(\\d+)\x04", sql)))
        for number, mark in enumerate(used, 1):
            sql = sql.replace(f"\x04{mark}\x04", f"${number}")
        return sql, [self._values[int(it)] for it in used]

"""Copies of PostgreSQL's tables in Trefoil.

A table of Trefoil's needs a time and a key, and has fewer types. So each copy gets two more columns,
and holds other types as text. A query reads it through a CTE that has the original's name and columns.
"""

import hashlib

#: The types that a copy holds as they are.
STORED = {"smallint", "integer", "bigint", "real", "double precision", "boolean", "text"}
#: Those that it holds, and shows, as text.
AS_TEXT = ("name", "character varying")

_RELATIONS = """
    SELECT relname::text, array_agg(attname::text ORDER BY attnum),
           array_agg(format_type(atttypid, NULL) ORDER BY attnum)
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped
    WHERE relname = ANY(%s) AND relkind IN ('r', 'v', 'p', 'm') AND pg_table_is_visible(pg_class.oid)
    GROUP BY 1"""


class Mirror:
    def __init__(self, postgres, trefoil, prefix):
        self._postgres, self._trefoil, self._prefix = postgres, trefoil, prefix
        self._copies, self._definitions = set(), {}

    def forget(self):
        """To be called whenever PostgreSQL's tables may have changed."""
        self._definitions.clear()

    def query(self, statement):
        """The same query, over copies of the tables that it names."""
        tables = self._postgres.execute(_RELATIONS, [list(statement.vocabulary)]).fetchall()
        for name, columns, types in tables:
            if name not in self._definitions:
                self._definitions[name] = self._copy(name, columns, types)
        ctes = ", ".join(f'"{name}" AS ({self._definitions[name]})' for name, *_ in tables)
        return f"WITH {ctes} ({statement.sql})" if ctes else statement.sql

    def _copy(self, name, columns, types):
        listed = ", ".join(f'"{column}"' for column in columns)
        source = f"COPY (SELECT '2020-01-01Z', row_number() OVER (), {listed} FROM \"{name}\") TO STDOUT"
        with self._postgres.cursor().copy(source) as stream:
            rows = b"".join(map(bytes, stream))
        table = f"{self._prefix}_{hashlib.sha256(repr(types).encode() + rows).hexdigest()[:16]}"
        if table not in self._copies:
            held = ", ".join(f"c{n} {t if t in STORED else 'text'}" for n, t in enumerate(types))
            self._trefoil.execute(
                f"CREATE TABLE {table} (time timestamptz, n bigint, {held}, PRIMARY KEY (time, n)) "
                "WITH (shards = 1)"
            )
            with self._trefoil.cursor().copy(f"COPY {table} FROM STDIN") as stream:
                stream.write(rows)
            self._copies.add(table)
        shown = (
            f'c{n}{"" if type in STORED or type in AS_TEXT else f"::{type}"} AS "{column}"'
            for n, (column, type) in enumerate(zip(columns, types))
        )
        return f"SELECT {', '.join(shown)} FROM {table}"

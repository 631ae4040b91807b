"""Random writes to a table, and the rows that it must hold after each."""

from .sql import commas
from .table import moment

_COPY_TYPES = {"double precision": "float8"}


class History:
    def __init__(self, random, table):
        self._random, self._table = random, table
        #: The values of each key: the whole model of the table.
        self.live = {}
        self._late, self._sent = [], []
        self._done = 0

    def advance(self, connections, until, checkpoints=0.3, most=1 / 10):
        """Writes the times up to the share `until` of all, with all that befalls real data.

        One write has at most the share `most` of them.
        """
        random, times = self._random, self._table.times
        while self._done < until * len(times):
            some = times[self._done :][: random.randint(1, int(len(times) * most) + 1)]
            self._done += len(some)
            rows = [self._row((time, *tags)) for time in some for tags in self._table.series]
            fates = [random.random() for _ in rows]
            self._late += [row for row, fate in zip(rows, fates) if 0.05 < fate <= 0.1]
            self._write(connections, [row for row, fate in zip(rows, fates) if fate > 0.1])
            while random.random() < 0.6:
                self._write(connections, random.choice(self._mishaps)(self))
            if random.random() < 0.3 and self.live:
                self._modify(random.choice(connections))
            if random.random() < checkpoints:
                random.choice(connections).execute("CHECKPOINT")

    def correct(self, connections):
        """Writes some of the keys again, with new values."""
        self._write(connections, self._corrections())

    def _modify(self, connection):
        """An `UPDATE` or a `DELETE`, by a value, of a few times or of some series."""
        random, table = self._random, self._table
        some = random.choice([max(self.live), random.choice(list(self.live))])
        by, tested = random.randrange(len(table.key)), random.randrange(len(table.key), len(table.columns))
        is_null = self.live[some][tested] is None
        condition = (
            f"WHERE time BETWEEN %s AND %s AND {table.key[by].name} {'=' if by else '<='} %s"
            f" AND {table.columns[tested].name} IS {'' if is_null else 'NOT'} NULL"
        )
        start = some[0] - table.step * random.choice([0, 1, 5])
        parameters = [moment(start), moment(some[0]), some[by] if by else moment(some[0])]
        keys = [
            key
            for key, row in self.live.items()
            if start <= key[0] <= some[0] and (not by or key[by] == some[by]) and (row[tested] is None) == is_null
        ]
        if random.random() < 0.6 and len(keys) < len(self.live):
            cursor = connection.execute(f"DELETE FROM {table.name} {condition}", parameters)
            for key in keys:
                del self.live[key]
        else:
            at = random.randrange(len(table.key), len(table.columns))
            value, sql = table.columns[at].draw(random), f"UPDATE {table.name} SET {table.columns[at].name} = %b"
            cursor = connection.execute(f"{sql} {condition}", [value, *parameters])
            for key in keys:
                self.live[key] = (*self.live[key][:at], value, *self.live[key][at + 1 :])
        assert cursor.rowcount == len(keys), condition

    def _row(self, key):
        return key + tuple(column.draw(self._random) for column in self._table.values)

    def _late_rows(self):
        rows, self._late = self._late[::2], self._late[1::2]
        return rows

    def _corrections(self):
        """Some keys come twice, and the last must win."""
        count = self._random.choice([1, 5, len(self.live) // 20]) if self.live else 0
        return [self._row(key) for key in self._random.choices(list(self.live), k=count)]

    def _repeat(self):
        return self._random.choice(self._sent or [[]])

    _mishaps = [_late_rows, _corrections, _repeat]

    def _write(self, connections, rows):
        if not rows:
            return
        random, table = self._random, self._table
        if random.random() < 0.3:
            rows = random.sample(rows, len(rows))
        width = len(table.key)
        named = list(range(len(table.columns)))
        if random.random() < (0.6 if rows[0][:width] in self.live else 0.1):
            named = [at for at in named if at < width or random.random() < 0.5]
        columns = [table.columns[at] for at in named]
        target = f"{table.name} ({commas(column.name for column in columns)})"
        cursor = random.choice(connections).cursor()
        with cursor.copy(f"COPY {target} FROM STDIN (FORMAT binary)") as stream:
            stream.set_types([_COPY_TYPES.get(c.declared, c.declared) for c in columns])
            for row in rows:
                stream.write_row([moment(row[0]), *(row[at] for at in named[1:])])
        self._sent.append(rows)
        for row in rows:
            old = self.live.get(row[:width], [None] * len(row))
            self.live[row[:width]] = tuple(row[at] if at in named else old[at] for at in range(len(row)))

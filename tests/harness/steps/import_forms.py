"""Steps of `files/test_import_forms.py` that other tests share."""

import itertools
import shlex
from datetime import UTC, datetime

from harness.steps.import_export import run

_names = itertools.count()
TIMES = [datetime(2026, 3, 1, 0, 10, tzinfo=UTC), datetime(2026, 3, 25, 13, 20, tzinfo=UTC)]


class Table:
    def __init__(self, cluster, folder):
        self.cluster, self.file, self.name = cluster, folder / "in.csv", f"form_{next(_names)}"

    def create(self, columns="kw float8, starts int", key=""):
        columns = f"time timestamptz, turbine text, {columns}, PRIMARY KEY (time, turbine{key})"
        self.cluster.sql(f"CREATE TABLE {self.name} ({columns}) WITH (shards = 1)")
        return self

    def load(self, content, flags=""):
        """The error, if there is one."""
        if content is not None:
            self.file.write_bytes(content.encode() if isinstance(content, str) else content)
        done = run(self.cluster, "import", self.name, self.file, *shlex.split(flags), check=False)
        return done.stderr if done.returncode else ""

    def rows(self, columns="*"):
        return self.cluster.sql(f"SELECT {columns} FROM {self.name} ORDER BY 1, 2, 3")

"""The rows and queries of one run of the benchmark, from `trefoil-tape`."""

import contextlib
import json
import os
import subprocess
from dataclasses import asdict, dataclass, field, replace

import pyarrow as pa

from harness.command import BINARY

PROGRAM = os.environ.get("TREFOIL_TAPE") or BINARY.with_name("trefoil-tape")
TAGS = ["region", "site", "model", "turbine", "sensor"]

#: Each layout's named columns, and then the rest of the key.
LAYOUTS = {
    "by_time": "time, site, region, model, turbine, sensor",
    "by_region": "region, model, time, site, turbine, sensor",
    "by_sensor": "sensor, model, time, region, site, turbine",
}
#: The peers also have the order that their own users would choose.
ORDERS = LAYOUTS | {"by_series": "sensor, site, turbine, time"}


@dataclass(frozen=True)
class Rows:
    """Those that a query covers."""

    tags: dict[str, list[str]]
    #: The first and the last whole millisecond. No row lies between two.
    window: tuple[int, int] | None
    condition: list | None

    def of(self, *sensors):
        return replace(self, tags=self.tags | {"sensor": list(sensors)})


@dataclass(frozen=True)
class Query:
    #: Its place on the tape, since two dashboards may send the same text.
    number: int
    kind: str
    #: Who asks, which decides the node that is asked.
    client: int
    #: Which of the client's refreshes it belongs to.
    round: int
    #: Whether the client asked it in the round before too.
    is_refresh: bool
    #: As Trefoil gets it. The peers' SQL is written from the rest.
    sql: str
    rows: Rows = field(compare=False)
    shape: str
    arguments: list = field(compare=False)

    @classmethod
    def of(cls, number, description, **line):
        rows = Rows(**description.pop("rows"))
        if rows.window:
            rows = replace(rows, window=(-(-rows.window[0] // 1000), rows.window[1] // 1000))
        return cls(number, rows=rows, **description, **line)


@dataclass(frozen=True)
class Tape:
    seed: int
    turbines: int
    sites: int
    panels: str
    first_second: int
    #: When the writes stopped, in microseconds.
    until: int

    @classmethod
    def of(cls, report):
        setup = report["setup"]
        return cls(setup["seed"], setup["turbines"], setup["sites"], setup["panels"], **report["sent"])

    @property
    def seconds(self):
        return range(self.first_second, self.until // 10**6 + 1)

    def queries(self, *track):
        return [Query.of(number, **line) for number, line in enumerate(self._lines(*track))]

    def other_tables(self):
        """The rows of each table that queries join."""
        return {"fleet_assets": self._lines("assets")} | (self._lines("operations")[0] if self.panels == "joined" else {})

    def write(self, seconds, path):
        """Saves the rows of these seconds as an Arrow stream."""
        with open(path, "wb") as file:
            subprocess.check_call(self._command("rows", seconds.start, seconds.stop), stdout=file)

    @contextlib.contextmanager
    def rows(self, seconds):
        command = self._command("rows", seconds.start, seconds.stop)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            yield pa.ipc.open_stream(process.stdout)
        assert process.returncode == 0, "the tape broke off"

    def names(self):
        """All the values of each tag, in order."""
        with self.rows(self.seconds[:1]) as rows:
            [batch] = rows
        return {tag: sorted(batch[tag].dictionary.to_pylist()) for tag in TAGS}

    def _lines(self, *track):
        return [json.loads(line) for line in subprocess.check_output(self._command(*track)).splitlines()]

    def _command(self, *track):
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in asdict(self).items()]
        return [PROGRAM, *flags, *map(str, track)]

"""The rows and queries of one run of the benchmark, from `trefoil-tape`."""

import contextlib
import json
import os
import re
import subprocess
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

TAGS = ["region", "site", "model", "turbine", "sensor"]

#: Each layout's named columns, and then the rest of the key.
ORDERS = {
    "by_time": "time, site, region, model, turbine, sensor",
    "by_region": "region, model, time, site, turbine, sensor",
    "by_sensor": "sensor, model, time, region, site, turbine",
}


@dataclass(frozen=True)
class Query:
    #: Its place on the tape, since two dashboards may send the same text.
    number: int
    kind: str
    #: Who asks, which decides the node that is asked.
    client: int
    #: Which of the client's refreshes it belongs to.
    round: int
    sql: str

    @property
    def shape(self):
        """The text without its constants. Queries of one shape suit the same orders."""
        return re.sub(r"'[^']*'(, '[^']*')*|\b\d[\d.]*", "?", self.sql)


@dataclass(frozen=True)
class Tape:
    seed: int
    turbines: int
    sites: int
    first_second: int
    #: When the writes stopped, in microseconds.
    until: int

    @classmethod
    def of(cls, report):
        setup = report["setup"]
        return cls(setup["seed"], setup["turbines"], setup["sites"], **report["sent"])

    @property
    def seconds(self):
        return range(self.first_second, self.until // 10**6 + 1)

    def queries(self, *track):
        lines = map(json.loads, subprocess.check_output(self._command(*track)).splitlines())
        return [Query(number, **line) for number, line in enumerate(lines)]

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
        return {tag: batch[tag].dictionary.to_pylist() for tag in TAGS}

    def _command(self, *track):
        fleet = [f"--{name}={getattr(self, name)}" for name in ["seed", "turbines", "sites", "until"]]
        return [os.environ["TREFOIL_TAPE"], *fleet, *map(str, track)]


WINDOW = re.compile(r"time BETWEEN '([^']*Z)' AND '([^']*Z)'")
BUCKET = re.compile(
    r"date_bin\(interval '(\d+) (second|minute)s?', time, timestamptz '[^']*'\)"
    r"|floor\(extract\(epoch from time\)/(\d+)\)\*\d+"
)


def bucket_seconds(match):
    count, unit, seconds = match.groups()
    return int(seconds or int(count) * (60 if unit == "minute" else 1))


def milliseconds(window):
    """The first and the last whole millisecond of a window. No row lies between two."""
    first, last = (np.datetime64(edge.removesuffix("Z"), "us").astype(int) for edge in window.groups())
    return int(-(-first // 1000)), int(last // 1000)


def between(first, last, column="time"):
    """A window of milliseconds, as both peers read it."""
    first, last = (str(np.datetime64(edge, "ms")).replace("T", " ") for edge in (first, last))
    return f"{column} BETWEEN '{first}' AND '{last}'"


def respell(sql, bucket):
    """A query for a peer, which writes the start of a bucket of so many seconds as `bucket` says."""
    sql = WINDOW.sub(lambda window: between(*milliseconds(window)), sql)
    return BUCKET.sub(lambda match: bucket(bucket_seconds(match)), sql)

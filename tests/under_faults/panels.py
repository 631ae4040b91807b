"""Records dashboards' panels, corrections and resent batches while nodes fail, and checks the record.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m under_faults.panels --seed 1 --seconds 300 --dir DIR

The fault test's rows are too sparse for summaries, its windows never move, and it resends nothing
that is large. This fills the gap. Each site lies in one partition and has one writer, so the site
passes through a known list of *versions*. A site's share of any answer must be exactly that of one
version: none older than the last that was acknowledged before the query, none newer than the last
that was sent before its reply, and never an older one at a higher stamp.

A write of unknown outcome is sent again until it is saved. The first attempt may still land, so
its rows then keep their values for a minute. Races between a resend and a correction are on rows of
their own, which no panel reads.
"""

import bisect
import collections
import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg

from harness import Cluster, eventually, fault_runs, ports, wait_until

SITES, TURBINES, SENSORS = 4, 6, 4
SERIES = TURBINES * SENSORS
HISTORY, LONGEST = 1500, 40_000  # In seconds of the rows' own time, which runs faster than ours.
RESENT_SECONDS = 200  # More rows than the least that a leader looks up.
FROZEN_FOR = 60
LAYOUTS = ["auto", "auto", "auto", "by_time", "by_region", "by_sensor"]
REFUSED = {"57P03", "53000", "53100"}
ORIGIN = (int(time.time()) // 86400 - 2) * 86400 + 3000
TABLE = f"panels_{int(time.time())}"
TIMES = [time.strftime("%F %T+00", time.gmtime(ORIGIN + second)) for second in range(LONGEST + 1)]
#: The kinds of panel that the store needs formulas for, and measures of every sort of state.
GENERAL = ["formulas", "alarms", "histogram"]
FORMULAS = (
    "count(*) FILTER (WHERE value > 0), sum(abs(value) * 2), count(DISTINCT turbine) FILTER (WHERE value > 900),"
    " bool_or(value < -990), approx_percentile_cont(1) WITHIN GROUP (ORDER BY value)"
)
now = time.monotonic

Panel = collections.namedtuple("Panel", "kind start end width sensor turbine site")
Version = collections.namedtuple("Version", "sent saved cells values")
Answer = collections.namedtuple("Answer", "began ended stamp is_fresh panel rows how")


def sql_of(panel, stamp="trefoil_snapshot()"):
    where = f"time >= '{TIMES[panel.start]}' AND time < '{TIMES[panel.end]}'"
    where += " AND sensor <> 'raced'" if panel.sensor is None else f" AND sensor = 'n{panel.sensor}'"
    where += "" if panel.turbine is None else f" AND turbine = 't{panel.turbine}'"
    where += "" if panel.site is None else f" AND site = 's{panel.site}'"
    where += " AND value > 1000" if panel.kind == "alarms" else ""
    totals = "count(*), sum(value), min(value), max(value)"
    key, measures = {
        "buckets": (f"floor(extract(epoch from time) / {panel.width}) * {panel.width}", totals),
        "turbines": ("turbine", totals),
        "latest": ("turbine", "last(value, time)"),
        "counters": ("turbine", "delta(counter_agg(time, value)), num_resets(counter_agg(time, value))"),
        "formulas": (f"floor(extract(epoch from time) / {panel.width}) * {panel.width}", FORMULAS),
        "alarms": ("substr(turbine, 2)::int % 4", FORMULAS if panel.width == 10 else totals),
        "histogram": ("floor(value / 250)", totals),
    }[panel.kind]
    return f"SELECT {stamp}, site, {key}, {measures} FROM {TABLE} WHERE {where} GROUP BY 2, 3"


def expected(panel, values):
    """One site's rows of a panel, given its values by second and series, with NaN for no row."""
    pick = lambda only: slice(None) if only is None else slice(only, only + 1)
    window = values.reshape(-1, TURBINES, SENSORS)[panel.start : panel.end]
    window = window[:, pick(panel.turbine), pick(panel.sensor)]
    window = window[: np.count_nonzero(~np.isnan(window[:, 0, 0]))]
    if not len(window):
        return {}
    if panel.kind in GENERAL:
        return expected_by_row(panel, window)
    if panel.kind == "buckets":
        buckets = (ORIGIN + panel.start + np.arange(len(window))) // panel.width * panel.width
        keys, starts = np.unique(buckets, return_index=True)
        flat, starts = window.ravel(), starts * window[0].size
        folds = (fold.reduceat(flat, starts) for fold in (np.add, np.minimum, np.maximum))
        return dict(zip(keys.tolist(), zip(np.diff([*starts, len(flat)]), *folds)))
    if panel.kind == "counters":
        least = window.min(axis=2)
        falls = least[1:] < least[:-1]
        results = zip(least[-1] - least[0] + (least[:-1] * falls).sum(axis=0), falls.sum(axis=0))
        return {f"t{panel.turbine or i}": result for i, result in enumerate(results)}
    totals = lambda v: (v[-1].max(),) if panel.kind == "latest" else (v.size, v.sum(), v.min(), v.max())
    return {f"t{panel.turbine or i}": totals(window[:, i]) for i in range(window.shape[1])}


def expected_by_row(panel, window):
    """The same for the general kinds, given the values that are wanted by second, turbine and sensor."""
    seconds, turbines, _ = np.indices(window.shape).reshape(3, -1)
    turbines, values = turbines + (panel.turbine or 0), window.ravel()
    if panel.kind == "alarms":
        turbines, values = turbines[values > 1000], values[values > 1000]
        keys = turbines % 4
    elif panel.kind == "histogram":
        keys = (values // 250).astype(int)
    else:
        keys = (ORIGIN + panel.start + seconds) // panel.width * panel.width
    if not len(keys):
        return {}
    order = np.argsort(keys, kind="stable")
    turbines, values, (keys, starts) = turbines[order], values[order], np.unique(keys[order], return_index=True)
    add, least, greatest = (lambda of, f=f: f.reduceat(of, starts) for f in (np.add, np.minimum, np.maximum))
    columns = [add(np.ones(len(values), int)), add(values), least(values), greatest(values)]
    if panel.kind == "formulas" or (panel.kind, panel.width) == ("alarms", 10):
        distinct = sum(greatest(((values > 900) & (turbines == t)) * 1) for t in range(TURBINES))
        columns = [add((values > 0) * 1), add(abs(values) * 2), distinct, least(values) < -990, greatest(values)]
    return dict(zip(keys.tolist(), zip(*columns)))


class Run:
    def __init__(self, urls, record):
        self.urls, self.record = urls, record
        self.lock, self.over = threading.Lock(), threading.Event()
        self.answers, self.violations, self.counts = [], [], collections.Counter()

    def note(self, what, **details):
        with self.lock:
            self.counts[what] += 1
            self.record.write(json.dumps({"at": now(), "what": what, **details}, default=str) + "\n")

    def violation(self, what, **details):
        self.violations.append(what)
        self.note(what, **details)
        if self.violations.count(what) <= 5:
            print("VIOLATION", what, str(details)[:2000], flush=True)


class Client:
    """A connection that moves to another node when it breaks."""

    def __init__(self, run, rng):
        self.run, self.rng, self.connection = run, rng, None

    def attempt(self, action, allowed):
        """Returns what the action did, or else the error's SQLSTATE or "lost"."""
        try:
            if not self.connection:
                url = self.rng.choice(self.run.urls)
                options = {"connect_timeout": 5, "keepalives_idle": 2, "keepalives_interval": 1}
                self.connection = psycopg.connect(url, autocommit=True, **options)
            return action(self.connection)
        except psycopg.Error as error:
            if error.sqlstate not in allowed | {None, "57P01"}:
                self.run.violation("UndocumentedError", code=error.sqlstate, error=error)
            self.hang_up()
            time.sleep(0.1)
            return error.sqlstate or "lost"

    def hang_up(self):
        if self.connection:
            self.connection.close()
        self.connection = None

    def copy(self, text):
        def send(connection):
            with connection.cursor().copy(f"COPY {TABLE} FROM STDIN") as copy:
                copy.write(text)
            return "saved"

        began, outcome = now(), self.attempt(send, REFUSED | {"40003"})
        self.run.note(f"write {outcome}", began=began, rows=text.count("\n"), first=text[:80])
        return outcome

    def query(self, sql, **settings):
        def ask(connection):
            connection.execute("; ".join(["RESET ALL", *(f"SET trefoil.{k} = '{v}'" for k, v in settings.items())]))
            return connection.execute(sql, prepare=False).fetchall()

        return self.attempt(ask, {"57P03", "53000"})


class Site:
    def __init__(self, run, number, rng):
        self.run, self.number, self.rng = run, number, rng
        self.client, self.rival = Client(run, rng), Client(run, random.Random(rng.random()))
        self.values, self.originals = np.full((2, LONGEST * SERIES), np.nan)
        self.frozen_until = np.zeros(LONGEST * SERIES)
        self.versions = [Version(0, 0, [], [])]
        self.seconds, self.races = 0, itertools.count()
        place = f"r{number % 2}\ts{number}"
        self.tags = [f"{place}\tm{t % 2}\tt{t}\tn{n}" for t in range(TURBINES) for n in range(SENSORS)]

    def text(self, cells, values):
        pairs = zip(cells.tolist(), values.tolist())
        return "".join(f"{TIMES[cell // SERIES]}\t{self.tags[cell % SERIES]}\t{v}\n" for cell, v in pairs)

    def draw(self, count, spread):
        """Quarters, so that every sum is exact."""
        return np.array([self.rng.randrange(-spread, spread) / 4 for _ in range(count)])

    def write(self, what, cells, values):
        values = np.where(self.frozen_until[cells] > now(), self.values[cells], values)
        sent, text, is_in_doubt = now(), self.text(cells, values), False
        while (outcome := self.client.copy(text)) != "saved":
            is_in_doubt |= outcome not in REFUSED
        if is_in_doubt:
            self.frozen_until[cells] = now() + FROZEN_FOR
        changed = self.values[cells] != values
        self.values[cells] = values
        self.versions.append(Version(sent, now(), cells[changed], values[changed]))
        changes = {"cells": cells[changed].tolist(), "values": values[changed].tolist()}
        self.run.note(what, site=self.number, version=len(self.versions) - 1, sent=sent, **changes)

    def append(self, seconds):
        cells = np.arange(self.seconds * SERIES, min(self.seconds + seconds, LONGEST) * SERIES)
        self.originals[cells] = self.draw(len(cells), 4000)
        self.write("append", cells, self.originals[cells])
        self.seconds += len(cells) // SERIES

    def correct(self):
        """Often to a new extreme, and later away from it, which a summary cannot simply take off."""
        back = min(self.rng.choice([10, 120, 1500]), self.seconds) * SERIES
        cells = self.seconds * SERIES - 1 - np.array(self.rng.sample(range(back), self.rng.choice([1, 3, 40])))
        self.write("correction", cells, self.draw(len(cells), self.rng.choice([4000, 10**6])))

    def stretch(self):
        start = self.seconds - RESENT_SECONDS - self.rng.randrange(HISTORY - RESENT_SECONDS)
        return np.arange(start * SERIES, (start + RESENT_SECONDS) * SERIES)

    def resend(self):
        cells, how = self.stretch(), self.rng.choice(["the same", "the same", "one changed", "originals"])
        values = (self.originals if how == "originals" else self.values)[cells]
        if how == "one changed":
            values[self.rng.choice([0, -1, self.rng.randrange(len(cells))])] += 0.25
        self.write(f"resend of {how}", cells, values)

    def race(self):
        """Two rows are 1. A resend of them with a stretch races with their correction to 2."""
        cells, turbine = self.stretch(), f"race{next(self.races)}"
        tags = f"r{self.number % 2}\ts{self.number}\tm0\t{turbine}\traced"
        pair = lambda v: "".join(f"{TIMES[cell // SERIES]}\t{tags}\t{v}\n" for cell in cells[[0, -1]])
        if self.client.copy(pair(1)) != "saved":
            return

        def timed(client, text, delay):
            time.sleep(max(delay, 0))
            return now(), client.copy(text), now()

        lead, batch = self.rng.uniform(-0.04, 0.04), self.text(cells, self.values[cells]) + pair(1)
        with ThreadPoolExecutor(1) as pool:
            correction = pool.submit(timed, self.rival, pair(2), lead)
            resend, correction = timed(self.client, batch, -lead), correction.result()
        allowed = {1, 2}
        if resend[1] not in REFUSED | {"saved"}:
            self.frozen_until[cells] = now() + FROZEN_FOR
        if correction[1] in REFUSED or (resend[1] == correction[1] == "saved" and correction[2] < resend[0]):
            allowed = {1}
        elif correction[1] == "saved" and (resend[1] in REFUSED or (resend[1] == "saved" and resend[2] < correction[0])):
            allowed = {2}
        sql = f"SELECT value FROM {TABLE} WHERE site = 's{self.number}' AND turbine = '{turbine}'"
        while isinstance(rows := self.client.query(sql), str):
            pass
        details = {"site": self.number, "turbine": turbine, "resend": resend, "correction": correction, "rows": rows}
        if rows in ([(v,), (v,)] for v in allowed):
            self.run.note(f"race that may end in {sorted(allowed)}, and did in {rows[0][0]:.0f}", **details)
        else:
            self.run.violation("WrongWinner", **details)

    def keep_writing(self):
        steps = [lambda: self.append(self.rng.randint(1, 5)), self.correct, self.resend, self.race]
        while not self.run.over.wait(0.05):
            self.rng.choices(steps, [8, 6, 2, 2])[0]()


def ask(run, client, panel, **settings):
    # A query that asks for its stamp is planned anew each time, so half of them do not.
    sql = sql_of(panel, client.rng.choice(["trefoil_snapshot()", "0"]))
    began, rows = now(), client.query(sql, **settings)
    if isinstance(rows, str):
        return run.note(f"query {rows}", began=began, panel=panel, settings=settings)
    by_site = collections.defaultdict(dict)
    for _, site, key, *measures in rows:
        by_site[int(site[1:])][key if isinstance(key, str) else int(key)] = tuple(measures)
    stamps = {settings.get("snapshot", 0), *(row[0] for row in rows)} - {0}
    if len(stamps) > 1 or sum(map(len, by_site.values())) != len(rows):
        run.violation("StrangeRow", panel=panel, rows=rows, settings=settings)
    is_fresh = not {"snapshot", "max_staleness"} & settings.keys()
    answer = Answer(began, now(), min(stamps, default=None), is_fresh, panel, by_site, settings)
    run.answers.append(answer)
    run.note("answer" if is_fresh else "pinned answer" if "snapshot" in settings else "stale answer", **answer._asdict())
    return answer


def keep_refreshing(run, sites, dashboards, rng):
    client = Client(run, rng)
    while not run.over.wait(0.02):
        settings = {"layout": rng.choice(LAYOUTS)}
        kind, length, *rest = rng.choice(dashboards)
        head, draw = min(site.seconds for site in sites), rng.random()
        panel = Panel(kind, max(head - length, 0), min(head + rng.choice([-3, 0, 30]), LONGEST), *rest)
        if draw < 0.2 and run.answers:
            earlier = rng.choice(run.answers[-rng.choice([20, 2000, 20000]) :])
            if earlier.stamp and "snapshot" not in earlier.how and now() - earlier.began < 500:
                panel = rng.choice([panel, earlier.panel])
                settings |= {"snapshot": earlier.stamp, "shortcuts": rng.choice(["on", "on", "off"])}
        elif draw < 0.3:
            settings["max_staleness"] = "2s"
        ask(run, client, panel, **settings)
        if rng.random() < 0.02:
            client.hang_up()


def check(run, site):
    """Finds the versions that explain each answer, and then a choice of them that rises with the stamp."""
    sent, saved = zip(*((version.sent, version.saved) for version in site.versions))
    answers = [a for a in run.answers if a.panel.site in (None, site.number)]
    first_at = {}
    for answer in run.answers:
        first_at.setdefault(answer.stamp, answer)
    due = collections.defaultdict(list)
    for n, answer in enumerate(answers):
        origin = first_at[answer.stamp] if "snapshot" in answer.how else answer
        # A pin of a stale answer is as old as that may be. Stamps follow the clock only roughly.
        slack = 0 if origin.is_fresh else 2 + 1
        for version in range(bisect.bisect(saved, origin.began - slack) - 1, bisect.bisect(sent, origin.ended)):
            due[version].append(n)
    values, fits = np.full(LONGEST * SERIES, np.nan), collections.defaultdict(list)
    for number, version in enumerate(site.versions):
        values[version.cells] = version.values
        for n in due[number]:
            if answers[n].rows.get(site.number, {}) == expected(answers[n].panel, values):
                fits[n].append(number)
    at_stamp = {}
    for n, answer in enumerate(answers):
        if not fits[n]:
            run.violation("WrongAnswer", site=site.number, sql=sql_of(answer.panel), answer=answer)
        elif answer.stamp:
            at_stamp[answer.stamp] = at_stamp.get(answer.stamp, set(fits[n])) & set(fits[n])
    least = 0
    for stamp, versions in sorted(at_stamp.items()):
        if not (later := [version for version in versions if version >= least]):
            run.violation("TwoAnswers", site=site.number, stamp=stamp, versions=versions, least=least)
        least = min(later, default=least)


def keep_breaking(run, cluster, rng, until):
    while now() < until:
        time.sleep(rng.uniform(2, 10))
        fault = rng.choice(["kill", "kill", "stop", "pause", "pause", "kill-all", "reboot", "wipe", "checkpoint"])
        node = rng.choice(cluster.nodes)
        run.note(f"fault {fault}", node=node.number)
        if fault == "checkpoint":
            Client(run, rng).query("CHECKPOINT")
        elif fault == "pause":
            with node.paused():
                time.sleep(rng.uniform(0.2, 5))
        else:
            victims = cluster.nodes if fault == "kill-all" else [node]
            cluster.kill(victims, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            if fault == "reboot":
                node.forget_mark()
            if fault == "wipe":
                shutil.rmtree(node.data)
            time.sleep(rng.uniform(0.2, 8))
            for victim in victims:
                victim.start()
        whole = "SELECT count(*) = 3 * count(DISTINCT partition) AND bool_and(state = 'ready') FROM system.replicas"
        voters = "SELECT count(*) >= 3 FROM system.nodes WHERE catalog_voter AND state = 'up'"
        wait_until(lambda: node.value(whole) and node.value(voters), "the cluster is whole")


def play(run, seed, meanwhile):
    rng = random.Random(seed)
    fork = lambda: random.Random(rng.random())
    psycopg.connect(run.urls[0], autocommit=True).execute(
        f"CREATE TABLE {TABLE} (time timestamptz, region text, site text, model text, turbine text, sensor text,"
        " value double precision, PRIMARY KEY (time, region, site, model, turbine, sensor)) WITH (layouts ="
        " 'by_time (time, site), by_region (region, model, time), by_sensor (sensor, model, time)',"
        " shard_by = 'site', shards = 8, time_window = '1 day', retention = '90 days')"
    )
    sites = [Site(run, number, fork()) for number in range(SITES)]
    for site in sites:
        site.append(HISTORY)
    some = lambda count: rng.choice([None, rng.randrange(count)])
    dashboards = [
        (kind, rng.choice([70, 600, 3600]), rng.choice([10, 60, 60, 300]), some(SENSORS), some(TURBINES), some(SITES))
        for kind in ["buckets"] * 10 + ["turbines"] * 4 + ["latest"] * 2
    ]
    # These have chance of their own, so that a seed's other panels and its faults stay as they were.
    own = random.Random(f"{seed} general")
    any_of = lambda count: own.choice([None, own.randrange(count)])
    shapes = [(kind, width, any_of(SENSORS), any_of(TURBINES), any_of(SITES)) for kind in GENERAL for width in (10, 60)]
    general = [(kind, length, *rest) for kind, *rest in shapes for length in (own.choice([70, 600]), 3600)]
    with ThreadPoolExecutor(SITES + 6) as pool, ThreadPoolExecutor(4) as more:
        clients = [pool.submit(site.keep_writing) for site in sites]
        clients += [pool.submit(keep_refreshing, run, sites, dashboards, fork()) for _ in range(6)]
        clients += [more.submit(keep_refreshing, run, sites, general, random.Random(own.random())) for _ in range(3)]
        counters = [("counters", *rest) for _, *rest in general]
        clients.append(more.submit(keep_refreshing, run, sites, counters, random.Random(own.random())))
        try:
            meanwhile(fork())
        finally:
            run.over.set()
        for client in clients:
            client.result()
    client = Client(run, rng)
    for layout, width in itertools.product(LAYOUTS[-3:], [1, 60]):
        everything = Panel("buckets", 0, LONGEST, width, None, None, None)
        wait_until(lambda: ask(run, client, everything, layout=layout), f"{layout} answers")
    with psycopg.connect(run.urls[0], autocommit=True) as connection:
        outcomes = eventually(lambda: connection.execute(f"SELECT outcome FROM trefoil_verify('{TABLE}')").fetchall())
        if set(outcomes) != {("ok",)}:
            run.violation("DigestsDiffer", outcomes=outcomes)
    for site in sites:
        check(run, site)


def main():
    parser = fault_runs.parser(__doc__)
    parser.add_argument("--url", help="the nodes of a cluster that someone else breaks, with commas between")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    with open(options.dir / "record.jsonl", "w") as record, ports.claim() as base_port:
        if options.url:
            run = Run(options.url.split(","), record)
            play(run, options.seed, lambda _: time.sleep(options.seconds))
        else:
            cluster = Cluster(options.dir, base_port, options.nodes, buffer="256KiB", log_tail="1MiB", grace="5s")
            run = Run([node.url for node in cluster.nodes], record)
            try:
                cluster.start()
                play(run, options.seed, lambda rng: keep_breaking(run, cluster, rng, now() + options.seconds))
            finally:
                cluster.close()
            for name, log in cluster.logs().items():
                if "panicked at" in log:
                    run.violation("NodeDied", node=name)
    return fault_runs.report(run.counts, bool(run.violations))


if __name__ == "__main__":
    sys.exit(main())

"""Holds refreshing panels and backups against plain scans of the same snapshot, while nodes fail.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m under_faults.shortcuts --seed 1 --seconds 300 --dir DIR

under_faults/panels.py knows what each answer should be, but only for aggregates of one table. The panels here
have joins, subqueries, window functions and limits, and their windows follow the real clock, so that nodes keep
their plans, subqueries and finished buckets. Meanwhile rows come late, are corrected and are deleted, in both tables.
Each answer must equal that of the same query at its stamp, planned afresh and without shortcuts.

Backups are taken all the while into one place, and restored beside the live tables. At the end the last is restored
into a cluster of another size. Each restored table must have the rows that its source had at the backup's snapshot.
"""

import hashlib
import itertools
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import psycopg

from harness import Cluster, eventually, fault_runs, ports, trefoil
from under_faults.panels import LAYOUTS, REFUSED, Client, Run, keep_breaking, now

#: The turbines of each site. The first is too large for one shard, so new windows split it.
TURBINES = [24, 6, 3, 3]
SITES, SENSORS, HISTORY, WINDOW = len(TURBINES), 4, 1800, 300
ROWS, FLEET = f"rows_{int(time.time())}", f"fleet_{int(time.time())}"
CREATE = f"""
    CREATE TABLE {ROWS} (
      time timestamptz, site text, turbine text, sensor text, value double precision,
      PRIMARY KEY (time, site, turbine, sensor)
    ) WITH (
      layouts = 'by_time (time, site), by_region (site, turbine, time), by_sensor (sensor, time)',
      shard_by = 'site', split_by = 'turbine', shards = 3, time_window = '{WINDOW} seconds'
    );
    CREATE TABLE {FLEET} (
      time timestamptz, turbine text, farm text, rating double precision, PRIMARY KEY (time, turbine)
    ) WITH (layouts = 'by_time (time), by_region (turbine), by_sensor (turbine, time)', shards = 2)"""

#: In these, {s} is the stamp, {w} a condition on time and sensor, and {b} a bucket of time.
PANELS = {
    "chart": "SELECT {s}, {b}, site, count(*), avg(value), max(value) FROM {rows} WHERE {w} GROUP BY 2, 3",
    "spread": "SELECT {s}, {b}, stddev(value), count(DISTINCT turbine) FILTER (WHERE value > 900),"
    " approx_percentile_cont(0.9) WITHIN GROUP (ORDER BY value) FROM {rows} WHERE {w} GROUP BY 2",
    "pattern": "SELECT {s}, {b}, min(value), first(value, time) FROM {rows} WHERE {w} AND turbine LIKE '%{n}' GROUP BY 2",
    "join": "SELECT {s}, {b}, farm, count(*), avg(value / rating) FROM {rows} r"
    " JOIN (SELECT turbine, farm, rating FROM {fleet}) f USING (turbine) WHERE {w} GROUP BY 2, 3",
    "left join": "SELECT {s}, farm, count(*), sum(value) FROM {rows} r"
    " LEFT JOIN (SELECT turbine, farm FROM {fleet}) f USING (turbine) WHERE {w} GROUP BY 2",
    "in": "SELECT {s}, {b}, count(*), sum(value) FROM {rows}"
    " WHERE {w} AND turbine IN (SELECT turbine FROM {fleet} WHERE farm = 'f{n}') GROUP BY 2",
    "not exists": "SELECT {s}, site, count(*), sum(value) FROM {rows} r WHERE {w}"
    " AND NOT EXISTS (SELECT 1 FROM {fleet} f WHERE f.turbine = r.turbine AND rating > 2) GROUP BY 2",
    "top": "SELECT {s}, {b}, turbine, avg(value) FROM {rows} WHERE {w} AND turbine IN"
    " (SELECT turbine FROM {rows} WHERE {w} GROUP BY 1 ORDER BY max(value) DESC, 1 LIMIT 3) GROUP BY 2, 3",
    "above": "SELECT {s}, site, count(*) FROM {rows} WHERE {w} AND value > (SELECT avg(rating) * 100 FROM {fleet}) GROUP BY 2",
    "bounds": "WITH e AS (SELECT max(time) AS newest FROM {rows} WHERE site = 's{n}') SELECT {s}, turbine, count(*), sum(value)"
    " FROM {rows}, e WHERE time > newest - interval '90 seconds' AND time <= newest GROUP BY 2",
    "latest": "SELECT DISTINCT ON (turbine, sensor) {s}, turbine, sensor, time, value FROM {rows}"
    " WHERE {w} ORDER BY turbine, sensor, time DESC",
    "join to latest": "SELECT {s}, r.turbine, r.sensor, r.value FROM {rows} r JOIN (SELECT turbine, sensor, max(time) AS newest"
    " FROM {rows} WHERE {w} GROUP BY 1, 2) l ON r.turbine = l.turbine AND r.sensor = l.sensor AND r.time = newest",
    "last buckets": "SELECT {s}, {b} AS bucket, count(*), sum(value) FROM {rows} WHERE {w} GROUP BY 2 ORDER BY 2 DESC LIMIT 12",
    "last rows": "SELECT {s}, time, turbine, sensor, value FROM {rows} WHERE {w} ORDER BY time DESC, turbine, sensor LIMIT 50",
    "change": "SELECT {s}, bucket, total - lag(total) OVER (ORDER BY bucket)"
    " FROM (SELECT {b} AS bucket, sum(value) AS total FROM {rows} WHERE {w} GROUP BY 1) c",
    "turbine": "SELECT {s}, {b}, count(*), sum(value) FROM {rows} WHERE {w} AND site = 's0' AND turbine = 't0_{n}' GROUP BY 2",
    "fleet": "SELECT {s}, turbine, rating FROM {fleet} WHERE farm = 'f{n}'",
}
#: A run in which any kind of panel was compared less often than this has shown nothing.
LEAST_COMPARED = 20


def text_of(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def change(client, what, sql, text=None):
    """Sends a statement once. Whether it lands does not matter, since only snapshots are compared."""

    def send(connection):
        if text is None:
            connection.execute(sql)
        else:
            with connection.cursor().copy(sql) as copy:
                copy.write(text)
        return "saved"

    began, outcome = now(), client.attempt(send, REFUSED | {"40003"})
    client.run.note(f"{what} {outcome}", began=began, sql=sql, text=text and text[:2000])
    return outcome


class Site:
    """The writer of one site's readings, and of its turbines' rows in the small table."""

    def __init__(self, run, number, rng):
        self.client, self.number, self.rng = Client(run, rng), number, rng
        self.written, self.held_back = int(time.time()) - HISTORY, []
        self.offsets = {f"t{number}_{turbine}": rng.choice([0, rng.random()]) for turbine in range(TURBINES[number])}

    def line(self, second, turbine, sensor, spread=1000):
        value = round(self.rng.uniform(-spread, spread), 2)
        return f"{text_of(second + self.offsets[turbine])}\ts{self.number}\t{turbine}\tn{sensor}\t{value}\n"

    def send(self, what, lines):
        if lines:
            change(self.client, what, f"COPY {ROWS} (time, site, turbine, sensor, value) FROM STDIN", "".join(lines))

    def any_turbine(self):
        return self.rng.choice(list(self.offsets))

    def any_second(self):
        return self.written - self.rng.randrange(self.rng.choice([5, 60, HISTORY]))

    def append(self):
        seconds, lines = range(self.written, min(self.written + WINDOW // 10, int(time.time()))), []
        for key in itertools.product(seconds, self.offsets, range(SENSORS)):
            (self.held_back if self.rng.random() < 0.02 else lines).append(self.line(*key))
        self.send("append", lines)
        self.written = max(self.written, seconds.stop)

    def send_late_rows(self):
        back = min(self.rng.choice([5, 200, 10**6]), len(self.held_back))
        self.send("late row", [self.held_back.pop(-1 - self.rng.randrange(back))] if back else [])

    def correct(self):
        key = self.any_second(), self.any_turbine(), self.rng.randrange(SENSORS)
        self.send("correction", [self.line(*key, self.rng.choice([1000, 10**6]))])

    def add_turbine(self):
        self.offsets[f"t{self.number}_{self.rng.randrange(2 * TURBINES[self.number])}"] = self.rng.random()

    def delete(self):
        start, turbine = self.any_second(), self.any_turbine()
        which = self.rng.choice([f"turbine = '{turbine}'", f"turbine = '{turbine}' AND sensor <> 'n1'", f"site = 's{self.number}'"])
        when = f"time >= '{text_of(start)}' AND time < '{text_of(start + self.rng.choice([1, 7, 70]))}'"
        change(self.client, "deletion", f"DELETE FROM {ROWS} WHERE {which} AND {when}")

    def describe(self, turbine=None):
        """Now and then with a second row, so that a join's small side has that key twice."""
        day = self.rng.choices([1, 2], [30, 1])[0]
        values = f"'2020-01-0{day}', '{turbine or self.any_turbine()}', 'f{self.rng.randrange(3)}', {self.rng.randint(1, 4)}"
        change(self.client, "change of the fleet", f"INSERT INTO {FLEET} (time, turbine, farm, rating) VALUES ({values})")

    def forget(self):
        which = self.rng.choice([f"turbine = '{self.any_turbine()}'", "time > '2020-01-01'"])
        change(self.client, "change of the fleet", f"DELETE FROM {FLEET} WHERE {which}")

    def add_column(self):
        column = f"extra{self.rng.randrange(6)}"
        change(self.client, "new column", f"ALTER TABLE {self.rng.choice([ROWS, FLEET])} ADD IF NOT EXISTS {column} real")

    def keep_writing(self):
        steps = {self.send_late_rows: 40, self.correct: 40, self.delete: 6, self.describe: 10}
        steps |= {self.forget: 3, self.add_turbine: 0.5, self.add_column: 0.3}
        while not self.client.run.over.wait(0.2):
            self.append()
            # The past is left alone for half of the time, so that nodes come to trust what they have kept.
            if time.time() % 40 < 20:
                self.rng.choices(list(steps), list(steps.values()))[0]()


def sql_of(panel):
    kind, length, width, sensor, number, by_now = panel
    end = time.time()
    where = f"time > now() - interval '{length} seconds'" if by_now else f"time BETWEEN '{text_of(end - length)}' AND '{text_of(end)}'"
    where += "" if sensor is None else f" AND sensor = 'n{sensor}'"
    bucket = f"date_bin('{width} seconds', time, '2020-01-01')"
    return PANELS[kind].format(s="trefoil_snapshot()", w=where, b=bucket, n=number, rows=ROWS, fleet=FLEET)


def keep_comparing(run, panels, rng, plant):
    asker, judge, earlier = Client(run, rng), Client(run, rng), []
    while not run.over.wait(0.01):
        panel, draw = rng.choice(panels), rng.random()
        sql, settings = sql_of(panel), {"layout": rng.choice(["auto"] * 6 + LAYOUTS)}
        if draw < 0.1 and earlier:
            settings["snapshot"] = rng.choice(earlier[-rng.choice([5, 200]) :])
        elif draw < 0.2:
            settings["max_staleness"] = "2s"
        began, found = now(), asker.query(sql, **settings)
        if isinstance(found, str) or not found:
            run.note(f"query {found or 'without rows'}", began=began, sql=sql, settings=settings)
            continue
        stamp = found[0][0]
        earlier.append(stamp)
        pin = earlier[max(len(earlier) - 20, 0)] if plant else stamp
        # A scan would skip the same shards as the panel did, if it could see which site is meant.
        unpruned = sql.replace("site = ", "site || '' = ")
        plainly = lambda: judge.query(unpruned, snapshot=pin, shortcuts="off", plan_cache="off", layout=rng.choice(LAYOUTS))
        while isinstance(wanted := plainly(), str) and not run.over.is_set():
            pass
        if isinstance(wanted, str):
            continue
        cells = lambda rows: sorted(repr(row[1:]) for row in rows)
        details = {"began": began, "stamp": stamp, "sql": sql, "settings": settings, "rows": len(found)}
        if cells(found) == cells(wanted) and {row[0] for row in found} == {settings.get("snapshot", stamp)}:
            run.note(f"answer {panel[0]}", **details)
        else:
            found, wanted = set(cells(found)), set(cells(wanted))
            run.violation("TwoAnswers", **details, strange=sorted(found - wanted), missing=sorted(wanted - found))


def contents(url, table, **settings):
    """The number of a table's rows, and a digest of them."""
    with psycopg.connect(url, autocommit=True, connect_timeout=5) as connection:
        for name, value in settings.items():
            connection.execute(f"SET trefoil.{name} = '{value}'")
        with connection.cursor().copy(f"COPY {table} TO STDOUT") as copy:
            lines = sorted(b"".join(map(bytes, copy)).splitlines())
    return len(lines), hashlib.sha256(b"\n".join(lines)).hexdigest()


def compare_restored(run, urls, rng, table, wanted):
    for layout in LAYOUTS[-3:]:
        found = eventually(lambda: contents(rng.choice(urls), table, layout=layout))
        if found != wanted:
            run.violation("WrongRestore", table=table, layout=layout, found=found, wanted=wanted)
    run.note("restored table compared", table=table, rows=wanted[0])


def keep_backing_up(run, place, rng):
    """Returns the name of the last backup that was reported as done, and what its tables had."""
    last, client = None, Client(run, rng)

    def command(verb, *flags):
        began, done = now(), trefoil(verb, place, "--url", rng.choice(run.urls), *flags, check=False)
        run.note(f"{verb} {'failed' if done.returncode else 'done'}", began=began, flags=flags, said=done.stdout + done.stderr)
        return done

    for number in itertools.count():
        if run.over.wait(rng.uniform(0, 4)):
            return last
        before = client.query("SELECT trefoil_snapshot()")
        if isinstance(before, str) or (done := command("backup", "--json", "--keep", 3)).returncode:
            continue
        report = json.loads(done.stdout)
        if report["snapshot"] < before[0][0]:
            run.violation("WrongStamp", before=before, report=report)
        at_snapshot = lambda table: contents(rng.choice(run.urls), table, snapshot=report["snapshot"], shortcuts="off")
        last = report["backup"], {table: eventually(lambda: at_snapshot(table)) for table in (ROWS, FLEET)}

        # A restore that failed may yet have ended well, but then the table must be whole.
        table, copy = rng.choice([ROWS, ROWS, FLEET]), f"restored_{number}"
        done = command("restore", "--backup", last[0], "--table", table, "--as", copy)
        while isinstance(listed := client.query(f"SELECT 1 FROM system.tables WHERE table_name = '{copy}'"), str):
            pass
        if listed:
            compare_restored(run, run.urls, rng, copy, last[1][table])
            change(client, "drop", f"ALTER TABLE {copy} SET (trash_retention = '1 second'); DROP TABLE {copy}")
        elif not done.returncode:
            run.violation("WrongRestore", table=copy, found=None)


def play(run, options, place, meanwhile):
    rng = random.Random(options.seed)
    fork = lambda: random.Random(rng.random())
    psycopg.connect(run.urls[0], autocommit=True).execute(CREATE)
    sites = [Site(run, number, fork()) for number in range(SITES)]
    while sites[0].written < time.time() - 2:
        for site in sites:
            site.append()
    for site in sites:
        for turbine in list(site.offsets):
            site.describe(turbine)
    some = lambda: (rng.choice([5, 10, 60]), rng.choice([None, rng.randrange(SENSORS)]), rng.randrange(3), rng.random() < 0.5)
    panels = [(kind, length, *some()) for kind in PANELS for length in (rng.choice([70, 300]), 1500)]
    with ThreadPoolExecutor(SITES + 7) as pool:
        clients = [pool.submit(site.keep_writing) for site in sites]
        clients += [pool.submit(keep_comparing, run, panels, fork(), options.plant) for _ in range(6)]
        backups = pool.submit(keep_backing_up, run, place, fork()) if place else None
        try:
            meanwhile(fork())
        finally:
            run.over.set()
        for client in clients:
            client.result()
    with psycopg.connect(run.urls[0], autocommit=True) as connection:
        for table in (ROWS, FLEET):
            outcomes = eventually(lambda: connection.execute(f"SELECT outcome FROM trefoil_verify('{table}')").fetchall())
            if set(outcomes) != {("ok",)}:
                run.violation("DigestsDiffer", outcomes=outcomes)
        twice = f"SELECT time, turbine, sensor FROM {ROWS} GROUP BY 1, 2, 3 HAVING count(*) > 1 LIMIT 5"
        if keys := eventually(lambda: connection.execute(twice).fetchall()):
            run.violation("StrangeRow", keys=keys)
        shares = f"SELECT max(rows) / sum(rows)::float FROM system.replicas WHERE table_name = '{ROWS}' AND layout = 'by_time'"
        shares = connection.execute(f"{shares} GROUP BY window_start HAVING sum(rows) > 0 ORDER BY window_start")
        print("the largest shard's share of each window:", [round(share, 2) for [share] in shares])
        print("hits and misses:", connection.execute("SELECT cache, sum(hits), sum(misses) FROM system.memory GROUP BY 1").fetchall())
    needed = [f"answer {kind}" for kind in PANELS]
    if rare := [what for what in needed if run.counts[what] < LEAST_COMPARED]:
        run.violation("Vacuous", rare=rare)
    return backups and backups.result()


def play_on_own_clusters(options, record):
    with ports.claim() as port, ports.claim() as other_port:
        settings = {"buffer": "256KiB", "log_tail": "1MiB", "grace": "5s", "seal_after": "5s", "copy_rate": "1MiB"}
        source = Cluster(options.dir / "source", port, options.nodes, **settings)
        target = Cluster(options.dir / "target", other_port, 4)
        run, place = Run([node.url for node in source.nodes], record), options.dir.resolve() / "backups"
        try:
            source.start()
            last = play(run, options, place, lambda rng: keep_breaking(run, source, rng, now() + options.seconds))
            assert last, "no backup was taken"
            source.close()
            target.start()
            trefoil("restore", place, "--url", target.url, "--backup", last[0])
            for table, wanted in last[1].items():
                compare_restored(run, [node.url for node in target.nodes], random.Random(options.seed), table, wanted)
        finally:
            source.close()
            target.close()
        for name, log in [*source.logs().items(), *target.logs().items()]:
            if "panicked at" in log:
                run.violation("NodeDied", node=name)
    return run


def main():
    parser = fault_runs.parser(__doc__)
    parser.add_argument("--url", help="the nodes of a cluster that someone else breaks; no backups are taken")
    parser.add_argument("--plant", action="store_true", help="compare with an earlier snapshot, to show that it can fail")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    with open(options.dir / "record.jsonl", "w") as record:
        if options.url:
            run = Run(options.url.split(","), record)
            play(run, options, None, lambda _: time.sleep(options.seconds))
        else:
            run = play_on_own_clusters(options, record)
    return fault_runs.report(run.counts, bool(run.violations))


if __name__ == "__main__":
    sys.exit(main())

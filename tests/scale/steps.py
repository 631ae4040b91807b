"""What is played on the cluster. Each step checks its answers, and returns its figures."""

import json
import random
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from statistics import median

import psycopg

from harness import eventually, readings, wait_until
from harness.waiting import is_passing

from .costs import Meter, step_aside
from .traffic import SITES, Traffic

PATIENCE = 300
#: Three nodes in a hundred are killed at once.
SHARE_KILLED = 0.03
#: A node forgets the peers that it has not used for half a minute.
COOLING = 33
#: How many days are filled before they are left to fall asleep. Every open partition has heartbeats.
OPEN_DAYS = 15

STEPS = {}


def step(method):
    STEPS[method.__name__.replace("_", "-")] = method
    return method


def seconds(action):
    began = time.monotonic()
    action()
    return time.monotonic() - began


class Trial:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.figures = cluster, options, {}
        self.dice = random.Random(options.seed)
        self.living = list(cluster.nodes)
        self.today = datetime.now(timezone.utc).replace(hour=0, minute=0, second=0, microsecond=0)
        #: All the traffic so far, whose writes must survive whatever comes later.
        self.traffics = []

    def play(self, name):
        began = time.monotonic()
        figures = (STEPS[name](self) or {}) | {"seconds": time.monotonic() - began}
        self.figures[name] = json.loads(json.dumps(figures), parse_float=lambda it: round(float(it), 2))
        print(f"{name:<11} {json.dumps(self.figures[name])}", flush=True)

    @property
    def door(self):
        """The node that is asked about the whole cluster. It is never killed on its own."""
        return self.cluster.nodes[-1]

    def sql(self, statement):
        return eventually(lambda: self.door.sql(statement))

    def until(self, condition, what):
        """Looks seldom, since each look is a call to every node."""
        pause = len(self.cluster.nodes) / 500
        return wait_until(lambda: condition() or time.sleep(pause), what, PATIENCE)

    def leader(self):
        leaders = self.until(lambda: self.sql("SELECT node FROM system.nodes WHERE catalog_leader"), "one leads")
        return self.cluster.node(leaders[0].node)

    def meter(self):
        return Meter(self.living, self.leader())

    def voters(self):
        return {r.node for r in self.sql("SELECT node FROM system.nodes WHERE catalog_voter")}

    def holders(self):
        """The nodes that hold each day's shards."""
        holders = defaultdict(set)
        for r in self.sql("SELECT window_start, shard, node FROM system.replicas WHERE table_name = 'readings'"):
            holders[r.window_start, r.shard].add(r.node)
        return holders

    def until_whole(self):
        """Waits until every replica is ready on a living node, and none is being moved."""
        last = []

        def is_whole():
            last.append(self.sql("SELECT partition, node, state FROM system.replicas ORDER BY 1, 2"))
            del last[:-3]
            return last.count(last[0]) == 3 and all(r.state == "ready" for r in last[0])

        self.until(is_whole, "every replica is ready")
        assert set(Counter(r.partition for r in last[0]).values()) == {3}

    def until_sealed(self):
        self.until(lambda: not self.sql("SELECT 1 FROM system.replicas WHERE NOT sealed LIMIT 1"), "all are sealed")

    def check_history(self):
        """A query of every site on every day."""
        query = "SELECT date_trunc('day', time), count(*), sum(value) FROM readings WHERE sensor = 'history' GROUP BY 1"
        total = SITES * (SITES + 1) // 2
        expected = [(self.today - timedelta(d), SITES, total * (d + 1)) for d in range(self.options.days)]
        assert sorted(self.sql(query), reverse=True) == expected

    def check_all(self):
        self.check_history()
        for traffic in self.traffics:
            eventually(lambda: traffic.check(self.door))

    def traffic(self, **how):
        self.traffics.append(Traffic(list(self.living), self.options, **how))
        return self.traffics[-1]

    def victims(self, is_fair):
        """Draws nodes to kill, other than any that would take the catalog's majority."""
        voters = self.voters()
        wanted, chosen = max(2, round(SHARE_KILLED * len(self.cluster.nodes))), set()
        for node in self.dice.sample(self.living, len(self.living)):
            more = chosen | {node.number}
            if node is not self.door and len(more) <= wanted and is_fair(more, voters):
                chosen = more
        return chosen

    def kill(self, numbers):
        self.living = [node for node in self.living if node.number not in numbers]
        return [self.cluster.node(number) for number in sorted(numbers)]

    @step
    def start(self):
        self.cluster.start(patience=PATIENCE)
        if self.options.favour_voters:
            voters = self.voters()
            step_aside(node for node in self.living if node.number not in voters)

    @step
    def fill(self):
        """One row for each site on each day, through another node for each day. It can be resumed."""
        self.sql(readings.create("IF NOT EXISTS readings", self.options.shards))
        [[rows]] = self.sql("SELECT count(*) FROM readings WHERE sensor = 'history'")
        meter = self.meter()
        for day in range(rows // SITES, self.options.days):
            at = self.today - timedelta(day)
            rows = (f"('{at}', 'r', 's{s}', 'm', 't', 'history', {(s + 1) * (day + 1)})" for s in range(SITES))
            statement, node = f"INSERT INTO readings VALUES {', '.join(rows)}", self.dice.choice(self.living)
            eventually(lambda: node.sql(statement))
            if day % OPEN_DAYS == OPEN_DAYS - 1:
                self.until_sealed()
        self.until_sealed()
        return {"partitions": len(self.holders()), **meter.read()}

    @step
    def idle(self):
        self.until_sealed()
        leader = self.leader()
        time.sleep(COOLING)
        meter = Meter(self.living, leader)
        time.sleep(self.options.seconds)
        return meter.read()

    @step
    def read(self):
        """Whatever touches every node."""
        waits = [seconds(self.check_history) for _ in range(3)]
        verifying = seconds(lambda: self.cluster.verify())
        return {"first_query_seconds": waits[0], "query_seconds": min(waits), "verify_seconds": verifying}

    @step
    def panel(self):
        """The median wait for a site's panel and for the fleet's, one at a time through each of a few nodes."""
        recent = f"SELECT count(*), sum(value) FROM readings WHERE sensor = 'history' AND time >= '{self.today}'"
        panels = {"site_ms": (f"{recent} AND site = 's6'", (1, 7)), "fleet_ms": (recent, (SITES, sum(range(SITES + 1))))}
        waits = defaultdict(list)
        for node in self.living[:: max(1, len(self.living) // 5)]:
            with node.connect() as connection:
                for name, (query, expected) in panels.items():
                    for _ in range(200):
                        began = time.monotonic()
                        assert connection.execute(query, prepare=False).fetchone() == expected
                        waits[name].append(1000 * (time.monotonic() - began))
        return {name: median(each) for name, each in waits.items()}

    @step
    def load(self):
        """The first seconds, in which all connect and plan, are left out."""
        with self.traffic():
            time.sleep(self.options.seconds / 2)
        meter = self.meter()
        with self.traffic() as traffic:
            time.sleep(self.options.seconds)
        costs = meter.read()
        self.check_all()
        return traffic.figures() | costs

    @step
    def lose_leader(self):
        """Under load, freezes the catalog's leader, so that only its silence shows that it is gone."""
        leader = self.leader()
        self.traffics.append(Traffic([it for it in self.living if it is not leader], self.options))
        with self.traffics[-1] as traffic:
            time.sleep(self.options.seconds / 2)
            with leader.paused():
                time.sleep(self.options.seconds / 2)
        self.check_all()
        return traffic.figures()

    @step
    def kill_apart(self):
        """Under load, kills for good some nodes of which no two share a partition or the catalog."""
        self.until_whole()
        groups = list(self.holders().values())
        numbers = self.victims(lambda them, voters: all(len(them & it) < 2 for it in [voters, *groups]))
        victims = self.kill(numbers)
        with self.traffic() as traffic:
            time.sleep(self.options.seconds / 3)
            self.cluster.kill(victims)
            repair = seconds(self.until_whole)
        self.check_all()
        lost = sum(len(numbers & group) for group in groups)
        return {"killed": len(victims), "replicas_lost": lost, "repair_seconds": repair, **traffic.figures()}

    @step
    def kill_any(self):
        """Kills nodes at random, and writes to every partition that was on one. Then they return."""
        self.until_whole()
        holders, sites = self.holders(), self.site_of_each_shard()
        numbers = self.victims(lambda them, voters: 2 * len(them & voters) < len(voters))
        hit = [key for key, nodes in holders.items() if nodes & numbers and key[1] in sites]
        stranded = {key for key in hit if len(holders[key] & numbers) > 1}
        sensor = f"late-{time.time()}"

        def write(key):
            self.door.sql(f"INSERT INTO readings VALUES ('{key[0]}', 'r', '{sites[key[1]]}', 'm', 't', '{sensor}', 1)")

        def refusal(key):
            try:
                return write(key) if key in stranded else eventually(lambda: write(key))
            except psycopg.Error as error:
                assert is_passing(error), error
                return error.sqlstate

        victims = self.kill(numbers)
        self.cluster.kill(victims)
        with ThreadPoolExecutor(64) as pool:
            refusals = {key: why for key, why in zip(hit, pool.map(refusal, hit)) if why}
            assert set(refusals) == stranded, (refusals, stranded)
            began = time.monotonic()
            for node in victims:
                node.start()
            self.living += victims
            list(pool.map(lambda key: eventually(lambda: write(key)), stranded))
        back = time.monotonic() - began
        self.until_whole()
        assert self.sql(f"SELECT count(*) FROM readings WHERE sensor = '{sensor}'") == [(len(hit),)]
        self.check_all()
        refused = Counter(refusals.values())
        return {"killed": len(victims), "partitions_hit": len(hit), "refused": refused, "return_seconds": back}

    def site_of_each_shard(self):
        self.until_sealed()
        oldest = self.today - timedelta(self.options.days - 1)
        query = f"SELECT * FROM system.replicas WHERE window_start = '{oldest}' AND layout = 'by_time' AND rows > 0"
        self.until(lambda: not any(r.buffered_rows for r in self.sql(query)), "the oldest day is flushed")
        first_row = lambda replica: readings.stored_rows(self.cluster.inspect(replica, rows=1)[0])[0]
        return {replica.shard: first_row(replica).site for replica in self.sql(query)}

    @step
    def restart(self):
        """Kills every node, and starts them all again."""
        self.cluster.kill(self.living)
        self.cluster.stop()
        self.living = list(self.cluster.nodes)
        ready = seconds(self.start)
        answering = ready + seconds(self.check_all)
        self.until_whole()
        self.cluster.verify()
        return {"ready_seconds": ready, "answer_seconds": answering}

    @step
    def grow(self):
        """Doubles the nodes and then the shards, under the load of sites that differ fortyfold."""
        shards, old = self.options.shards, len(self.cluster.nodes)
        self.sql(readings.create("growing", shards).replace("'1 day'", f"'{self.options.seconds} seconds'"))
        sizes = [round(40 ** self.dice.random()) for _ in range(SITES)]
        with self.traffic(table="growing", sizes=sizes) as traffic:
            time.sleep(2 * self.options.seconds)
            self.living += [self.cluster.add_node() for _ in range(old)]
            evening = seconds(lambda: self.until(self.is_even, "the new nodes have their share"))
            self.sql(f"ALTER TABLE growing SET (shards = {2 * shards})")
            time.sleep(3.5 * self.options.seconds)
        self.check_all()
        self.until_whole()
        self.cluster.verify()
        assert not traffic.failures, traffic.failures

        rows, counts = defaultdict(Counter), Counter()
        for r in self.sql("SELECT * FROM system.replicas WHERE table_name = 'growing' AND rows > 0"):
            rows[r.window_start][r.node] += r.rows
            counts[r.window_start] = max(counts[r.window_start], r.shard + 1)
        assert counts[min(counts)] <= shards < counts[max(counts)]
        busiest = [max(rows[it].values()) * 2 * old / rows[it].total() for it in sorted(rows)]
        return {"even_seconds": evening, "busiest_to_mean_by_window": busiest, **traffic.figures()}

    def is_even(self):
        """Whether no node has two more replicas of a window's layout than another."""
        counts = defaultdict(Counter)
        for r in self.sql("SELECT table_name, window_start, layout, node FROM system.replicas"):
            counts[r[:-1]][r.node] += 1
        shares = [[of_one[node.number] for node in self.living] for of_one in counts.values()]
        return all(max(share) - min(share) <= 1 for share in shares)

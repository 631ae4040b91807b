#!/usr/bin/env python3
"""Random interleavings of the ways in which a query can get its snapshot. See journal/stamp-proxies.md.

The model has nodes, two tiers of proxies, leaders of the catalog that do not know of their successors, a
ledger of writes, and a table of two shards to which windows are added. Each partition's log is taken as
given. Any request may be sent to two proxies at once, or to the leader directly. Each queue has two requests
under way, which end in any order.

It runs the proxies with all their rules and without each, and then a design in which a query of one shard
asks only that shard's leaders. It exits 0 if the whole protocol never fails, and every other one does.
"""
import random
import sys
from dataclasses import dataclass, field

RULES = ("no_late_sharing", "confirm", "pass_on_ledger", "pass_on_floor", "pass_on_catalog")
RUNS, STEPS, TERM = 1000, 1500, 10_000


@dataclass
class Knowledge:
    """What a leader, a proxy or a node knows: the number of windows, and a bound on each partition's writes."""

    windows: int = 1
    floor: int = 0
    last_writes: dict = field(default_factory=dict)

    def since(self, known):
        return Knowledge(self.windows, self.floor, {p: s for p, s in self.last_writes.items() if s > known})

    def absorb(self, news):
        self.windows, self.floor = max(self.windows, news.windows), max(self.floor, news.floor)
        for partition, stamp in news.last_writes.items():
            self.last_writes[partition] = max(stamp, self.last_writes.get(partition, 0))


@dataclass
class Request:
    wanted: list  # for each stamp, the partition that will log it, or None for a query
    known: int
    reply: tuple = None


@dataclass
class Partition:
    log: list = field(default_factory=list)
    applied: list = field(default_factory=lambda: [0, 0, 0])
    stamping: object = None


class Leader:
    def __init__(self, world, term, windows):
        self.world, self.last, self.knows = world, term * TERM, Knowledge(windows, term * TERM)

    def ask(self, wanted, known):
        confirmed = self is self.world.leaders[-1] or "confirm" not in self.world.rules
        yield
        stamps = range(self.last + 1, self.last + 1 + len(wanted))
        self.last = stamps[-1]
        self.knows.last_writes.update((p, s) for p, s in zip(wanted, stamps) if p)
        reply = list(stamps), self.knows.since(known)
        yield
        return reply if confirmed else None


class Batcher:
    """A node's queue, or a proxy's."""

    def __init__(self, world, parents):
        self.world, self.parents, self.knows, self.known, self.waiting = world, parents, Knowledge(), 0, []

    def ask(self, wanted, known):
        rules, request = self.world.rules, Request(wanted, known)
        yield
        self.waiting.append(request)
        while request.reply is None:
            yield
        news = self.knows.since(known)
        if self.parents is not self.world.tiers[0]:
            news.last_writes = news.last_writes if "pass_on_ledger" in rules else {}
            news.floor = news.floor if "pass_on_floor" in rules else 0
            news.windows = news.windows if "pass_on_catalog" in rules else 1
        yield
        return request.reply, news

    def run(self):
        world = self.world
        while True:
            while not self.waiting:
                yield
            batch, self.waiting, reply = self.waiting, [], None
            wanted = [partition for request in batch for partition in request.wanted]
            spare = 0 if "no_late_sharing" in world.rules else 2
            while reply is None:
                reply = yield from self.race(wanted + [None] * spare)
            stamps, news = reply
            self.knows.absorb(news)
            self.known = stamps[0]
            batch += (late := [request for request in self.waiting if request.wanted == [None]][:spare])
            self.waiting = [request for request in self.waiting if not any(request is it for it in late)]
            for request in batch:
                request.reply, stamps = stamps[: len(request.wanted)], stamps[len(request.wanted) :]

    def race(self, wanted):
        """Asks one parent or two. The slower request still arrives, and its stamps are thrown away."""
        world, replies = self.world, []

        def attempt():
            direct = not self.parents or world.random.random() < 0.1
            asked = world.random.choice(world.leaders[-2:] if direct else self.parents)
            replies.append((yield from asked.ask(wanted, self.known)))

        world.tasks += [attempt() for _ in range(world.random.choice([1, 1, 2]))]
        while not replies:
            yield
        return replies[0]


class World:
    def __init__(self, seed, rules, local=None):
        self.random, self.rules, self.local = random.Random(seed), rules, local
        self.leaders, self.partitions, self.now = [Leader(self, 1, 1)], {}, 0
        top = [Batcher(self, [])]
        self.tiers = [[Batcher(self, top), Batcher(self, top)], top]
        self.nodes = [Batcher(self, self.tiers[0]) for _ in range(3)]
        self.tasks = [batcher.run() for batcher in 2 * (self.nodes + self.tiers[0] + top)]
        self.sent, self.acked, self.answers = {}, {}, []

    def partition(self, key):
        return self.partitions.setdefault(key, Partition())

    def write(self, name):
        self.sent[name], node = self.now, self.random.choice(self.nodes)
        key = (self.leaders[-1].knows.windows - 1, self.random.randrange(2))
        partition = self.partition(key)
        while partition.stamping is not None:
            yield
        partition.stamping = name
        (stamp,), _ = yield from node.ask([key], 0)
        partition.log.append((stamp, name))
        partition.stamping, self.acked[name] = None, self.now

    def read(self, key, bound):
        """What a replica holds once it has applied a write at the bound, or else has passed a fence."""
        partition, replica = self.partition(key), self.random.randrange(3)
        waiting, fence = partition.stamping, None
        while True:
            held = partition.log[: partition.applied[replica]]
            if fence is None and (waiting is None or waiting != partition.stamping):
                fence = len(partition.log)
            if (held and bound is not None and held[-1][0] >= bound) or (fence is not None and len(held) >= fence):
                return held
            yield

    def query(self):
        began, node, rows = self.now, self.random.choice(self.nodes), []
        shards = self.random.choice([[0], [1], [0, 1]])
        is_local = self.local and len(shards) == 1
        if is_local:
            at, knows = node.known, self.leaders[-1].knows if self.local == "knowing the catalog" else node.knows
        else:
            (at,), knows = (yield from node.ask([None], 0))
        for key in [(window, shard) for window in range(knows.windows) for shard in shards]:
            bound = min(at, max(knows.floor, knows.last_writes.get(key, 0)))
            rows += yield from self.read(key, None if is_local else bound)
        at = max([at] + [stamp for stamp, _ in rows if is_local])
        self.answers.append((began, self.now, at, shards, {name for stamp, name in rows if stamp <= at}))

    def run(self):
        for self.now in range(STEPS):
            roll, leader = self.random.random(), self.leaders[-1]
            if roll < 0.002:
                self.leaders.append(Leader(self, len(self.leaders) + 1, leader.knows.windows))
            elif roll < 0.003:
                leader.knows.windows += 1
            elif roll < 0.04:
                self.tasks.append(self.write(self.now) if roll < 0.02 else self.query())
            elif roll < 0.15 and self.partitions:
                partition, replica = self.random.choice(list(self.partitions.values())), self.random.randrange(3)
                partition.applied[replica] = min(partition.applied[replica] + 1, len(partition.log))
            for task in self.random.sample(self.tasks, len(self.tasks) // 3):
                if next(task, "done") == "done":
                    self.tasks.remove(task)
        return self

    def broken_promise(self):
        for began, _, at, shards, seen in self.answers:
            saved = [entry for (_, shard), it in self.partitions.items() if shard in shards for entry in it.log]
            if any(self.acked[name] < began and name not in seen for _, name in saved):
                return "missed an acknowledged write"
            if any(ended < began and other > at for _, ended, other, _, _ in self.answers):
                return "its snapshot and now() went back"
            if seen != {name for stamp, name in saved if stamp <= at}:
                return "the same snapshot would answer differently later"


def main():
    cases = [("proxies", set(RULES), None)]
    cases += [(f"proxies without {off}", set(RULES) - {off}, None) for off in RULES]
    cases += [(f"no stamp for one shard, {how}", set(RULES), how) for how in ("as it is", "knowing the catalog")]
    as_expected = True
    for label, rules, local in cases:
        worlds = [World(seed, rules, local).run() for seed in range(RUNS)]
        failures = [failure for world in worlds if (failure := world.broken_promise())]
        answers = sum(len(world.answers) for world in worlds)
        print(f"{label:44} {answers:6} answers, {len(failures):4} of {RUNS} runs wrong  {sorted(set(failures))}")
        as_expected &= bool(failures) == (label != "proxies")
    return 0 if as_expected else 1


if __name__ == "__main__":
    sys.exit(main())

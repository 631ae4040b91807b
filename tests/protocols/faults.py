"""The faults. Each leaves every node running, and only those that need a whole cluster wait for one."""

import contextlib
import os
import shutil
import signal
import threading
import time

from harness import wait_until

from .clients import Failure, Http
from .history import TABLE


def _is_ready(url):
    with contextlib.suppress(Failure), contextlib.closing(Http(url)) as client:
        return client.is_ready()


def wait_until_ready(url):
    wait_until(lambda: _is_ready(url), "/ready says that the cluster can lose any one node")


class Lapses:
    """Knows which snapshots may have ended, because two nodes were without their marks at once."""

    def __init__(self):
        self.lock, self.unmarked, self.end_snapshots_before = threading.Lock(), [], -float("inf")

    def note_marks_lost(self, nodes):
        with self.lock:
            self.unmarked += nodes
            if len(set(self.unmarked)) > 1:
                self.end_snapshots_before = float("inf")

    def watch(self, url, over):
        """Runs in a thread of its own, so that no fault waits for it."""
        while not over.wait(0.2):
            if (losses := len(self.unmarked)) and _is_ready(url):
                with self.lock:
                    if len(self.unmarked) == losses:
                        self.unmarked.clear()
                        self.end_snapshots_before = min(self.end_snapshots_before, time.monotonic())


LAPSES = Lapses()


def _restart(cluster, rng, nodes, how=signal.SIGKILL, keeps_marks=True, seconds=4):
    cluster.kill(nodes, how)
    if not keeps_marks:
        LAPSES.note_marks_lost(nodes)
        for node in nodes:
            node.forget_mark()
    time.sleep(rng.uniform(0, seconds))
    for node in nodes:
        node.start()


def kill(cluster, rng):
    _restart(cluster, rng, rng.sample(cluster.nodes, 1))


def kill_all_but_one(cluster, rng):
    """Long enough, as a rule, for the one that is left to refuse writes."""
    _restart(cluster, rng, rng.sample(cluster.nodes, len(cluster.nodes) - 1), seconds=15)


def reboot(cluster, rng):
    _restart(cluster, rng, rng.sample(cluster.nodes, rng.choice([1, len(cluster.nodes)])), keeps_marks=False)


def stop_and_lose_marks(cluster, rng):
    nodes = rng.sample(cluster.nodes, rng.randint(1, len(cluster.nodes)))
    _restart(cluster, rng, nodes, signal.SIGTERM, keeps_marks=False)


def stop_while_one_is_down(cluster, rng):
    """The cluster must serve again after each clean stop, although marks are lost and one node stays down."""
    down, *others = rng.sample(cluster.nodes, 3)
    wait_until_ready(down.url)
    down.kill()
    for node in others:
        _restart(cluster, rng, [node], signal.SIGTERM, keeps_marks=False, seconds=2)
        wait_until(lambda: node.sql("SELECT count(*) FROM readings"), f"{node} serves while {down} is down")
    down.start()


def pause(cluster, rng):
    with rng.choice(cluster.nodes).paused():
        time.sleep(rng.uniform(0.2, 6))


def wipe_two_in_turn(cluster, rng):
    """Each disk is emptied the moment that `/ready` allows it."""
    for node in rng.sample(cluster.nodes, 2):
        wait_until_ready(rng.choice(cluster.nodes).url)
        node.kill()
        shutil.rmtree(node.data)
        node.start()
    wait_until_ready(rng.choice(cluster.nodes).url)


def kill_workers(cluster, rng):
    """As the kernel does when memory runs out. The nodes must live, and say truly what became of each write."""
    for _ in range(30):
        for worker in rng.choice(cluster.nodes).workers():
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, signal.SIGKILL)
        time.sleep(rng.uniform(0, 0.2))


def drop_and_restore(cluster, rng):
    """The table goes to the trash while it is being written, and waits there through another fault."""
    wait_until_ready(cluster.url)
    cluster.sql(f"DROP TABLE {TABLE}")
    rng.choice([kill, reboot, wipe_two_in_turn])(cluster, rng)
    wait_until_ready(cluster.url)
    cluster.sql(f"RESTORE TABLE {TABLE}")


def expire_and_restore(cluster, rng):
    """The same for all of its windows, which a short retention expires and a long one brings back."""
    count = f"SELECT count(*) FROM {TABLE}"
    wait_until_ready(cluster.url)
    cluster.sql(f"ALTER TABLE {TABLE} SET (retention = '1 day')")
    wait_until(lambda: cluster.value(count) == 0, "every window has expired")
    rng.choice([kill, reboot, wipe_two_in_turn])(cluster, rng)
    wait_until_ready(cluster.url)
    cluster.sql(f"ALTER TABLE {TABLE} SET (retention = '90 days')")


#: While one of these lasts, a fresh query may lack rows, and a call may be refused with this error.
TRASHING = {drop_and_restore: "42P01", expire_and_restore: "22008"}
FAULTS = [
    *(kill, kill_all_but_one, reboot, stop_and_lose_marks),
    *(stop_while_one_is_down, pause, wipe_two_in_turn, kill_workers, *TRASHING),
]

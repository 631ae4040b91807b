"""Clients that run transactions in threads, and the faults that strike a cluster meanwhile."""

import collections
import contextlib
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg

from .cluster import Cluster, Node
from .command import trefoil
from .waiting import is_passing, wait_until

#: Makes every write of more than a few rows go to the partitions' logs before the commit.
SMALL_BUFFER = "SET trefoil.transaction_buffer = '1kB'"

#: Runs one transaction, and says whether that counts as progress.
Step = Callable[[psycopg.Connection, random.Random], bool]


def is_unknown(error: psycopg.Error) -> bool:
    """Whether a commit that got this error may have taken effect."""
    return error.sqlstate in (None, "40003", "57P01")


class Clients:
    """One thread for each step, which repeats it for the length of a `with` block.

    An error ends its connection, and so the transaction. Those that are not `allowed` fail the test.
    """

    def __init__(
        self, servers: list, steps: list[Step], allowed: Callable[[psycopg.Error], bool], setup: str = "", seed: int = 0
    ) -> None:
        self._servers, self._steps, self._allowed, self._setup, self._seed = servers, steps, allowed, setup, seed
        self._done = threading.Event()
        self._progress = [0] * len(steps)
        #: How often each SQLSTATE came.
        self.errors: collections.Counter[str | None] = collections.Counter()

    def __enter__(self) -> "Clients":
        self._pool = ThreadPoolExecutor(len(self._steps))
        self._runs = [self._pool.submit(self._run, number) for number in range(len(self._steps))]
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._pool.shutdown()
        for run in self._runs:
            run.result()

    def advance(self, count: int) -> None:
        """Waits until each client has made progress so many more times."""
        start = list(self._progress)

        def has_advanced(by: int) -> bool:
            for run in self._runs:
                if run.done():
                    run.result()
            return all(now >= then + by for now, then in zip(self._progress, start))

        for by in range(1, count + 1):
            try:
                wait_until(lambda: has_advanced(by), f"every client has made {by} more steps")
            except TimeoutError as error:
                error.add_note(f"from {start} to {self._progress}, with the errors {self.errors}")
                raise

    def _run(self, number: int) -> None:
        draw, turn = random.Random(f"{self._seed} {number}"), number
        while not self._done.is_set():
            try:
                with contextlib.closing(self._servers[turn % len(self._servers)].connect()) as connection:
                    connection.execute(self._setup)
                    # Clients move on, so that a node that has come back coordinates again.
                    for _ in range(20):
                        if not self._done.is_set():
                            self._progress[number] += self._steps[number](connection, draw)
            except psycopg.Error as error:
                if not self._allowed(error):
                    raise RuntimeError(f"client {number} got {error.sqlstate}") from error
                self.errors[error.sqlstate] += 1
                time.sleep(draw.uniform(0, 0.05))
            turn += 1


def is_conflict(error: psycopg.Error) -> bool:
    return error.sqlstate in ("40001", "40P01")


def is_conflict_or_fault(error: psycopg.Error) -> bool:
    return is_conflict(error) or is_passing(error)


@contextlib.contextmanager
def killed(cluster: Cluster, node: Node) -> Iterator[None]:
    node.kill()
    yield
    node.start()


@contextlib.contextmanager
def paused(cluster: Cluster, node: Node) -> Iterator[None]:
    """The node's own clients stand still, so the pause ends by itself. It outlasts their row locks."""
    with node.paused():
        time.sleep(7)
    yield


@contextlib.contextmanager
def wiped(cluster: Cluster, node: Node) -> Iterator[None]:
    node.kill()
    shutil.rmtree(node.data)
    node.start()
    yield


@contextlib.contextmanager
def all_killed(cluster: Cluster, node: Node) -> Iterator[None]:
    cluster.kill(cluster.nodes)
    for each in cluster.nodes:
        each.start()
    yield


def strike(cluster: Cluster, clients: Clients, fault: Callable, node: Node) -> None:
    """The clients must go on during the fault, and the cluster must be whole after it."""
    clients.advance(3)
    with fault(cluster, node):
        clients.advance(2)
    until_whole(cluster)


def strike_leader_and_follower(cluster: Cluster, clients: Clients, fault: Callable) -> None:
    strike(cluster, clients, fault, cluster.catalog_leader())
    strike(cluster, clients, fault, cluster.node(cluster.catalog_leader().number % len(cluster.nodes) + 1))
    clients.advance(3)


def until_whole(cluster: Cluster) -> None:
    trefoil("status", "--wait", "--timeout", "90s", "--url", cluster.url)

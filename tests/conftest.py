"""The fixtures that give a test its clusters, and clean up after it."""

import contextlib
import os

import pytest

from harness import Cluster, container, ports
from harness.command import BINARY
from harness.postgres import shared
from harness.fsync import Fsyncs

LOG_LINES_SHOWN = 40

#: The clusters that this process has open. It runs one test at a time.
_open = []


@contextlib.contextmanager
def _cluster(dir, base_port, nodes, **options):
    cluster = Cluster(dir, base_port, nodes, **options)
    _open.append(cluster)
    try:
        yield cluster
    finally:
        _open.remove(cluster)
        cluster.close()


@pytest.fixture
def fsyncs(tmp_path):
    return Fsyncs(tmp_path)


@pytest.fixture
def unstarted(tmp_path):
    """`unstarted(nodes=3)` is a folder and ports for a cluster, which the test starts itself."""
    # One cluster may know another's addresses, so no ports go to another test until all have stopped calling.
    with contextlib.ExitStack() as blocks, contextlib.ExitStack() as clusters:

        def make(nodes=3, **options):
            dir = tmp_path / f"cluster-{len(_open)}"
            return clusters.enter_context(_cluster(dir, blocks.enter_context(ports.claim()), nodes, **options))

        yield make


@pytest.fixture
def up(unstarted):
    """`up(nodes=6, log_tail="1KiB")` runs `trefoil up` with those flags, until it is ready."""
    return lambda nodes=3, **options: unstarted(nodes, **options).start()


@pytest.fixture
def cluster(up):
    """Three nodes with no tables, for this test alone."""
    return up()


@pytest.fixture
def node(up):
    """One node for this test alone, whose trash is not purged however full the host's disk is."""
    return up(1, keep_free="0")


@pytest.fixture
def db(node):
    with node.connect() as connection:
        yield connection


@pytest.fixture
def small(up):
    """One node with the least memory, which is killed at twice that."""
    with container.contained(up(1, memory=container.MEMORY)) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Three nodes for all of a file's tests, which must leave them running."""
    # They keep their trash also on a host whose disk is nearly full.
    with ports.claim() as port, _cluster(tmp_path_factory.mktemp("shared"), port, 3, keep_free="0") as cluster:
        yield cluster.start()


@pytest.fixture(scope="module")
def shared_secure_cluster(tmp_path_factory):
    """The same, with TLS and passwords."""
    with ports.claim() as port, _cluster(tmp_path_factory.mktemp("secure"), port, 3, secure=True) as cluster:
        yield cluster.start()


@pytest.fixture(scope="session")
def postgres():
    """A real PostgreSQL, which tests share. Each should drop the tables that it makes."""
    return shared()


@pytest.fixture(scope="session", autouse=True)
def _state_of_commands(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


def pytest_xdist_auto_num_workers():
    """Each test runs a cluster of its own, which mostly waits."""
    return max(2, len(os.sched_getaffinity(0)) * 3 // 4) if hasattr(os, "sched_getaffinity") else 2


def pytest_configure():
    if not BINARY.exists():
        raise pytest.UsageError(f"there is no {BINARY}: run `cargo xtask test`, or set TREFOIL_BIN")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    """A panic fails the test, even if the cluster got over it."""
    result = yield
    for cluster in _open:
        for name, log in cluster.logs().items():
            if (panic := log.find("panicked at")) >= 0:
                pytest.fail(f"{name} {log[panic : panic + 4000]}", pytrace=False)
    return result


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        for cluster in _open:
            for name, log in cluster.logs().items():
                tail = "\n".join(log.splitlines()[-LOG_LINES_SHOWN:])
                report.sections.append((f"log of {name} in {cluster.dir}", tail))
    return report

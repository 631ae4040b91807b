"""A cluster whose wall clocks a test can set while it runs. Its timers stay right."""

from datetime import UTC, datetime, timedelta

from . import faketime
from .waiting import eventually, wait_until

RIGHT = timedelta(0)
#: Voters read one another's clocks every second.
NOTICED_WITHIN = timedelta(seconds=2.5)


class Clocks:
    """Starts the nodes of an unstarted cluster, with clocks that are ahead by so much each."""

    def __init__(self, cluster, *errors):
        self.cluster = cluster
        self._write(errors or [RIGHT] * len(cluster.nodes))
        cluster.node(1).init()
        self.start(cluster.nodes)

    def start(self, nodes):
        """Starts these nodes, and waits until every voter of the catalog has its seat."""
        seeds = ",".join(f"127.0.0.1:{node.peer_port}" for node in self.cluster.nodes)
        for node in nodes:
            node.start(
                *("--id", node.number, "--join", seeds, "--base-port", node.port, "--threads", 4),
                *("--data-dir", node.data, "--pid-file", node.dir / "pid", "--keep-free", "0"),
                env={
                    "LD_PRELOAD": faketime.library(),
                    "FAKETIME_TIMESTAMP_FILE": node.dir / "clock",
                    "FAKETIME_CACHE_DURATION": 1,
                    "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                },
            )
        voters = "SELECT count(*) FROM system.nodes WHERE catalog_voter"
        running = len(self.cluster.running())
        wait_until(lambda: self.cluster.value(voters) == running, "every node votes")
        self.let_run()

    def set(self, *errors):
        """Sets the clocks, and waits until the cluster has had every chance to act on them."""
        self._write(errors)
        for node, error in zip(self.cluster.nodes, errors):

            def has_changed():
                clock = node.value("SELECT started FROM system.queries ORDER BY id DESC LIMIT 1")
                return clock and abs(clock - datetime.now(UTC) - error) < timedelta(seconds=20)

            if node.is_running():
                wait_until(has_changed, f"{node} reads its new clock")
        self.let_run()

    def reboot_all(self, *errors):
        """Cuts the power, and starts every node again with these clocks."""
        self.cluster.kill(self.cluster.running())
        for node in self.cluster.nodes:
            node.forget_mark()
        self.restart_all(*errors)

    def restart_all(self, *errors):
        """The same, but every node keeps its mark, and so the cluster its snapshots."""
        self.cluster.kill(self.cluster.running())
        self._write(errors)
        self.start(self.cluster.nodes)

    def let_run(self):
        """Waits until stamps have advanced for as long as it takes to notice a change of a clock."""
        stamp = lambda: self.cluster.value("SELECT trefoil_snapshot()")
        enough = eventually(stamp) + NOTICED_WITHIN // timedelta(microseconds=1)
        wait_until(lambda: stamp() > enough, "stamps advance")

    def _write(self, errors):
        for node, error in zip(self.cluster.nodes, errors, strict=True):
            node.dir.mkdir(parents=True, exist_ok=True)
            draft = node.dir / "clock.new"
            draft.write_text(f"{round(error.total_seconds()):+}\n")
            draft.rename(node.dir / "clock")

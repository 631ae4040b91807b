"""A cluster run by `trefoil up`, and the things that can be done to its nodes."""

import collections
import contextlib
import fcntl
import functools
import json
import os
import signal
import subprocess
import zlib
from pathlib import Path

import psycopg
import pyarrow

from .command import has_command, spawn, trefoil
from .waiting import PATIENCE, wait_until

MOST_SEEDS = 8


def _named_rows(cursor):
    """As psycopg's `namedtuple_row`, but for answers with two columns of one name, too."""
    return _row_type(tuple(column.name for column in cursor.description or []))._make


@functools.cache
def _row_type(names):
    return collections.namedtuple("Row", names, rename=True)


class Node:
    """Node `number` of a cluster, whether or not it is running."""

    def __init__(self, cluster, number):
        self.number = number
        self.dir = cluster.dir / f"node-{number}"
        self.data = self.dir / "data"
        self.port = cluster.base_port + 4 * (number - 1)
        self.http_port, self.flight_port, self.peer_port = range(self.port + 1, self.port + 4)
        self._cluster = cluster
        #: The file that clients trust, if the cluster was started with `secure=True`.
        self.authorities = cluster.certs / "ca.crt" if cluster.options.get("secure") else None

    @property
    def url(self):
        """Where the first user logs in."""
        if not self.authorities:
            return f"postgres://trefoil@127.0.0.1:{self.port}/trefoil"
        tls = f"sslmode=verify-full&sslrootcert={self.authorities}"
        return f"postgres://trefoil:{self._cluster.password}@127.0.0.1:{self.port}/trefoil?{tls}"

    def __repr__(self):
        return f"node {self.number}"

    def connect(self, **options):
        """A new psycopg connection, whose rows are named tuples."""
        defaults = {"autocommit": True, "row_factory": _named_rows, "connect_timeout": PATIENCE}
        return psycopg.connect(self.url, **defaults | options)

    def sql(self, statement, parameters=None, **settings):
        """Runs a statement on a new connection, with `layout="by_time"` for `SET trefoil.layout`."""
        with self.connect() as connection:
            for name, value in settings.items():
                connection.execute(f"SET trefoil.{name} = {value!r}")
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def value(self, query, parameters=None, **settings):
        """The one value of the one row of a query."""
        [[value]] = self.sql(query, parameters, **settings)
        return value

    @property
    def pid(self):
        return int((self.dir / "pid").read_text())

    def workers(self):
        """The ids of its worker processes."""
        own = self.pid
        return [pid for pid, parent in processes() if parent == own]

    def log(self):
        return text_of(self.dir / "log")

    def saved_catalog(self):
        """The bytes of its saved catalog, in which names can be looked for."""
        saved = (self.data / "catalog").read_bytes()
        version, body = saved[11], saved[12:]
        if version < 18:
            return body
        # The length of the rest comes first, as a varint. Then follow the plain size, and an LZ4 block.
        start = 1 + next(at for at, byte in enumerate(body) if byte < 128)
        size = int.from_bytes(body[start : start + 4], "little")
        return pyarrow.decompress(body[start + 4 :], size, codec="lz4_raw", asbytes=True)

    def is_running(self):
        """A node holds a lock on its data for as long as it lives, even while it is paused."""
        if not self.data.exists():
            return False
        folder = os.open(self.data, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return False
        except BlockingIOError:
            return True
        finally:
            os.close(folder)

    def kill(self, how=signal.SIGKILL):
        """Ends the process, and waits until it has gone."""
        self._cluster.kill([self], how)

    def configure(self, **settings):
        """Sets lines of its config file, or removes those that are given as None."""
        file = self.dir / "config.toml"
        lines = [line for line in text_of(file).splitlines() if line.split(" =")[0] not in settings]
        lines += [f"{name} = {json.dumps(value)}" for name, value in settings.items() if value is not None]
        file.write_text("\n".join(lines) + "\n")

    def init(self, *arguments):
        """Has it found a cluster when it first starts, and returns the id. Release 0.1 needs no such step."""
        config = self.dir / "config.toml"
        arguments = arguments or (("--config", config) if config.exists() else ("--data-dir", self.data))
        return trefoil("init", *arguments).stdout.strip() if has_command("init") else None

    def start(self, *arguments, env=None):
        """Starts it by hand, from its config file unless given arguments, and waits for its ports."""
        self.dir.mkdir(parents=True, exist_ok=True)
        arguments = arguments or ("--config", self.dir / "config.toml")
        process = spawn("node", *arguments, output=self.dir / "log", env=env)
        self._cluster.processes.append(process)

        def has_started():
            # One that its peers turn away can write its pid and exit between two looks.
            status = process.poll()
            has_pid = text_of(self.dir / "pid").strip() == str(process.pid)
            assert has_pid or status is None, f"{self} exited with {status}"
            return has_pid

        wait_until(has_started, f"{self} has written its pid")
        return process

    def marks(self):
        """The files in which it keeps its mark, off its disk."""
        return list(Path("/dev/shm").glob(f"trefoil-{zlib.crc32(bytes(self.data.resolve())):08x}-*"))

    def forget_mark(self):
        """Does to a stopped node what a reboot does: removes the mark that it keeps off its disk."""
        for mark in self.marks():
            mark.unlink()

    @contextlib.contextmanager
    def paused(self):
        """Freezes the process. Unlike a dead one, it keeps its sockets open and never answers."""
        pid = self.pid
        os.kill(pid, signal.SIGSTOP)
        try:
            # One thread takes the signal, and the others run on until that one has had its turn on a core.
            wait_until(lambda: _states_of_threads(pid) <= set("TtZX"), f"every thread of {self} has stopped")
            yield
        finally:
            os.kill(self.pid, signal.SIGCONT)


class Cluster:
    """The nodes in one folder. `options` are flags of `trefoil up`, such as `log_tail="1KiB"`."""

    def __init__(self, dir, base_port, nodes, **options):
        self.dir = Path(dir)
        self.dir.mkdir(parents=True, exist_ok=True)
        self.base_port = base_port
        self.certs = self.dir / "certs"
        self.options = {"threads": 4, "memory": "8GiB"} | options
        self.nodes = [Node(self, number) for number in range(1, nodes + 1)]
        #: The latest `trefoil up`.
        self.up = None
        #: Every process that was started, so that none outlives the test.
        self.processes = []

    @functools.cached_property
    def password(self):
        """The first user's. A test that changes it assigns the new one."""
        return (self.certs / "first-password").read_text().strip()

    def node(self, number):
        return self.nodes[number - 1]

    def running(self):
        return [node for node in self.nodes if node.is_running()]

    def start(self, env=None, patience=PATIENCE):
        """Runs `trefoil up`, which starts or resumes the cluster, until it says that it is ready."""
        options = {"nodes": len(self.nodes), "dir": self.dir, "base_port": self.base_port}
        flags = [f"--{k.replace('_', '-')}={v}" for k, v in (options | self.options).items()]
        flags = [flag.removesuffix("=True") for flag in flags]
        earlier = len(self.output())
        self.up = spawn("up", *flags, output=self.dir / "up.log", env=env)
        self.processes.append(self.up)

        def is_ready():
            assert self.up.poll() is None, f"up exited:\n{self.output()}"
            return any(line.startswith("ready") for line in self.output()[earlier:].splitlines())

        wait_until(is_ready, "up is ready", patience)
        return self

    def add_node(self, *arguments):
        """Starts one more node by hand, with the settings of the first, and waits until it has joined."""
        node = Node(self, len(self.nodes) + 1)
        seeds = ",".join(f"127.0.0.1:{seed.peer_port}" for seed in self.nodes[:MOST_SEEDS])
        if len(self.nodes) == 1:
            # A lone node admits nobody until its join list names another.
            [lone] = self.nodes
            lone.kill(signal.SIGTERM)
            lone.configure(join=[f"127.0.0.1:{seed.peer_port}" for seed in (lone, node)])
            lone.start()
        node.start(
            *("--config", self.node(1).dir / "config.toml", "--id", node.number, "--join", seeds),
            *("--base-port", node.port, "--data-dir", node.data, *arguments),
            *("--pid-file", node.dir / "pid", "--log-file", node.dir / "log"),
        )
        self.nodes.append(node)
        wait_until(lambda: "joined as node" in node.log(), f"{node} has joined")
        return node

    def stop(self, how=signal.SIGTERM):
        """Stops `trefoil up`, and returns its exit code."""
        self.up.send_signal(how)
        return self.up.wait(PATIENCE)

    def kill(self, nodes, how=signal.SIGKILL):
        """Ends these nodes at the same moment, and waits until they have gone."""
        for node in nodes:
            os.kill(node.pid, how)
        wait_until(lambda: not any(node.is_running() for node in nodes), f"{nodes} have ended")

    def close(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
            process.wait()
        for node in self.nodes:
            node.forget_mark()

    def output(self):
        """All that `trefoil up` has printed."""
        return text_of(self.dir / "up.log")

    def logs(self):
        return {"up": self.output()} | {repr(node): node.log() for node in self.nodes}

    # These go through the first node that is running.

    @property
    def url(self):
        return self.running()[0].url

    def connect(self, **options):
        return self.running()[0].connect(**options)

    def sql(self, statement, parameters=None, **settings):
        return self.running()[0].sql(statement, parameters, **settings)

    def value(self, query, parameters=None, **settings):
        return self.running()[0].value(query, parameters, **settings)

    def replicas(self, table="readings"):
        """The table's rows of `system.replicas`."""
        return [r for r in self.sql("SELECT * FROM system.replicas") if r.table_name == table]

    def catalog_leader(self):
        query = "SELECT node FROM system.nodes WHERE catalog_leader"
        return self.node(wait_until(lambda: self.sql(query), "the catalog has a leader")[0].node)

    def settle(self):
        """Waits until every replica is `ready`, and has applied all that its peers have."""
        replicas = []

        def is_settled():
            replicas[:] = self.sql("SELECT * FROM system.replicas")
            positions = {(r.partition, r.applied_index) for r in replicas}
            level = len(positions) == len({r.partition for r in replicas})
            return level and all(r.state == "ready" for r in replicas)

        try:
            wait_until(is_settled, "every replica is ready and level with its peers")
        except TimeoutError as error:
            error.add_note("\n".join(map(str, replicas)))
            raise

    def verify(self, check=True):
        """Runs `trefoil verify`, and returns its finding for each replica."""
        done = trefoil("verify", "--url", self.url, "--json", check=check)
        assert done.stdout, done.stderr
        report = json.loads(done.stdout)
        all_agreed = all(replica["outcome"] == "ok" for replica in report["replicas"])
        is_whole = all(problem["kind"] == "too_few_nodes" for problem in report["problems"])
        assert (done.returncode == 0) == report["ok"] == (all_agreed and is_whole)
        return report["replicas"]

    def folder_of(self, replica):
        """Where a row of `system.replicas` keeps its files."""
        return self.node(replica.node).data / "replicas" / str(replica.partition)

    def inspect(self, replica, rows=0):
        """What `trefoil inspect` says of each of a replica's segments."""
        done = trefoil("inspect", self.folder_of(replica), "--json", "--rows", rows)
        return json.loads(done.stdout)


def stats_in(folder):
    """The `stat` of each process or thread in a folder of /proc. Any may end meanwhile, which a glob would not survive."""
    for name in filter(str.isdigit, os.listdir(folder)):
        with contextlib.suppress(OSError):
            if stat := Path(folder, name, "stat").read_text(errors="replace"):
                yield stat


def processes(with_ended=False):
    """The id of each living process on the host, with that of its parent. The ended are those not yet waited for."""
    for stat in stats_in("/proc"):
        state, parent = stat.rpartition(") ")[2].split()[:2]
        if with_ended or state != "Z":
            yield int(stat.split()[0]), int(parent)


def _states_of_threads(pid):
    try:
        return {stat.rpartition(") ")[2][0] for stat in stats_in(f"/proc/{pid}/task")}
    except OSError:
        return set()


def text_of(file):
    return file.read_text(errors="replace") if file.exists() else ""

"""What the nodes' processes use, as the kernel counts it. Asking the nodes would disturb them."""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path
from statistics import mean


def threads_on_the_host():
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])


def guard_the_host(cluster):
    """Kills the cluster before it takes the host's last process ids or memory."""
    most = int(Path("/proc/sys/kernel/pid_max").read_text())

    def watch():
        while threads_on_the_host() < 0.9 * most:
            memory = fields("/proc/meminfo")
            if memory["MemAvailable"] < 0.1 * memory["MemTotal"]:
                break
            time.sleep(0.1)
        print(f"The host is nearly full, with {threads_on_the_host()} threads.", file=sys.stderr)
        for process in cluster.processes:
            process.kill()

    threading.Thread(target=watch, daemon=True).start()


def step_aside(nodes):
    """Lowers the nodes' priority. Otherwise the catalog's leader has one share of the host in a thousand."""
    for task in (int(it) for node in nodes for it in os.listdir(f"/proc/{node.pid}/task")):
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, task, os.getpriority(os.PRIO_PROCESS, task) + 15)


def fields(file):
    lines = (line.split() for line in Path(file).read_text().splitlines())
    return {words[0][:-1]: int(words[1]) for words in lines if words[1:] and words[1].isdigit()}


def cpu(pid):
    """The seconds that a process has used, and when that was read."""
    return time.clock_gettime(~pid << 3 | 2), time.monotonic()


def waits(pid):
    """The seconds for which each thread of a process has been ready to run, and had no core."""
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            found[task] = int((task / "schedstat").read_text().split()[1]) / 1e9
    return found


class Meter:
    """Measures the nodes from now until `read`."""

    def __init__(self, nodes, leader):
        self.pids, self.leader = [node.pid for node in nodes], leader.pid
        self.before = {pid: cpu(pid) for pid in self.pids}
        self.waits = waits(self.leader)

    def read(self):
        cores, memory, threads, files = {}, {}, {}, {}
        waited = max(total - self.waits.get(task, 0) for task, total in waits(self.leader).items())
        starved = 100 * waited / (time.monotonic() - self.before[self.leader][1])
        for pid, (used, then) in self.before.items():
            total, now = cpu(pid)
            cores[pid] = 100 * (total - used) / (now - then)
        for pid in self.pids:
            status = fields(f"/proc/{pid}/status")
            memory[pid], threads[pid] = status["RssAnon"] / 1024, status["Threads"]
            files[pid] = len(os.listdir(f"/proc/{pid}/fd"))
        # Where the leader was starved, the host was the limit.
        figures = {"cores": sum(cores.values()) / 100, "leader_starved_percent": starved}
        costs = {"cpu_percent": cores, "private_mib": memory, "threads": threads, "files": files}
        for name, by_pid in costs.items():
            others = sorted(value for pid, value in by_pid.items() if pid != self.leader)
            summary = {"mean": mean(others), "p99": others[len(others) * 99 // 100], "max": others[-1]}
            figures[name] = summary | {"leader": by_pid[self.leader]}
        return figures

"""A limit on each node's memory, kept as a container keeps it: by killing the node."""

import contextlib
import os
import re
import signal
import threading

from .cluster import text_of

MIB = 1 << 20
#: The least that a node can be given, and what it is killed at.
MEMORY, LIMIT = "512MiB", 1024 * MIB


class Killed(Exception):
    """A node went past its limit."""


def resident_bytes(pid):
    with contextlib.suppress(OSError, IndexError):
        return int(text_of_process(pid, "statm").split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


def status_bytes(node, name):
    """A figure of the kernel's, such as `VmHWM` for the peak. A node that is past its budget may refuse a query."""
    return int(re.search(name + r":\s*(\d+) kB", text_of_process(node.pid, "status"))[1]) * 1024


def check_peaks(cluster, limit=512 * MIB):
    peaks = [status_bytes(node, "VmHWM") // MIB for node in cluster.nodes]
    print(f"peaks in MiB: {peaks}")
    assert max(peaks) * MIB <= limit


def text_of_process(pid, name):
    with open(f"/proc/{pid}/{name}") as file:
        return file.read()


@contextlib.contextmanager
def contained(cluster, limit=LIMIT):
    """Raises `Killed` at its end if a node has passed the limit, whatever else has gone wrong since."""
    done, killed = threading.Event(), {}

    def watch():
        while not done.wait(0.01):
            for node in cluster.nodes:
                pid = text_of(node.dir / "pid").strip()
                if pid and (held := resident_bytes(pid)) > limit:
                    killed[node] = f"{held // MIB} MiB"
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(int(pid), signal.SIGKILL)

    (watcher := threading.Thread(target=watch)).start()
    try:
        yield cluster
    finally:
        done.set()
        watcher.join()
        if killed:
            raise Killed(killed)

"""Disks whose calls fail or hang, and whose power is cut, by way of a library that is preloaded into the nodes."""

import contextlib
import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

from .waiting import wait_until

CALLS = "open create read write truncate fsync stat list mkdir hardlink rename unlink"
FOR_EVER = 1 << 40
SLOTS = 8
BLOCK = 4096


class Fsyncs:
    """Start nodes with `env`. A rule names files, and threads if it likes, by shell patterns.

    It holds while its `with` block runs, for `times` of the `calls` that fit, after the first `skip`.
    """

    def __init__(self, dir):
        self._dir = Path(dir)
        library, source = self._dir / "fsync.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", library, source, "-ldl", "-lpthread"], check=True)
        self.env = {"LD_PRELOAD": library, "FSYNC_RULES": self._dir}

    def failing(self, files, calls="fsync", error=errno.EIO, **when):
        return self._rule("fail", files, calls, error, **when)

    def hanging(self, files, threads="*", calls="fsync", **when):
        return self._rule("hang", files, calls, threads=threads, **when)

    def slowing(self, files, calls="read", **when):
        """Each call takes 10 ms longer."""
        return self._rule("slow", files, calls, **when)

    def killing(self, files, calls="fsync", **when):
        """The process dies just before the call."""
        return self._rule("kill", files, calls, **when)

    def watching(self, files, calls=CALLS, **when):
        return self._rule("watch", files, calls, **when)

    @contextlib.contextmanager
    def _rule(self, action, files, calls, error=0, threads="*", skip=0, times=FOR_EVER):
        """Gives a function that lists the calls which it has acted on, each with its path."""
        rule = next(it for slot in range(SLOTS) if not (it := self._dir / f"rule-{slot}").is_symlink())
        count, hits = rule.with_suffix(".count"), rule.with_suffix(".hits")
        for file in count, hits:
            file.unlink(missing_ok=True)
            file.touch()
        rule.symlink_to(f"{action} {error} {skip} {times} {','.join(calls.split())} {threads}:{files}")
        try:
            yield lambda: [tuple(line.split(" ", 1)) for line in hits.read_text().splitlines()]
        finally:
            rule.unlink()


class Power:
    """The power of a node that has yet to start, or has stopped. Start it with the `env` of `Fsyncs`.

    At each fsync the library records the bytes of the file, or the names in the folder, in `durable/`.
    Those are all that a cut must leave. What the node has when this is made counts as durable.
    """

    def __init__(self, node):
        self._node, self._records = node, node.dir / "durable"
        node.data.mkdir(parents=True, exist_ok=True)
        self._record_all()

    def cut(self, keeps_names=False, keeps_block=lambda path, number: False):
        """Kills the node if it lives, and leaves of what was not synced only what the arguments keep."""
        node = self._node
        if node.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, signal.SIGKILL)
            wait_until(lambda: not node.is_running(), f"{node} has ended")
        node.forget_mark()
        if keeps_names:
            self._record_names(node.data)
        after, written = node.dir / "after", {}

        def rebuild(id, path):
            record = self._records / id
            synced = record.read_bytes() if record.exists() else b""
            if id.startswith("folder"):
                path.mkdir()
                for child, name in (line.split(" ", 1) for line in synced.decode().splitlines()):
                    rebuild(child, path / name)
            elif id in written:
                path.hardlink_to(written[id])
            else:
                cached = record.with_suffix(".cached").read_bytes()
                path.write_bytes(_torn(synced, cached, lambda number: keeps_block(path, number)))
                written[id] = path

        rebuild(_id_of(node.data), after)
        shutil.rmtree(node.data)
        after.rename(node.data)
        self._record_all()

    def _record_all(self):
        shutil.rmtree(self._records, ignore_errors=True)
        self._records.mkdir()
        self._record_names(self._node.data)
        for cached in list(self._records.glob("*.cached")):
            shutil.copyfile(cached, cached.with_suffix(""))

    def _record_names(self, folder):
        children = {_id_of(child): child for child in folder.iterdir()}
        (self._records / _id_of(folder)).write_text("".join(f"{id} {it.name}\n" for id, it in children.items()))
        for id, child in children.items():
            if child.is_dir():
                self._record_names(child)
            elif not (cached := self._records / f"{id}.cached").exists():
                cached.hardlink_to(child)


def _id_of(path):
    """As the library has it. A folder's inode may be used again, so it is told by its time of birth too."""
    if not path.is_dir():
        return f"file-{path.stat().st_ino}"
    inode, birth = subprocess.check_output(["stat", "--format=%i %.9W", path], text=True).split()
    seconds, _, nanoseconds = birth.replace(",", ".").partition(".")
    return f"folder-{inode}-{seconds}-{int(nanoseconds or 0)}"


def _torn(synced, cached, keeps):
    """`synced`, with the blocks of `cached` that differ and are kept. A hole before one reads as zeros."""
    content = bytearray(synced)
    for number, at in enumerate(range(0, len(cached), BLOCK)):
        block = cached[at : at + BLOCK]
        if block != synced[at : at + BLOCK] and keeps(number):
            content.extend(bytes(max(0, at - len(content))))
            content[at : at + len(block)] = block
    return content

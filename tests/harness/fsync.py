"""Disks whose fsyncs fail or hang, by way of a library that is preloaded into the nodes."""

import contextlib
import subprocess
from pathlib import Path


class Fsyncs:
    """Start nodes with `env`. A rule names files, and threads if it likes, by shell patterns."""

    def __init__(self, dir):
        self._dir = Path(dir)
        library, source = self._dir / "fsync.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self.env = {"LD_PRELOAD": library, "FSYNC_RULES": self._dir}

    def failing(self, files):
        return self._rule("fail", f"*:{files}")

    def hanging(self, files, threads="*"):
        return self._rule("hang", f"{threads}:{files}")

    @contextlib.contextmanager
    def _rule(self, name, pattern):
        (self._dir / name).symlink_to(pattern)
        try:
            yield
        finally:
            (self._dir / name).unlink()

"""Runs the commands of a page of the documents."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from . import PATIENCE, ports
from .command import BINARY, environment

DOCS = Path(__file__).parents[2] / "docs"


def run_guide(name, folder, **variables):
    """Runs every `sh` block of the page in one shell, in `folder`, and returns what they printed."""
    script = "\n".join(re.findall(r"^```sh\n(.*?)^```", (DOCS / name).read_text(), re.S | re.M))
    (folder / "trefoil").symlink_to(BINARY)
    path = os.pathsep.join([str(folder), str(Path(sys.executable).parent), os.environ["PATH"]])
    with ports.claim() as port, open(folder / "output", "w") as output:
        settings = {"PATH": path, "PGPORT": port, "TREFOIL_THREADS": 2, "TREFOIL_MARK_DIR": folder}
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            **{"cwd": folder, "env": environment(settings | {"no_proxy": "*"} | variables)},
            **{"stdout": output, "stderr": output, "start_new_session": True},
        )
        try:
            shell.wait(2 * PATIENCE)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
            print(shown := (folder / "output").read_text())
    assert shell.returncode == 0
    return shown

"""Running the `trefoil` binary."""

import functools
import os
import subprocess
from pathlib import Path

from .waiting import PATIENCE

BINARY = Path(
    os.environ.get("TREFOIL_BIN") or Path(__file__).parents[2] / "target/checked/trefoil"
).resolve()


def trefoil(*arguments, check=True, env=None, timeout=3 * PATIENCE):
    """Runs a command to its end. Unless `check` is false, it must succeed."""
    done = subprocess.run(
        [BINARY, *map(str, arguments)],
        env=environment(env),
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    assert "panicked at" not in done.stderr, done.stderr
    assert not check or done.returncode == 0, done.stdout + done.stderr
    return done


@functools.cache
def has_command(name):
    """TREFOIL_BIN may be an earlier release."""
    return trefoil(name, "--help", check=False).returncode == 0


def spawn(*arguments, output, env=None):
    """Starts a command, which appends all that it prints to the file `output`."""
    with open(output, "a") as file:
        return subprocess.Popen(
            [BINARY, *map(str, arguments)],
            env=environment(env),
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=file,
        )


def environment(extra):
    """Ours, without the developer's own Trefoil settings, stores and keys."""
    ours = {name: value for name, value in os.environ.items() if not name.startswith(("TREFOIL_", "AWS_"))}
    return ours | {name: str(value) for name, value in (extra or {}).items()}

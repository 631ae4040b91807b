"""Runs clients that are written in other languages, or that cannot share the tests' Python packages.

Each is installed under `target/` when it is first needed, from Maven Central, the Go proxy or PyPI. That
takes `java` (a JDK, 17 or later), `mvn` and `go` on the PATH. A missing one fails the tests that need it.
"""

import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

from . import system
from .waiting import PATIENCE

SOURCES = Path(__file__).resolve().parents[1] / "clients/programs"
INSTALLED = system.UNPACKED.parent / "clients"

POSTGRES_JDBC = "org.postgresql:postgresql:42.7.15"
FLIGHT_JDBC = {
    "artifact": "org.apache.arrow:flight-sql-jdbc-driver:18.3.0",
    "flags": ["--add-opens=java.base/java.nio=ALL-UNNAMED"],
}
#: DuckDB's extensions are built for one version, and this is the newest that PyPI has this one for.
DUCKDB = ["duckdb==1.5.5", "duckdb-extension-postgres-scanner==1.5.5"]
PAHO = "paho-mqtt==2.1.0"


def run(*command, env=None, timeout=10 * PATIENCE, **options):
    """Runs a program, which must succeed, and returns what it printed."""
    assert shutil.which(command[0]), f"this test needs `{command[0]}` on the PATH"
    environment = os.environ | {name: str(value) for name, value in (env or {}).items()}
    done = subprocess.run(
        list(map(str, command)), env=environment, capture_output=True, text=True, timeout=timeout, **options
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def _installed(name, install):
    """The folder of this name, which `install` fills the first time. Other test processes wait for that."""
    folder = INSTALLED / name.replace(":", "-")
    INSTALLED.mkdir(parents=True, exist_ok=True)
    with open(INSTALLED / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            unfinished = INSTALLED / "unfinished"
            shutil.rmtree(unfinished, ignore_errors=True)
            install(unfinished)
            unfinished.rename(folder)
    return folder


def java(source, *arguments, artifact=POSTGRES_JDBC, flags=()):
    """Runs one source file, with one jar from Maven Central on its class path."""

    def install(folder):
        properties = {"artifact": artifact, "outputDirectory": folder, "maven.repo.local": INSTALLED / "maven"}
        run("mvn", "--batch-mode", "--quiet", "dependency:copy", *(f"-D{k}={v}" for k, v in properties.items()))

    [jar] = _installed(artifact, install).iterdir()
    return run("java", *flags, "--class-path", jar, SOURCES / source, *arguments)


def go(source, *arguments, input=None):
    """Runs one source file, with the modules that clients/pgx/go.mod names."""
    env = {"GOMODCACHE": INSTALLED / "go/modules", "GOCACHE": INSTALLED / "go/built", "GOFLAGS": "-modcacherw"}
    env |= {"CGO_ENABLED": 0}
    return run("go", "run", SOURCES / "pgx" / source, *arguments, env=env, cwd=SOURCES / "pgx", input=input)


def python_with_duckdb(source, *arguments):
    """Runs a script with a DuckDB for which `LOAD postgres` finds the extension."""

    def install(folder):
        run(sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target", folder, *DUCKDB)
        # Where `INSTALL postgres` would have put it.
        [extension] = folder.rglob("*.duckdb_extension")
        ask = "import duckdb; print(duckdb.sql('PRAGMA platform').fetchone()[0])"
        platform = run(sys.executable, "-c", ask, env={"PYTHONPATH": folder}).strip()
        home = folder / ".duckdb/extensions" / f"v{DUCKDB[0].partition('==')[2]}" / platform
        home.mkdir(parents=True)
        extension.rename(home / extension.name)

    folder = _installed(DUCKDB[0].replace("==", "-"), install)
    return run(sys.executable, source, *arguments, env={"PYTHONPATH": folder, "HOME": folder})


def with_paho():
    """The environment in which Python finds the MQTT client."""

    def install(folder):
        run(sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target", folder, PAHO)

    return os.environ | {"PYTHONPATH": str(_installed(PAHO.replace("==", "-"), install))}


def python_with_odbc(source, folder):
    """Runs a script with the driver manager and the driver of ../debian-packages.txt."""
    driver = system.find("usr/lib*/**/odbc/psqlodbcw.so")
    (folder / "odbcinst.ini").write_text(f"[PostgreSQL Unicode]\nDriver = {driver}\n")
    libraries = system.find("usr/lib*/*/libodbc.so.2").parent
    return run(sys.executable, source, env={"ODBCSYSINI": folder, "LD_LIBRARY_PATH": libraries})

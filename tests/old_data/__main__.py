"""Makes an archive with the program in TREFOIL_BIN: `python -m old_data format-17`.

| archive | the program's commit |
| --- | --- |
| `format-12` | 9b22ba1 |
| `format-15` | 27786b8d |
| `format-17`, `format-15-unfinished` | 72c7a752 |
| `format-18` | a8b54d98 |
"""

import shutil
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster, trefoil

from . import archives, contents, late, objects, since_18
from .contents import Delete, Step, Write


def run(cluster: Cluster, steps: Iterable[Step]) -> None:
    with cluster.connect() as connection:
        for step in steps:
            if isinstance(step, Write):
                with connection.cursor().copy(f"COPY {step.table} {step.columns} FROM STDIN") as copy:
                    for row in step.rows:
                        copy.write_row(row)
            elif isinstance(step, Delete):
                connection.execute(f"DELETE FROM {step.table} WHERE {step.condition}")
            else:
                connection.execute(step)


def fill(cluster: Cluster, format: int) -> None:
    steps = list(contents.before_backup())
    if format >= 18:
        # Until then, every table replaced rows.
        steps.insert(2, "ALTER TABLE events SET (on_duplicate = 'replace')")
    run(cluster.start(), steps)
    if format >= 15:
        objects.create(cluster.nodes, "kept")
    if format >= 17:
        late.create_since_17(cluster)
    if format >= 18:
        since_18.create(cluster.nodes, "kept")
    trefoil("backup", cluster.dir / "backup", "--url", cluster.url)
    run(cluster, contents.after_backup())
    if format >= 18:
        since_18.create(cluster.nodes, "logged")
        late.create_and_kill(cluster, since_18.in_the_middle_of_work(cluster))
    elif format >= 17:
        late.create_and_kill(cluster)
    else:
        cluster.kill(cluster.nodes)


def leave_unfinished(cluster: Cluster) -> None:
    """Runs the folders of format 15 without `FINISH UPGRADE`."""
    archives.unpack("format-15", cluster).start()
    trefoil("status", "--wait", "--url", cluster.url)
    assert cluster.sql("SELECT DISTINCT format, newest_format FROM system.nodes") == [(15, 17)]
    shutil.rmtree(cluster.dir / "backup")
    late.create_and_kill(cluster)


def main(name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), archives.BASE_PORT, 3, wal_size="64MiB", block_rows=64)
        try:
            if name == "format-15-unfinished":
                leave_unfinished(cluster)
            else:
                fill(cluster, contents.format_of(name))
        finally:
            cluster.close()
        archives.pack(cluster, Path(__file__).parent / f"{name}.tar.xz")


main(sys.argv[1])

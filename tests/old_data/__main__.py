"""Makes an archive with the program in TREFOIL_BIN: `python -m old_data old_data/format-15.tar.xz`."""

import sys
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster, trefoil

from . import contents, objects
from .contents import Delete, Step, Write

#: The nodes remember their addresses, and may call them. No test is given these ports.
BASE_PORT = 9900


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


def main(archive: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder, "cluster"), BASE_PORT, 3, wal_size="64MiB", block_rows=64)
        try:
            run(cluster.start(), contents.before_backup())
            if contents.format_of(Path(archive)) >= 15:
                objects.create(cluster.nodes, "kept")
            trefoil("backup", Path(folder, "backup"), "--url", cluster.url)
            run(cluster, contents.after_backup())
            cluster.kill(cluster.nodes)
        finally:
            cluster.close()
        with tarfile.open(archive, "w:xz") as tar:
            tar.add(Path(folder, "backup"), "backup")
            for node in cluster.nodes:
                for file in node.dir.iterdir():
                    if file.name not in ["log", "pid"]:
                        tar.add(file, file.relative_to(cluster.dir))


main(sys.argv[1])

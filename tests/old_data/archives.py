"""Packs a stopped cluster into an archive, and unpacks it for a test."""

import re
import tarfile
from pathlib import Path

from harness import Cluster

#: The nodes remember their addresses, and may call them. No test is given these ports.
BASE_PORT = 9900


def pack(cluster: Cluster, archive: Path) -> None:
    """Takes the nodes' folders and config files, and the backups that lie beside them."""
    with tarfile.open(archive, "w:xz") as tar:
        for backup in cluster.dir.glob("backup*"):
            tar.add(backup, backup.name)
        for node in cluster.nodes:
            for file in node.dir.iterdir():
                if file.name not in ["log", "pid"]:
                    tar.add(file, file.relative_to(cluster.dir))


def unpack(name: str, cluster: Cluster) -> Cluster:
    """Puts a saved cluster in the place of one that has not started. Only its ports change."""
    with tarfile.open(Path(__file__).parent / f"{name}.tar.xz") as tar:
        tar.extractall(cluster.dir, filter="tar")
    for node in cluster.nodes:
        config = node.dir / "config.toml"
        config.write_text(re.sub(r"\b99(\d\d)\b", lambda it: str(cluster.base_port + int(it[1])), config.read_text()))
    return cluster

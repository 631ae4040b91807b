"""Steps of `files/test_reported_saves.py` that other tests share."""

from harness import trefoil


def load(cluster, table, file, *flags, url=None):
    return trefoil("import", table, file, *flags, "--url", url or cluster.url, check=False)

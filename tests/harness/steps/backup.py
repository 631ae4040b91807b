"""Steps of `backups/test_backup.py` that other tests share."""

import json

from harness import trefoil


def backup(cluster, place, *flags, **options):
    return json.loads(trefoil("backup", place, "--url", cluster.url, "--json", *flags, **options).stdout)


def restore(cluster, place, *flags, **options):
    return trefoil("restore", place, "--url", cluster.url, *flags, **options)

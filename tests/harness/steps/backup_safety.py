"""Steps of `backups/test_backup_safety.py` that other tests share."""

import json

from harness import eventually, trefoil

TABLE = "CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k))"


def backup(cluster, place, *flags, **options):
    return json.loads(trefoil("backup", place, "--url", cluster.url, "--json", *flags, **options).stdout)


def listed(place, **options):
    return json.loads(trefoil("backup", place, "--list", "--json", **options).stdout)


def add(cluster, first, count=1, day=1):
    series = f"generate_series({first}, {first + count - 1}) s(n)"
    eventually(lambda: cluster.sql(f"INSERT INTO t SELECT '2020-01-{day:02}', n, md5(n::text) FROM {series}"))


def with_table(cluster, count=100):
    cluster.sql(TABLE + " WITH (shards = 1)")
    add(cluster, 0, count)
    cluster.sql("CHECKPOINT")
    return cluster

"""Steps of `upgrades/test_old_defaults.py` that other tests share."""

from harness import releases
from harness.steps.final_buckets import upgrade


def upgraded(up, *statements):
    with releases.of_format_15():
        cluster = up()
    for statement in statements:
        cluster.sql(statement)
    upgrade(cluster)
    return cluster

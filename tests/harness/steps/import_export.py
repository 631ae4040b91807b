"""Steps of `files/test_import_export.py` that other tests share."""

from harness import trefoil


def run(cluster, *arguments, **options):
    return trefoil(*arguments, "--url", cluster.url, **options)

"""Steps of `files/test_migrate_postgres.py` that other tests share."""

from harness import trefoil


def migrate(source, target, *arguments, **options):
    url = f"postgres://trefoil@127.0.0.1:{source.port}/trefoil"
    return trefoil("migrate", "--from", url, "--url", target.url, *arguments, **options)

"""Bugs of backups that are still open. Each test is expected to fail, at its last assertion."""

import pytest

from harness import trefoil
from harness.fsync import Fsyncs


class SharedAgain(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=SharedAgain, reason="only a note in the place remembers that a file is damaged")
def test_damage_that_was_found_while_the_place_could_not_be_written_is_not_shared_again(unstarted, tmp_path):
    fsyncs, place = Fsyncs(tmp_path), tmp_path / "place"
    cluster = unstarted(nodes=1).start(env=fsyncs.env)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    cluster.sql("INSERT INTO t SELECT '2020-01-01', n, md5(n::text) FROM generate_series(1, 1000) s(n)")
    backup = lambda *flags, **options: trefoil("backup", place, "--url", cluster.url, *flags, **options)
    backup()
    with open(max(place.glob("data/*/*/*"), key=lambda it: it.stat().st_size), "r+b") as file:
        file.seek(200)
        file.write(b"rot")
    with fsyncs.failing("*/place/*"):
        assert "is damaged" in backup("--verify", check=False).stderr
    backup()
    if backup("--verify", check=False).returncode != 0:
        raise SharedAgain

"""The way forward for a folder or a backup of the release in TREFOIL_SOURCE_BIN: `cargo xtask old-releases`."""

import subprocess
from datetime import UTC, datetime

import psycopg

from harness import trefoil
from harness.steps.migrate import SOURCE, contents, fill, migrate, start_as_source, write


def old_trefoil(*arguments):
    return subprocess.run([SOURCE, *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def test_what_it_stored_is_refused_with_the_way_forward_and_that_way_works(unstarted, up, tmp_path):
    source, target = start_as_source(unstarted(3)), up()
    expected = contents(fill(source))
    if has_backups := "backup" in old_trefoil("--help"):
        old_trefoil("backup", tmp_path / "backup", "--url", source.url)
    source.kill(source.nodes)
    source.stop()

    refused = trefoil("node", "--config", source.node(1).dir / "config.toml", check=False)
    assert refused.returncode != 0 and "trefoil migrate --from" in refused.stderr + source.node(1).log()
    migrate(start_as_source(source), target)
    assert contents(target) == expected

    if has_backups:
        source, target = start_as_source(unstarted(1)), up(1)
        refused = trefoil("restore", tmp_path / "backup", "--url", target.url, check=False)
        assert refused.returncode != 0 and "trefoil migrate --from" in refused.stderr
        old_trefoil("restore", tmp_path / "backup", "--url", source.url)
        migrate(source, target)
        assert contents(target) == expected


def test_a_row_that_only_the_old_release_takes_is_named_and_holds_no_other_back(unstarted, up):
    source, target = start_as_source(unstarted(1)), up(1)
    source.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    write(source, "t", [(datetime.now(UTC), key) for key in "az"])
    try:
        write(source, "t", [(datetime.now(UTC), "m" * 5000)])
    except psycopg.errors.ProgramLimitExceeded:
        assert "verified 2 rows" in migrate(source, target).stdout
    else:
        failed = migrate(source, target, check=False)
        assert failed.returncode != 0 and 'a row was refused, column "k"' in failed.stderr
    assert target.sql("SELECT k FROM t ORDER BY k") == [("a",), ("z",)]

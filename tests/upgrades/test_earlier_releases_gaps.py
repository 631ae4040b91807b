"""Where this release lacks a fact about an earlier one's backup or nodes."""

import contextlib
import signal

from harness import releases, trefoil, wait_until
from harness.known_issues import expect, known_issue, known_under_load
from harness.steps.expired_deletions import expire, fill
from harness.steps.final_buckets import run


@known_issue("such a backup does not say which columns were added")
def test_a_table_from_a_backup_of_format_18_knows_the_column_that_was_added_to_replace_another(up, db, tmp_path):
    with releases.previous():
        old = up(1, keep_free="0")
        with old.connect() as before:
            fill(before)
            before.execute("ALTER TABLE t ADD w bigint")
        trefoil("backup", tmp_path / "place", "--url", old.url)
    db.execute(f"RESTORE FROM '{tmp_path}/place'")
    expire(db)
    run(db, "INSERT INTO t (time, tag, w) SELECT time, tag, days FROM t", "ALTER TABLE t DROP days")
    outdated = db.execute("SELECT outdated FROM system.trash").fetchall()
    expect(outdated == [(True,)] * 2, outdated)


@known_under_load("it goes on if none of its peers answers within 5 s")
def test_a_new_node_whose_old_peers_are_frozen_leaves_its_folder_as_it_was(up):
    with releases.of_format_17():
        cluster = up()
    first, second, node = cluster.nodes
    node.kill(signal.SIGTERM)
    before = (node.data / "format").read_bytes()
    with first.paused(), second.paused(), contextlib.suppress(AssertionError, TimeoutError):
        node.start()
        wait_until(lambda: (node.data / "format").read_bytes() != before, "it has converted its folder", timeout=10)
    expect((node.data / "format").read_bytes() == before, "the folder has the new format")

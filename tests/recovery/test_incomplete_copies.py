"""No recovery shows a part of what was filled between copies, or without the survivor, as if it were the whole."""

import re
import shutil

import psycopg
import pytest

from harness import eventually, releases, trefoil, wait_until
from harness.steps.incomplete_copies import (
    CREATE,
    FILL,
    SWAP,
    holders_and_others,
    lose_the_holders_of_a_swapped_table,
    start_in_format_15,
)
from harness.steps.last_copies import recover
from harness.steps.recovery import back_up, restore_all, until_whole

READINGS = "INSERT INTO r SELECT timestamptz '2020-01-01Z', t, 1 FROM generate_series({}, {}) AS x(t)"


def copy_disks(cluster, nodes):
    mark = f"mark_{nodes[0].number}_{len(nodes)}"
    cluster.sql(f"CREATE SCHEMA {mark}")
    for node in nodes:
        wait_until(lambda: mark.encode() in node.saved_catalog(), "the catalog is saved")
        back_up(node)
        until_whole(cluster)


def restored(cluster, query):
    restore_all(cluster)
    until_whole(cluster)
    return eventually(lambda: cluster.value(query))


def warnings(cluster):
    return cluster.sql("SELECT message FROM system.problems WHERE kind = 'table_incomplete'")


def test_a_swapped_table_that_the_copies_lack_is_refused_and_the_old_one_can_be_restored(up):
    cluster = up(nodes=4)
    cluster.sql(f"CREATE TABLE t AS SELECT 1 AS k; {CREATE.format(1)}; INSERT INTO next VALUES (0)")
    early, late = holders_and_others(cluster, "next")
    copy_disks(cluster, early)
    late[0].sql(FILL)
    late[0].sql(SWAP)
    copy_disks(cluster, late)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        restored(cluster, "SELECT count(*) FROM t")
    assert warnings(cluster)
    cluster.sql("ALTER TABLE t RENAME TO part")
    cluster.sql("RESTORE TABLE t")
    assert cluster.value("SELECT count(*) FROM t") == 1

    partitions = re.search(r"--lost-partitions ([\d,]+)", warnings(cluster)[0].message)[1]
    trefoil("recover", "--lost-partitions", partitions, "--url", cluster.url)
    assert cluster.value("SELECT count(*) FROM part") == 1 and not warnings(cluster)


@pytest.mark.parametrize("nodes", [3, 4])
def test_a_table_that_was_swapped_between_the_copies_comes_back_whole_if_the_last_has_it(up, nodes):
    cluster = up(nodes=nodes)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    *early, late = cluster.nodes
    copy_disks(cluster, early)
    late.sql(f"{CREATE.format(16)}; {FILL}; {SWAP}")
    cluster.settle()
    copy_disks(cluster, [late])
    try:
        assert restored(cluster, "SELECT count(*) FROM t") == 1000
    except psycopg.errors.ObjectNotInPrerequisiteState:
        assert nodes == 4


def test_a_table_that_was_filled_before_the_copies_and_an_election_is_whole_although_it_was_swapped_later(cluster):
    cluster.sql(f"CREATE TABLE t AS SELECT 1 AS k; {CREATE.format(4)}; {FILL}")
    until_whole(cluster)
    leader = cluster.catalog_leader().number
    *early, late = sorted(cluster.nodes, key=lambda node: node.number != leader)
    copy_disks(cluster, early)
    late.sql(SWAP)
    copy_disks(cluster, [late])
    assert restored(cluster, "SELECT count(*) FROM t") == 1000


def test_a_swapped_table_is_whole_although_only_its_last_copy_is_from_after_the_upgrade(up):
    cluster = start_in_format_15(up, 3)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    *early, late = cluster.nodes
    with releases.of_format_15():
        copy_disks(cluster, early)
    releases.upgrade(cluster)
    late.sql(f"{CREATE.format(4)}; {FILL}; {SWAP}")
    cluster.settle()
    copy_disks(cluster, [late])
    assert restored(cluster, "SELECT count(*) FROM t") == 1000


def test_a_table_that_was_only_renamed_between_the_copies_just_loses_its_last_writes(up):
    cluster = up(nodes=4)
    cluster.sql(f"{CREATE.format(1)}; INSERT INTO next VALUES (0)")
    early, late = holders_and_others(cluster, "next")
    copy_disks(cluster, early)
    late[0].sql(FILL)
    late[0].sql("ALTER TABLE next RENAME TO t")
    copy_disks(cluster, late)
    assert restored(cluster, "SELECT min(k) FROM t") == 0


def test_a_materialized_view_that_the_copies_lack_is_refused_until_it_is_refreshed(up):
    cluster = up(nodes=4)
    cluster.sql("CREATE TABLE t AS SELECT 7 AS k; CREATE MATERIALIZED VIEW v AS SELECT k FROM t")
    copy_disks(cluster, cluster.nodes)
    cluster.sql("REFRESH MATERIALIZED VIEW v")
    _, (late,) = holders_and_others(cluster, "v")
    shutil.rmtree(late.dir / "copy")
    copy_disks(cluster, [late])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        restored(cluster, "TABLE v")
    cluster.sql("REFRESH MATERIALIZED VIEW v")
    assert cluster.value("TABLE v") == 7 and not warnings(cluster)


@pytest.mark.parametrize(("nodes", "is_purged"), [(4, False), (4, True), (3, True)])
def test_a_bucket_that_became_final_between_the_copies_never_has_too_few_rows(up, nodes, is_purged):
    cluster = up(nodes=nodes, keep_free="0")
    for statement in [
        "CREATE TABLE r (time timestamptz, turbine int, kw float8, PRIMARY KEY (time, turbine)) WITH (shards = 1)",
        READINGS.format(1, 10),
        """CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
            SELECT time_bucket('1 day', time) AS day, count(*) AS n FROM r GROUP BY 1""",
        "CALL refresh_continuous_aggregate('daily', NULL, NULL)",
    ]:
        cluster.sql(statement)
    holders, others = holders_and_others(cluster, "daily")
    *early, late = holders + others
    copy_disks(cluster, early)
    late.sql(READINGS.format(11, 100))
    raw, _ = holders_and_others(cluster, "r")
    late.sql("ALTER TABLE r SET (retention = '90 days')")
    wait_until(lambda: late.value("SELECT count(*) FROM r") == 0, "the day has expired")
    if is_purged:
        late.sql("PURGE TRASH OF r")
    cluster.settle()
    copy_disks(cluster, [late])
    if is_purged and others:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            restored(cluster, "SELECT n FROM daily")
        return
    expected = 100 if late in raw else 10
    assert restored(cluster, "SELECT n FROM daily") == expected
    wait_until(lambda: cluster.value("SELECT count(*) FROM r") == 0, "the day has expired again")
    assert cluster.value("SELECT n FROM daily") == expected


def test_a_swapped_table_that_copies_of_format_15_may_lack_is_refused(up):
    cluster = start_in_format_15(up, 4)
    cluster.sql(f"CREATE TABLE t AS SELECT 1 AS k; {CREATE.format(1)}; INSERT INTO next VALUES (-1), (0)")
    early, late = holders_and_others(cluster, "next")
    with releases.of_format_15():
        copy_disks(cluster, early)
        for statement in FILL, SWAP, "CREATE TABLE plain (k int PRIMARY KEY)", "INSERT INTO plain VALUES (1)":
            late[0].sql(statement)
        copy_disks(cluster, late)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        restored(cluster, "TABLE t")
    partitions = re.search(r"--lost-partitions ([\d,]+)", warnings(cluster)[0].message)[1]
    trefoil("recover", "--lost-partitions", partitions, "--url", cluster.url)
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == 2


@pytest.mark.parametrize(
    ("swap", "reload"),
    [(SWAP, "TRUNCATE t"), ("ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t", "TRUNCATE t; INSERT INTO t VALUES (7)")],
    ids=["dropped", "renamed"],
)
def test_a_swapped_table_that_the_survivor_lacks_is_refused_until_it_is_emptied(up, swap, reload):
    survivor = lose_the_holders_of_a_swapped_table(up(nodes=5), swap)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        eventually(lambda: survivor.sql("TABLE t"))
    eventually(lambda: survivor.sql("DELETE FROM t WHERE k = 5"))
    assert warnings(survivor)
    pin = survivor.value("SELECT trefoil_snapshot()")
    eventually(lambda: survivor.sql(reload))
    assert survivor.value("SELECT count(*) FROM t") == reload.count("INSERT") and not warnings(survivor)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        survivor.sql("TABLE t", snapshot=pin)


def test_a_swapped_table_that_the_survivor_has_is_served(up):
    survivor = lose_the_holders_of_a_swapped_table(up(nodes=5), is_behind=False)
    assert eventually(lambda: survivor.value("SELECT count(*) FROM t")) == 1001


def test_a_table_that_was_only_renamed_without_the_survivor_just_loses_its_last_writes(up):
    survivor = lose_the_holders_of_a_swapped_table(up(nodes=5), "ALTER TABLE next RENAME TO other")
    assert eventually(lambda: survivor.value("SELECT count(*) FROM other")) == 1


def test_final_buckets_that_the_survivor_has_are_served_although_a_refresh_followed_an_election(up):
    cluster, refresh = up(keep_free="0"), "CALL refresh_continuous_aggregate('daily', NULL, NULL)"
    cluster.sql("CREATE TABLE r (time timestamptz, turbine int, kw float8, PRIMARY KEY (time, turbine)) WITH (shards = 4)")
    cluster.sql(READINGS.format(1, 2))
    cluster.sql("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time) AS day, turbine, count(*) AS n FROM r GROUP BY 1, 2""")
    cluster.sql(refresh)
    releases.restart(cluster.catalog_leader(), releases.current)
    for statement in READINGS.format(3, 3), refresh, "ALTER TABLE r SET (retention = '90 days')":
        eventually(lambda: cluster.sql(statement))
    wait_until(lambda: cluster.value("SELECT count(*) FROM r") == 0, "the day has expired")
    cluster.sql("PURGE TRASH OF r")
    cluster.settle()
    survivor, *lost = cluster.nodes
    cluster.kill(lost)
    wait_until(lambda: recover(survivor, lost).returncode == 0, "the recovery is made")
    assert eventually(lambda: survivor.value("SELECT sum(n) FROM daily")) == 3


NARROW = "CREATE TABLE next (k int PRIMARY KEY, v int DEFAULT 5, w int) WITH (shards = 1)"
WIDEN = ["ALTER TABLE next ADD wide bigint", "UPDATE next SET wide = v", "ALTER TABLE next DROP v", "ALTER TABLE next RENAME wide TO v"]
HARMLESS = "ALTER TABLE next DROP w; ALTER TABLE next RENAME v TO u; ALTER TABLE next ADD x int; ALTER TABLE next DROP x"


def copy_around(cluster, steps, earlier=()):
    """Copies the holders of a table's one row before these steps, and the other node after them."""
    for step in NARROW, "INSERT INTO next VALUES (1)", *earlier:
        cluster.sql(step)
    early, late = holders_and_others(cluster, "next")
    copy_disks(cluster, early)
    for step in steps:
        late[0].sql(step)
    copy_disks(cluster, late)
    return late[0]


@pytest.mark.parametrize("steps", [["; ".join(WIDEN)], WIDEN[:3]], ids=["at once", "in steps, under a new name"])
def test_a_column_that_was_replaced_between_the_copies_is_not_read_as_null(up, steps):
    copy_around(cluster := up(nodes=4), steps)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        restored(cluster, "SELECT count(*) FROM next")
    partitions = re.search(r"--lost-partitions ([\d,]+)", warnings(cluster)[0].message)[1]
    trefoil("recover", "--lost-partitions", partitions, "--url", cluster.url)
    assert cluster.value("SELECT k FROM next") == 1


def test_a_column_that_was_filled_before_the_copies_is_whole_although_it_was_swapped_later(up):
    copy_around(cluster := up(nodes=4), WIDEN[2:], earlier=WIDEN[:2])
    assert restored(cluster, "SELECT v FROM next") == 5


@pytest.mark.parametrize("release", [releases.current, releases.of_format_15])
def test_other_changes_of_columns_between_the_copies_hold_up_no_restore(up, release):
    with release():
        copy_around(cluster := up(nodes=4), ["INSERT INTO next VALUES (2)", *HARMLESS.split(";")])
    assert restored(cluster, "SELECT sum(u) FROM next") == 5


def test_a_replaced_column_that_copies_of_format_15_may_lack_is_refused(up):
    with releases.of_format_15():
        copy_around(cluster := up(nodes=4), WIDEN)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        restored(cluster, "TABLE next")


@pytest.mark.parametrize("steps", [WIDEN, WIDEN[:3]], ids=["under its name", "under a new name"])
def test_a_survivor_that_lacks_a_replaced_column_does_not_read_it_as_null(up, steps):
    survivor = lose_the_holders_of_a_swapped_table(up(nodes=5), "; ".join(steps), create=NARROW)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        eventually(lambda: survivor.sql("TABLE next"))


@pytest.mark.parametrize(
    ("steps", "is_behind", "query", "total"),
    [("; ".join(WIDEN), False, "SELECT sum(v) FROM next", 5005), (HARMLESS, True, "SELECT sum(u) FROM next", 5)],
    ids=["it has the column", "none was replaced"],
)
def test_any_other_survivor_serves_a_table_whose_columns_have_changed(up, steps, is_behind, query, total):
    survivor = lose_the_holders_of_a_swapped_table(up(nodes=5), steps, is_behind, NARROW)
    assert eventually(lambda: survivor.value(query)) == total


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ObjectNotInPrerequisiteState, reason="the later column may have been filled from it")
def test_a_plain_drop_of_a_column_between_the_copies_holds_up_no_restore(up):
    steps = ["INSERT INTO next VALUES (2)", "ALTER TABLE next DROP w"]
    copy_around(cluster := up(nodes=4), steps, earlier=["ALTER TABLE next ADD note text"])
    assert restored(cluster, "SELECT sum(v) FROM next") == 5

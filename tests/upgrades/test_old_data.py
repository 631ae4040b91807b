"""A data folder and a backup of each earlier format that is still read open with every row."""

import psycopg
import pytest

from harness import listing, releases, trefoil, wait_until
from harness.command import spawn
from harness.fsync import Power
from old_data import archives, contents, late, objects, since_18

WITH_BACKUPS = ["format-12", "format-15", "format-17", "format-18"]
IN_BACKUP = list(contents.before_backup())
IN_FOLDER = IN_BACKUP + list(contents.after_backup())

only_format_12 = pytest.mark.parametrize("old", ["format-12"], indirect=True)


@pytest.fixture(params=[*WITH_BACKUPS, "format-15-unfinished"])
def old(request, unstarted):
    """The saved cluster, not yet started."""
    cluster = archives.unpack(request.param, unstarted())
    cluster.format = contents.format_of(request.param)
    cluster.has_late_changes = request.param in ("format-17", "format-18", "format-15-unfinished")
    assert listing(cluster.dir, "node-*/data/replicas/*/*.rollup")
    return cluster


def finish(old):
    """Only the previous release's folders wait for that."""
    if old.format == releases.PREVIOUS_FORMAT:
        assert old.sql("SELECT DISTINCT format FROM system.nodes") == [(old.format,)]
        old.sql("FINISH UPGRADE")
        releases.until_current_format(old)


def spelled(rows):
    """NaN equals itself here, and -0 is not 0."""
    return sorted(repr((row[0].isoformat(), *row[1:])) for row in rows)


def assert_holds(cluster, steps):
    if cluster.format >= 15:
        objects.assert_whole(cluster, "kept")
    if cluster.format >= 17:
        late.assert_has_since_17(cluster)
    if steps is not IN_BACKUP and cluster.has_late_changes:
        late.assert_whole(cluster)
    if cluster.format >= 18:
        since_18.assert_whole(cluster, "kept")
    if cluster.format >= 18 and steps is not IN_BACKUP:
        since_18.assert_whole(cluster, "logged")
        since_18.assert_work_has_ended(cluster)
    tables = contents.rows_after(steps, cluster.format)
    for table, rows in tables.items():
        layouts, expected = {replica.layout for replica in cluster.replicas(table)}, spelled(rows)
        assert len(layouts) == 3
        for layout in layouts:
            assert spelled(cluster.sql(f"SELECT * FROM {table}", layout=layout)) == expected, (table, layout)

    # This one is answered from summaries and rollups.
    values = [row[-1] for row in tables["readings"] if row[-1] is not None]
    for layout in ["by_time", "by_region", "by_sensor"]:
        totals = cluster.sql("SELECT count(value), min(value), max(value) FROM readings", layout=layout)
        assert totals == [(len(values), min(values), max(values))]
        # And this one from rows, with vector instructions.
        chart = """SELECT date_bin('70 s', time), site, sum(value), stddev(value), last(value, time)
            FROM readings GROUP BY 1, 2 ORDER BY 1, 2"""
        assert cluster.sql(chart, layout=layout) == cluster.sql(chart, shortcuts="off")
    cluster.verify()


def assert_has_users(cluster):
    for name, (password, _) in contents.USERS.items():
        with pytest.raises(psycopg.OperationalError, match="password"):
            cluster.connect(user=name, password="another")
        cluster.connect(user=name, password=password).close()
    with cluster.connect(user="dashboards", password="dashboards-secret") as reader:
        assert reader.execute("SHOW statement_timeout").fetchall() == [("30s",)]
        assert reader.execute("SELECT 1 FROM events LIMIT 1").fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            reader.execute("DELETE FROM events WHERE unit = 1")


def test_a_folder_that_was_killed_opens_with_every_row_and_user(old):
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    assert_holds(old, IN_FOLDER)
    assert_has_users(old)
    assert old.value("SELECT max(incarnation) FROM system.nodes") == 0
    finish(old)
    assert old.sql("SELECT DISTINCT format FROM system.nodes") == [(releases.FORMAT,)]
    old.sql("RESTORE TABLE dropped")


def test_every_object_goes_on_working_after_the_upgrade(old):
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    finish(old)
    old.kill(old.nodes)
    old.stop()
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    assert_holds(old, IN_FOLDER)
    assert_has_users(old)
    if old.format >= 15:
        objects.assert_can_change(old, "kept")
        (since_18 if old.format >= 18 else objects).assert_trash_comes_back(old, "kept")


@pytest.mark.parametrize("fsyncs_before", [0, 4, 12, 30])
def test_a_power_cut_of_all_nodes_during_the_upgrade_costs_no_row(old, fsyncs, fsyncs_before):
    powers = [Power(node) for node in old.nodes]
    with fsyncs.hanging("*", skip=fsyncs_before) as held:
        for node in old.nodes:
            config = node.dir / "config.toml"
            old.processes.append(spawn("node", "--config", config, output=node.dir / "log", env=fsyncs.env))
        wait_until(held, "the upgrade has got that far")
        for process in old.processes:
            process.kill()
            process.wait()
    for power in powers:
        power.cut()
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    assert_holds(old, IN_FOLDER)
    assert_has_users(old)


def test_its_layouts_can_be_changed(old):
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    old.sql("ALTER TABLE readings SET (layouts = 'by_time (time, site), by_region (turbine), by_sensor (site, time)')")
    query = "SELECT turbine, sum(value), count(*) FROM readings GROUP BY 1 ORDER BY 1"
    assert old.sql(query, layout="by_time") == old.sql(query, shortcuts="off")
    old.settle()
    assert_holds(old, IN_FOLDER)


def test_its_rows_can_be_corrected_merged_and_opened_again(old):
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    correction = contents.readings(range(0, 4 * 3600 + 60, 10), range(2), offset=5000)
    with old.connect() as connection, connection.cursor().copy("COPY readings FROM STDIN") as copy:
        for row in correction.rows:
            copy.write_row(row)
    old.sql("CHECKPOINT")
    old.kill(old.nodes)
    old.stop()
    old.start()
    trefoil("status", "--wait", "--url", old.url)
    assert_holds(old, [*IN_FOLDER, correction])


def test_an_opened_folder_has_a_file_that_stops_the_old_program(old):
    old.start()
    finish(old)
    version = old.value("SELECT min(format) FROM system.nodes")
    for node in old.nodes:
        assert (node.data / "format").read_bytes()[4:12] == b"trefoil" + bytes([version])


@only_format_12
def test_keep_leaves_a_backup_that_names_no_cluster(old, cluster):
    place = old.dir / "backup"
    name = max(listing(place, "backups/*")).name
    trefoil("backup", place, "--keep", 1, "--url", cluster.url)
    trefoil("backup", place, f"--verify={name}", "--url", cluster.url)
    [stop] = listing(place, "finishing/*")
    assert stop.read_text().startswith(f'{{"format":{releases.FORMAT}}}'), "the old program's prune must stop at it"


@pytest.mark.parametrize("old", WITH_BACKUPS, indirect=True)
def test_a_backup_restores_with_every_row_and_user(old, cluster):
    trefoil("restore", old.dir / "backup", "--url", cluster.url)
    trefoil("status", "--wait", "--url", cluster.url)
    cluster.format = old.format
    assert_holds(cluster, IN_BACKUP)
    assert_has_users(cluster)
    if old.format >= 15:
        objects.assert_can_change(cluster, "kept")

"""A table's layouts and its time_window change while it is in use, and sparse history gets long windows."""

from datetime import timedelta

import psycopg
import pytest

from harness import Load, eventually, readings, trefoil
from harness.readings import grid

DAY = 86_400
OTHERS = "by_time (time, site), by_unit (turbine, time), by_kind (sensor, site)"
OTHER_ORDERS = {
    "by_time": readings.ORDERS["by_time"],
    "by_unit": ["turbine", "time", "sensor", "region", "site", "model"],
    "by_kind": ["sensor", "site", "time", "region", "model", "turbine"],
}
WEATHER = "CREATE TABLE {} (time timestamptz, station text, wind float8, PRIMARY KEY (time, station))"


def fill(cluster):
    cluster.sql(readings.create(shards=2))
    rows = [row for ago in range(3) for row in grid(range(-ago * DAY, -ago * DAY + 40))]
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")
    return sorted(rows)


def set_layouts(cluster, layouts):
    eventually(lambda: cluster.sql(f"ALTER TABLE readings SET (layouts = '{layouts}')"))


def assert_stored_in(cluster, orders):
    cluster.settle()
    cluster.sql("CHECKPOINT")
    replicas = [replica for replica in cluster.replicas() if replica.rows]
    for partition in {replica.partition for replica in replicas}:
        assert {it.layout for it in replicas if it.partition == partition} == set(orders)
    for replica in replicas:
        assert {tuple(it["order"]) for it in cluster.inspect(replica)} == {tuple(orders[replica.layout])}
    cluster.verify()


def windows(cluster, table="readings"):
    return sorted({(it.window_start, it.window_end) for it in cluster.replicas(table)})


def add_hours(through, table, first, count):
    through.sql(
        f"""INSERT INTO {table} SELECT timestamptz '2020-01-01' + n * interval '1 hour', 's', n
            FROM generate_series({first}, {first + count - 1}) n"""
    )


def test_old_windows_are_sorted_again_in_place_and_a_layout_that_stays_is_not_touched(cluster):
    rows, snapshot = fill(cluster), cluster.value("SELECT trefoil_snapshot()")

    def files_by_time():
        kept = [it for it in cluster.replicas() if it.layout == "by_time"]
        return sorted(segment["path"] for replica in kept for segment in cluster.inspect(replica))

    before = files_by_time()
    set_layouts(cluster, OTHERS)
    for layout in OTHER_ORDERS:
        assert readings.read(cluster, layout=layout) == rows
    assert_stored_in(cluster, OTHER_ORDERS)
    assert files_by_time() == before
    for layout in OTHER_ORDERS:
        assert readings.read(cluster, layout=layout, snapshot=snapshot) == rows
    with pytest.raises(psycopg.errors.UndefinedObject):
        readings.read(cluster, layout="by_region")


def test_a_change_outlasts_crashes_and_further_changes_under_load(cluster):
    cluster.sql(readings.create())
    with Load(cluster.nodes) as load:
        load.advance()
        cluster.sql("CHECKPOINT")
        cluster.node(3).kill()
        for layouts in ["one (sensor)", "one (turbine), two (model, sensor)", OTHERS]:
            set_layouts(cluster, layouts)
            eventually(lambda: load.check(cluster))
        cluster.kill(cluster.running())
        cluster.stop()
        cluster.start()
        load.advance()
    assert_stored_in(cluster, OTHER_ORDERS)
    for layout in OTHER_ORDERS:
        load.check(cluster, layout=layout)


def test_a_backup_from_the_middle_of_changes_is_restored_with_the_new_layouts_and_the_same_windows(up, tmp_path):
    source, target = up(), up()
    rows = fill(source)
    trefoil("backup", tmp_path / "place", "--url", source.url)
    source.sql(f"ALTER TABLE readings SET (layouts = '{OTHERS}', time_window = '10 days')")
    rows += grid(range(-25 * DAY, -2 * DAY, DAY))
    readings.copy(source, rows)
    trefoil("backup", tmp_path / "place", "--url", source.url)
    trefoil("restore", tmp_path / "place", "--url", target.url)
    assert windows(target) == windows(source)
    assert_stored_in(target, OTHER_ORDERS)
    assert readings.read(target) == sorted(rows)


def test_layouts_go_by_present_names_follow_transactions_and_can_be_reset(shared_cluster):
    def options():
        return shared_cluster.sql("SELECT layouts, grains FROM system.tables WHERE table_name = 'named'")[0]

    shared_cluster.sql(WEATHER.format("named") + " WITH (grains = 'by_time = 1 minute')")
    add_hours(shared_cluster, "named", 0, 30)
    shared_cluster.sql("ALTER TABLE named RENAME station TO mast")
    before = options()
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute("ALTER TABLE named SET (layouts = 'only (mast)')")
        assert connection.execute("SELECT count(*) FROM named").fetchall() == [(30,)]
        assert "chosen: only" in str(connection.execute("EXPLAIN ANALYZE SELECT * FROM named").fetchall())
        connection.execute("ROLLBACK")
    for option, error in [
        ("layouts = 'a (station)'", psycopg.errors.UndefinedColumn),
        ("layouts = 'a (wind)'", psycopg.errors.InvalidTableDefinition),
        ("layouts = 'a (time), b (time), c (time), d (time)'", psycopg.errors.InvalidTableDefinition),
        ("layouts = ''", psycopg.errors.InvalidParameterValue),
        ("grains = 'other = 1 hour'", psycopg.errors.InvalidTableDefinition),
        ("time_window = '1 millisecond'", psycopg.errors.InvalidParameterValue),
    ]:
        with pytest.raises(error):
            shared_cluster.sql(f"ALTER TABLE named SET ({option})")
    assert options() == before
    shared_cluster.sql("ALTER TABLE named SET (layouts = 'a (mast), by_time (time)')")
    assert options() == ("a (mast, time), by_time (time, mast)", "by_time = 60 seconds")
    shared_cluster.sql("ALTER TABLE named RESET (layouts, grains)")
    assert options() == ("by_time (time, mast), by_mast (mast, time)", None)


def test_windows_of_several_lengths_hold_each_key_once_and_give_the_same_answers(shared_cluster):
    shared_cluster.sql(WEATHER.format("mixed"))
    shared_cluster.sql(WEATHER.format("plain"))
    add_hours(shared_cluster, "plain", 0, 240)
    for window, first, count in [("1 day", 30, 30), ("7 hours", 50, 40), ("100 hours", 0, 240)]:
        shared_cluster.sql(f"ALTER TABLE mixed SET (time_window = '{window}')")
        for node in shared_cluster.nodes:
            add_hours(node, "mixed", first, count)
    bounds = windows(shared_cluster, "mixed")
    assert [end for _, end in bounds[:-1]] == [start for start, _ in bounds[1:]]
    assert {timedelta(hours=hours) for hours in (7, 24, 100)} <= {end - start for start, end in bounds}
    for query in [
        "SELECT * FROM {} ORDER BY time",
        "SELECT station, last(wind, time) FROM {} GROUP BY 1",
        """SELECT station, min(total), max(total), count(*) FROM
           (SELECT station, date_bin('5 hours', time), sum(wind) total FROM {} GROUP BY 1, 2) t GROUP BY 1""",
    ]:
        assert shared_cluster.sql(query.format("mixed")) == shared_cluster.sql(query.format("plain"), shortcuts="off")


def test_an_inner_bucket_that_spans_the_end_of_an_older_window_is_one_group(shared_cluster):
    shared_cluster.sql(WEATHER.format("cut"))
    add_hours(shared_cluster, "cut", 24 * 10, 1)
    shared_cluster.sql("ALTER TABLE cut SET (time_window = '1000 days')")
    shared_cluster.sql(
        """INSERT INTO cut SELECT timestamptz '2020-01-10' + n / 50 * interval '1 minute', (n % 50)::text, n % 977
           FROM generate_series(0, 2 * 1440 * 50 - 1) n"""
    )
    shared_cluster.sql(WEATHER.format("daily"))
    shared_cluster.sql("INSERT INTO daily SELECT * FROM cut")
    for width in ["7 minutes", "2 days"]:
        inner = f"SELECT time_bucket('{width}', time) b, station, max(wind) m FROM cut GROUP BY 1, 2"
        for outer in ["b", "time_bucket('14 days', b)"]:
            query = f"SELECT {outer}, count(*), sum(m) FROM ({inner}) t GROUP BY 1 ORDER BY 1"
            assert shared_cluster.sql(query) == shared_cluster.sql(query.replace("FROM cut", "FROM daily"))


@pytest.mark.parametrize("batch", [35_064, 1_461])
def test_four_years_of_hourly_rows_take_few_windows(shared_cluster, batch):
    table = f"sparse_{batch}"
    shared_cluster.sql(WEATHER.format(table))
    for first in range(0, 35_064, batch):
        add_hours(shared_cluster, table, first, batch)
    assert len(windows(shared_cluster, table)) <= 8
    shared_cluster.sql("CHECKPOINT")
    assert sum(replica.bytes for replica in shared_cluster.replicas(table)) < 1_000_000
    assert shared_cluster.sql(f"SELECT count(*), sum(wind) FROM {table}") == [(35_064, sum(range(35_064)))]

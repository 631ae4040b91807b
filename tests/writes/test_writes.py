"""What a write means: it is seen at once, everywhere, and a key has one row."""

import math
import random
import struct
import subprocess

import psycopg
import pytest

from harness import readings
from harness.readings import LAYOUTS, grid, row


def assert_every_layout_holds(cluster, rows):
    for node, layout in zip(cluster.nodes, LAYOUTS):
        assert readings.read(node, layout=layout) == sorted(rows), layout


def test_a_row_written_through_one_node_is_read_at_once_through_another(cluster):
    cluster.sql(readings.create())
    writers = [node.connect() for node in cluster.nodes]
    readers = [node.connect() for node in cluster.nodes]
    for reader, layout in zip(readers, LAYOUTS):
        reader.execute(f"SET trefoil.layout = '{layout}'")

    for n in range(60):
        written = row(second=n, turbine=n, value=n / 10)
        writers[n % 3].execute(*readings.insert_statement([written]))
        for reader in readers:
            found = reader.execute("SELECT * FROM readings WHERE time = %s", [written.time])
            assert found.fetchall() == [written]


def test_psql_writes_through_one_node_and_reads_through_another(cluster):
    def psql(node, command, input=None):
        arguments = ["psql", node.url, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", command]
        return subprocess.check_output(arguments, input=input, text=True).strip()

    psql(cluster.node(1), readings.create())
    psql(cluster.node(2), "INSERT INTO readings VALUES (now(), 'r', 's', 'm', 't', 'wind', 1.5)")
    csv = f"{readings.START},r,s,m,t,power,2\n"
    psql(cluster.node(3), "COPY readings FROM STDIN (FORMAT csv)", csv)
    assert psql(cluster.node(1), "SELECT count(*), sum(value) FROM readings") == "2|3.5"


def test_writing_a_key_again_replaces_its_row_wherever_the_old_one_lies(cluster):
    cluster.sql(readings.create())
    readings.insert(cluster, [row(0, value=1.0), row(1, value=1.0), row(0, value=2.0)])
    assert_every_layout_holds(cluster, [row(0, value=2.0), row(1, value=1.0)])

    readings.insert(cluster.node(2), [row(0, value=3.0)])
    assert_every_layout_holds(cluster, [row(0, value=3.0), row(1, value=1.0)])

    cluster.sql("CHECKPOINT")
    readings.insert(cluster.node(3), [row(0, value=None), row(1, value=4.0)])
    assert_every_layout_holds(cluster, [row(0, value=None), row(1, value=4.0)])

    cluster.sql("CHECKPOINT")
    assert_every_layout_holds(cluster, [row(0, value=None), row(1, value=4.0)])
    cluster.verify()


def test_late_unordered_repeated_and_corrected_rows_leave_the_last_of_each_key(cluster):
    cluster.sql(readings.create())
    chance = random.Random(1)
    keys = grid(40) + grid(range(-86_400 * 3, -86_400 * 3 + 5))
    expected = {}
    for batch in range(30):
        rows = chance.choices(keys, k=300)
        rows = [r._replace(value=float(batch)) if chance.random() < 0.3 else r for r in rows]
        for _ in range(chance.choice([1, 1, 2])):
            readings.copy(chance.choice(cluster.nodes), rows)
        expected |= {r[:-1]: r for r in rows}
        if batch % 7 == 6:
            cluster.sql("CHECKPOINT")
            assert_every_layout_holds(cluster, expected.values())

    assert_every_layout_holds(cluster, expected.values())
    assert sum(replica["rows"] for replica in cluster.verify()) == 3 * len(expected)


def test_values_come_back_bit_for_bit_from_the_buffer_and_from_segments(cluster):
    values = [0.0, -0.0, math.nan, math.inf, -math.inf, None, 5e-324, 1.7976931348623157e308]
    values += [161.2, 161.1999969482422, 0.1 + 0.2, -1e15 - 0.5]
    cluster.sql(readings.create())
    readings.insert(cluster, [row(second, value=value) for second, value in enumerate(values)])

    def bits(values):
        return [value if value is None else struct.pack("d", value) for value in values]

    for _ in ["buffered", "flushed"]:
        for layout in LAYOUTS:
            assert bits(r.value for r in readings.read(cluster, layout=layout)) == bits(values)
        cluster.sql("CHECKPOINT")


def test_a_table_need_not_be_about_turbines(cluster):
    cluster.sql("""
        CREATE TABLE trips (
          city text, cab integer, at timestamptz,
          fare double precision, km real, riders integer, paid boolean, note text,
          PRIMARY KEY (at, city, cab)
        ) WITH (layouts = 'a (at), b (city, at), c (cab, at)', shard_by = 'cab', shards = 3)""")
    trips = [
        ("Oslo", -7, readings.at(0), 12.5, 2.25, 1, True, "snø"),
        ("Oslo", 10, readings.at(0), None, None, None, None, None),
        ("Perth", 9, readings.at(1), 0.1, 0.5, -3, False, ""),
    ]
    for trip in trips:
        cluster.sql("INSERT INTO trips VALUES (%s, %s, %s, %s, %s, %s, %s, %s)", trip)
    for _ in ["buffered", "flushed"]:
        for layout in "abc":
            assert cluster.sql("SELECT * FROM trips ORDER BY city, cab", layout=layout) == trips
            assert cluster.value("SELECT count(*) FROM trips WHERE cab > 0", layout=layout) == 2
        cluster.sql("CHECKPOINT")
    cluster.verify()


def test_dropping_a_table_frees_its_name_on_every_node(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(3))
    with pytest.raises(psycopg.errors.DuplicateTable):
        cluster.node(2).sql(readings.create())

    cluster.node(2).sql("DROP TABLE readings")
    for node in cluster.nodes:
        with pytest.raises(psycopg.errors.UndefinedTable):
            readings.read(node)
        with pytest.raises(psycopg.errors.UndefinedTable):
            readings.insert(node, [row()])

    cluster.node(3).sql(readings.create(shards=2))
    assert_every_layout_holds(cluster, [])
    readings.insert(cluster.node(1), [row(value=7.0)])
    assert_every_layout_holds(cluster, [row(value=7.0)])
    cluster.verify()


def test_old_rows_sent_again_stay_out_of_the_log_unless_one_has_changed_since(cluster):
    def logged():
        """The bytes of a node's log, whose files are set aside ahead as zeros."""
        files = (cluster.node(1).data / "log").glob("*.raftlog")
        return sum(len(file.read_bytes().rstrip(b"\0")) for file in files)

    cluster.sql(readings.create(shards=1))
    # The grid's own values would take next to no room in the log.
    noise = random.Random(1)
    rows = [it._replace(value=noise.random()) for it in grid(400)]
    readings.copy(cluster, rows)
    cluster.settle()
    before = logged()
    assert before > 4 * len(rows)
    readings.copy(cluster, rows)
    cluster.settle()
    assert logged() - before < len(rows)

    for changed in [0, len(rows) // 2, len(rows) - 1]:
        readings.insert(cluster, [rows[changed]._replace(value=-1.0)])
        readings.copy(cluster, rows)
        assert_every_layout_holds(cluster, rows)

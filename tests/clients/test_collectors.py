"""Collectors work as they do with InfluxDB."""

import contextlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from harness import ports, programs, system
from harness.steps.collectors import send
from harness.steps.tools import snippet
from harness.waiting import wait_until


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


def test_a_new_measurement_makes_a_table_and_a_new_field_a_column(node):
    first = ['mast,site=a,height=80 wind=7i,count=3i,ok=t,No\\ "te="x" 60', "mast,site=b wind=7.5 60"]
    assert send(node, *first)[0] == send(node, "mast,site=b gust=9,wind=8 60", "mast,site=c gust=1 60")[0] == 204
    with node.connect() as connection:
        cursor = connection.execute("SELECT * FROM mast ORDER BY site")
        assert [(it.name, it.type_display) for it in cursor.description] == [
            *[("time", "timestamptz"), ("site", "text"), ("height", "text"), ("wind", "float8"), ("count", "int8")],
            *[("ok", "bool"), ('No "te', "text"), ("gust", "float8")],
        ]
        assert [row[1:] for row in cursor] == [
            ("a", "80", 7, 3, True, "x", None),
            ("b", "", 8, None, None, None, 9),
            ("c", "", None, None, None, None, 1),
        ]


def test_a_new_tag_joins_the_key_and_a_tag_that_is_left_out_is_empty(node):
    assert send(node, "rotor,turbine=T1 kw=1 60")[0] == 204
    lines = ["rotor,turbine=T1,blade=A kw=2 60", "rotor,turbine=T1,blade=B kw=3,new=t 60", "rotor,blade=B kw=4 60"]
    assert send(node, *lines, "rotor,turbine=T1 kw=5 60")[0] == 204
    rows = [("T1", "A", 2), ("T1", "B", 3), ("", "B", 4), ("T1", "", 5)]
    assert node.sql("SELECT turbine, blade, kw FROM rotor ORDER BY kw") == rows


def test_a_new_row_gets_the_defaults_and_one_that_exists_keeps_its_values(node):
    node.sql("""CREATE TABLE graded (time timestamptz, site text DEFAULT 'here', kw real, quality int NOT NULL DEFAULT 192,
        loaded timestamptz DEFAULT now(), PRIMARY KEY (time, site)) WITH (on_duplicate = 'replace')""")
    assert send(node, "graded kw=1,quality=7i 1")[0] == 204
    loaded = node.value("SELECT loaded FROM graded")
    lines = ["kw=2 1", "kw=3 2", "kw=4,quality=8i 3", "kw=5 3", "kw=6 4", "kw=7,quality=9i 4", "kw=8 4"]
    assert send(node, *(f"graded {it}" for it in lines))[0] == 204
    rows = [("here", 2, 7, True), ("here", 3, 192, False), ("here", 5, 8, False), ("here", 8, 9, False)]
    assert node.sql("SELECT site, kw, quality, loaded = %s FROM graded ORDER BY time", [loaded]) == rows


def test_a_field_that_began_as_an_integer_takes_fractions(node):
    assert send(node, f"meter,k=a kw=0i,total={2**60 + 1}i,ok=t 1")[0] == 204
    assert send(node, "meter,k=a kw=12.5 2", "meter,k=a,phase=x kw=3i,total=0.5,hz=50i 3", "meter,k=a hz=49.5 4")[0] == 204
    rows = [(0, 2**60 + 1, True), (12.5, None, None), (3, 0.5, None), (None, None, None)]
    assert [it[2:5] for it in node.sql("SELECT * FROM meter ORDER BY time")] == rows
    node.sql("INSERT INTO meter (time, k) VALUES (now(), 'b'); ALTER TABLE meter ADD n bigint; CREATE VIEW ns AS SELECT n FROM meter")
    status, error = send(node, "meter,k=a n=0.5 5", "meter,k=a n=1 6")
    assert (status, error["saved"]) == (422, 1) and 'view "ns" uses' in error["message"]


def test_no_integer_is_rounded_into_a_field_that_has_got_a_fraction(node):
    assert send(node, "counter,k=a n=1i 1")[0] == 204
    assert send(node, "counter,k=a n=1.5 3")[0] == 204
    status, error = send(node, f"counter,k=a n={2**53 + 1}i 2", "counter,k=a n=1.5 3", f"counter,k=a n={2**60}i 4")
    assert (status, error["saved"]) == (422, 2) and "would round this integer" in error["message"]
    assert node.sql("SELECT n FROM counter ORDER BY time") == [(1,), (1.5,), (2**60,)]
    assert send(node, "total n=1i 1")[0] == send(node, f"total n={2**53 + 1}i 2", "total n=1.5 3")[0] == 204
    assert node.sql("SELECT n FROM total ORDER BY time") == [(1,), (2**53 + 1,), (1.5,)]


def test_the_advice_for_a_long_integer_rounds_no_saved_value(node):
    node.sql("DROP TABLE IF EXISTS advised")
    values = ["0.1", "1799611070123456", str(-(2**60)), "1e300"]
    assert send(node, *(f"advised n={it} {at}" for at, it in enumerate(values)))[0] == 204
    line = f"advised n={2**53 + 1}i 9"
    node.sql("ALTER TABLE advised " + send(node, line)[1]["hint"].partition("with: ")[2])
    assert send(node, line)[0] == 204
    assert node.sql("SELECT n FROM advised ORDER BY time") == [(Decimal(it),) for it in [*values, 2**53 + 1]]


def test_collectors_that_start_together_lose_no_field(shared_cluster):
    def collect(number):
        return send(shared_cluster.node(1 + number % 3), f"together,k=x f{number}={number} 60")

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(collect, range(6))) == [(204, {})] * 6
    assert shared_cluster.sql("SELECT f0, f1, f2, f3, f4, f5 FROM together") == [tuple(range(6))]


def test_lines_beyond_a_limit_are_refused_by_themselves(node):
    assert send(node, *(f"many_{number} n=1 60" for number in range(33))) == (204, {})
    status, error = send(node, *(f"wide f{number}=1 60" for number in range(1700)))
    assert (status, error["saved"]) == (422, 1599) and "at most 1600 columns" in error["message"]
    status, error = send(node, "nul\0name n=1 60", "many_0 n=2 60")
    assert (status, error["saved"]) == (422, 1)


def test_dropped_tables_leave_room_for_new_measurements(up):
    node = up(1).node(1)
    for _ in range(50):
        node.sql("; ".join(f"CREATE TABLE t{number} (n int)" for number in range(20)))
        node.sql("DROP TABLE " + ", ".join(f"t{number}" for number in range(20)))
    assert send(node, "afterwards n=1 60") == (204, {})


STEM = "x" * 63


def test_a_line_with_a_name_that_is_cut_changes_no_other_lines_value(node):
    assert send(node, f"{STEM} {STEM}=1 60")[0] == 204
    for line in f"{STEM} {STEM}b=2 60", f"{STEM}b {STEM}=2 60":
        status, error = send(node, line)
        assert status == 400 and "63 bytes" in error["message"]
    assert send(node, f"{STEM} {STEM}b=3 61")[0] == send(node, f"{STEM}b {STEM}=3 61")[0] == 400
    assert node.sql(f"SELECT {STEM} FROM {STEM}") == [(1,)]


def test_a_column_takes_only_the_first_of_the_names_that_are_cut_to_its_own(node):
    node.sql(f"CREATE TABLE cut (time timestamptz PRIMARY KEY, {STEM}a float8)")
    assert send(node, f"cut {STEM}a=1 60", f"cut {STEM}b=2 61")[0] == 422
    assert [send(node, f"cut {STEM}{it}")[0] for it in ("=3 60", "b=4 62", "a=5 63")] == [400, 400, 204]
    assert node.sql(f"SELECT {STEM} FROM cut ORDER BY time") == [(1,), (5,)]
    node.sql(f"ALTER TABLE cut RENAME {STEM} TO short")
    assert send(node, f"cut {STEM}=6 64")[0] == 204


def test_a_line_changes_a_table_only_with_the_right_and_the_audit_log_has_that(node):
    node.sql("CREATE USER collector PASSWORD 'only for a test' IN ROLE writer")
    lines, writer = ["guarded,k=x a=1 60", "guarded,k=x b=1i 60"], {"Authorization": "Token collector:only for a test"}
    status, error = send(node, lines[0], **writer)
    assert status == 404 and 'CREATE TABLE IF NOT EXISTS public."guarded"' in error["message"]
    assert send(node, lines[0])[0] == 204
    node.sql("REVOKE writer FROM collector; GRANT INSERT ON guarded TO collector")
    status, error = send(node, *lines, **writer)
    assert (status, error["saved"]) == (422, 1)
    node.sql(error["hint"].partition("run: ")[2])
    assert send(node, *lines, **writer)[0] == 204
    assert any("CREATE TABLE" in str(row) and "guarded" in str(row) for row in node.sql("SELECT * FROM system.audit"))


def test_a_first_line_with_a_wrong_clock_is_refused_for_its_time(node):
    status, error = send(node, "unborn v=1 7258118400", path="/api/v2/write?precision=s")
    assert (status, error["sqlstate"]) == (400, "22008")


def test_the_path_of_influxdb_1(node):
    for precision, ticks in [("", 3600 * 10**9), ("u", 3600 * 10**6), ("m", 60), ("h", 1)]:
        assert send(node, f"old,unit={precision}s n=1 {ticks}", path=f"/write?db=any&rp=&precision={precision}")[0] == 204
    assert node.sql("SELECT extract(epoch FROM time), count(*) FROM old GROUP BY 1") == [(3600, 4)]
    status, error = send(node, "old,unit=s n=x", "old,unit=s n=2", path="/write")
    assert (status, error["saved"]) == (400, 1) and error["error"].startswith("partial write: line 1")

    node.sql("CREATE USER in_address PASSWORD 'only for a test' IN ROLE writer")
    assert send(node, "old,unit=s n=3", path="/write?u=in_address&p=only+for%20a+test")[0] == 204
    assert send(node, "old,unit=s n=3", path="/write?u=in_address&p=another")[0] == 401


@contextlib.contextmanager
def running(*command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def test_the_documented_bridge_from_mqtt_loses_no_message_when_it_or_the_node_is_down(up, tmp_path):
    cluster, times = up(1), [f"2026-03-01T12:{n // 60:02}:{n % 60:02}Z" for n in range(300)]
    libraries = system.find("usr/lib*/*/libmosquitto.so.1").parent
    of_debian = {"env": os.environ | {"LD_LIBRARY_PATH": str(libraries)}}

    def publish(sensor, first=""):
        lines = first + "".join(json.dumps({"time": it, "value": n}) + "\n" for n, it in enumerate(times))
        command = [system.find("usr/bin/mosquitto_pub"), "-h", "127.0.0.1", "-p", str(port), "-q", "1", "-l"]
        subprocess.run([*command, "-t", f"wind/T 1/{sensor}"], input=lines, text=True, check=True, **of_debian)

    def has(sensor):
        columns = cluster.sql("SELECT column_name FROM information_schema.columns WHERE table_name = 'wind'")
        return (sensor,) in columns and cluster.value(f"SELECT count({sensor}) FROM wind") == len(times)

    with ports.claim() as port:
        (config := tmp_path / "broker.conf").write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\nlog_type all\n")
        source = snippet("mqtt_bridge.py").replace("5433", str(cluster.node(1).http_port)).replace(", 1883)", f", {port})")
        bridge, log = (sys.executable, "-c", source), tmp_path / "broker.log"
        with log.open("w") as out, running(system.find("usr/sbin/mosquitto"), "-c", config, stderr=out, **of_debian):
            wait_until(lambda: " running" in log.read_text(), "the broker listens")
            with running(*bridge, env=programs.with_paho()) as first:
                wait_until(lambda: "SUBACK" in log.read_text(), "the bridge has subscribed")
                publish("kw", 'not JSON\n{"time": "2200-01-01T00:00:00Z", "value": 1}\n')
                wait_until(lambda: has("kw"), "the first sensor is saved")
                cluster.stop()
                publish("pitch")
                wait_until(lambda: first.poll(), "the bridge has failed")
            cluster.start()
            with running(*bridge, env=programs.with_paho()):
                wait_until(lambda: has("pitch"), "the second sensor is saved")
    assert cluster.sql("SELECT turbine, kw, pitch FROM wind ORDER BY time") == [("T 1", n, n) for n in range(300)]

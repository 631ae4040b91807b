"""Prometheus' remote write, OTLP and InfluxDB 3's path save their samples, and name what they leave out."""

import json
import math
import struct

import pytest

from harness.known_issues import StillBroken, known_issue
from harness.steps.collectors import send
from harness.steps.http import post
from harness.steps.users import new_user, refused

PROTOBUF = "application/x-protobuf"
STALE = struct.pack("<Q", 0x7FF0_0000_0000_0002)
MINUTE = struct.pack("<Q", 60 * 10**9)


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, *parts):
    """A text, or a message."""
    body = b"".join(it.encode() if isinstance(it, str) else it for it in parts)
    return varint(number << 3 | 2) + varint(len(body)) + body


def fixed(number, value):
    return varint(number << 3 | 1) + (value if isinstance(value, bytes) else struct.pack("<d", value))


def snappy(plain):
    """As one literal."""
    return varint(len(plain)) + b"\xfc" + struct.pack("<I", len(plain) - 1) + plain


def series(name, *values, more=b"", **labels):
    pairs = [field(1, field(1, key), field(2, value)) for key, value in {"__name__": name, **labels}.items()]
    samples = [field(2, fixed(1, value), b"\x10", varint(1000 * at)) for at, value in enumerate(values, 1)]
    return field(1, *pairs, *samples, more)


def remote_write(node, table, *all_series):
    body = snappy(b"".join(all_series))
    return post(node, f"/api/v1/write?table={table}", body, Content_Type=PROTOBUF, Content_Encoding="snappy")


def attribute(number, key, text):
    return field(number, field(1, key), field(2, field(1, text)))


def export(node, table, *metrics, service="scada", version=""):
    scope = field(2, field(1, field(2, version)), *(field(2, it) for it in metrics))
    body = field(1, field(1, attribute(1, "service.name", service)), scope)
    return post(node, f"/v1/metrics?table={table}", body, Content_Type=PROTOBUF)


def test_remote_write_makes_a_table_with_a_tag_for_each_label(node):
    first = [series("up", 1, 0.1, STALE, job="a"), series("kw", math.inf, job="a", value="v", time="t")]
    for _ in range(2):
        assert remote_write(node, "scraped", *first)[0] == 204
    assert remote_write(node, "scraped", series("kw", math.nan, blade="b"))[0] == 204
    columns = "metric, job, label_value, label_time, blade, extract(second FROM time)::int, value::text"
    assert node.sql(f"SELECT {columns} FROM scraped ORDER BY 1, 2, 6") == [
        ("kw", "", "", "", "b", 1, "NaN"),
        ("kw", "a", "v", "t", "", 1, "Infinity"),
        ("up", "a", "", "", "", 1, "1"),
        ("up", "a", "", "", "", 2, "0.1"),
    ]


def test_a_bad_series_costs_no_other(node):
    status, body = remote_write(node, "partly", series("a", 1), series("b", 1, job="x" * 5000), series("c", 1))
    assert status == 400 and b"2 of 3" in body
    status, body = remote_write(node, "partly", series("d", 1), series("e", more=field(4, "")))
    assert status == 400 and b"1 of the points were left out: native" in body
    assert node.sql("SELECT metric FROM partly ORDER BY 1") == [("a",), ("c",), ("d",)]


def test_otlp_histograms_become_the_series_that_prometheus_has(node):
    gauge = field(1, "kw") + field(5, field(1, fixed(3, MINUTE), fixed(4, 7.5), attribute(7, "turbine", "T1")))
    counts = field(6, struct.pack("<2Q", 1, 2)) + field(7, struct.pack("<d", 0.5))
    point = fixed(3, MINUTE) + fixed(4, struct.pack("<Q", 3)) + fixed(5, 4.0) + counts
    assert export(node, "exported", gauge, field(1, "lag") + field(9, field(1, point))) == (200, b"")
    assert node.sql('SELECT metric, "service.name", turbine, le, value FROM exported ORDER BY 1, 5') == [
        ("kw", "scada", "T1", "", 7.5),
        ("lag_bucket", "scada", "", "0.5", 1),
        ("lag_bucket", "scada", "", "+Inf", 3),
        ("lag_count", "scada", "", "", 3),
        ("lag_sum", "scada", "", "", 4),
    ]
    status, body = export(node, "exported", gauge, field(1, "lag") + field(10, field(1, "")))
    assert status == 200 and b"exponential" in body


def calls(count, unit="", more=b""):
    point = field(1, fixed(3, MINUTE), fixed(6, struct.pack("<q", count)), more)
    return field(1, "calls") + field(3, unit) + field(7, point)


def test_streams_with_the_same_labels_stay_apart_through_any_node(shared_cluster, node):
    peer = attribute(7, "service.name", "database")
    streams = [
        (calls(0), {"version": "1.0"}),
        (calls(1), {"version": "2.0", "service": "other"}),
        (calls(2, more=peer), {"service": "shop"}),
        (calls(3, more=peer), {"service": "billing"}),
        (calls(4), {"version": "2.0"}),
        (calls(5, unit="s"), {"version": "1.0"}),
        (calls(6, more=attribute(7, "path", "")), {"version": "1.0"}),
    ]
    for at, (metric, options) in enumerate(streams + streams[::-1]):
        assert export(shared_cluster.node(1 + at % 3), "apart", metric, **options) == (200, b"")
    assert node.sql("SELECT value, split_part(trefoil_stream, ' #', 1) FROM apart ORDER BY 1") == [
        *[(count, "") for count in range(3)],
        (3, "sum, service.name=billing"),
        (4, 'sum, version "2.0"'),
        (5, 'sum, unit "s", version "1.0"'),
        (6, 'sum, version "1.0", path='),
    ]
    for labels in {"value": "x"}, {"label_value": "x"}, {"value": "x", "label_value": "y"}:
        assert remote_write(node, "renamed", series("m", 1, **labels))[0] == 204
    assert node.value("SELECT count(*) FROM renamed") == 3


def streams_in_a_copy(node, copy):
    """Gives each stream's value, and whether its key is plain, once both have gone on in a copy that `copy` has filled."""
    node.sql("DROP TABLE IF EXISTS original, copied")
    for count in 1, 2:
        assert export(node, "original", calls(count), version=str(count)) == (200, b"")
    key = 'time, metric, "service.name", trefoil_stream'
    node.sql(f"""CREATE TABLE copied (time timestamptz, metric text, "service.name" text, trefoil_stream text, value float8,
        PRIMARY KEY ({key})) WITH (on_duplicate = 'replace')""")
    copy(f"SELECT {key}, value FROM original")
    for count in 2, 1:
        assert export(node, "copied", calls(10 * count), version=str(count)) == (200, b"")
    return node.sql("SELECT value, trefoil_stream = '' FROM copied ORDER BY 1")


def test_streams_keep_their_keys_in_a_copy_of_their_table(node):
    assert streams_in_a_copy(node, lambda query: node.sql(f"INSERT INTO copied {query}")) == [(10, True), (20, False)]


@known_issue("only the catalog knows whose a plain key is")
def test_streams_keep_their_keys_in_a_copy_that_a_client_makes(node):
    def copy(query):
        for row in node.sql(query):
            node.sql("INSERT INTO copied VALUES (%s, %s, %s, %s, %s)", list(row))

    if streams_in_a_copy(node, copy) != [(10, True), (20, False)]:
        raise StillBroken


def test_an_integer_is_not_rounded_in_silence(node):
    node.sql("DROP TABLE IF EXISTS counted")
    points = [calls(2**53 + n, more=attribute(7, "n", str(n))) for n in (1, 2)]
    status, body = export(node, "counted", *points)
    assert status == 200 and b"would round this integer" in body
    node.sql("TRUNCATE counted; ALTER TABLE counted ALTER value TYPE numeric")
    assert export(node, "counted", *points) == (200, b"")
    assert node.sql("SELECT value FROM counted ORDER BY 1") == [(2**53 + 1,), (2**53 + 2,)]


@pytest.mark.parametrize("path", ["/api/v1/write", "/v1/metrics"])
def test_other_formats_are_refused(node, path):
    assert post(node, path, b"{}", Content_Type="application/json")[0] == 415
    assert post(node, path, b"\x0a\xff", Content_Type=PROTOBUF)[0] == 400
    for body, status in [(b"\x05\xff", 400), (varint(1 << 31), 413)]:
        assert post(node, path, body, Content_Type=PROTOBUF, Content_Encoding="snappy")[0] == status


def test_samples_need_the_rights_that_lines_need(shared_secure_cluster):
    reader = new_user(shared_secure_cluster, "reader")
    shared_secure_cluster.sql("CREATE TABLE IF NOT EXISTS prometheus (time timestamptz, metric text, value float8, PRIMARY KEY (time, metric))")
    headers = {"Authorization": f"Token {reader.name}:{reader.password}".encode(), "Content-Type": PROTOBUF}
    with refused("42501"):
        reader.http("/api/v1/write", series("up", 1), headers)


def test_influxdb_3s_path_guesses_the_precision_and_names_bad_lines(node):
    node.sql("DROP TABLE IF EXISTS third")
    path = "/api/v3/write_lp?db=any"
    lines = [f"third,unit={unit} v=1 1700000000{'000' * n}" for n, unit in enumerate(["s", "ms", "us", "ns"])]
    assert send(node, *lines, path=path)[0] == 204
    assert node.sql("SELECT extract(epoch FROM time)::bigint, count(*) FROM third GROUP BY 1") == [(1_700_000_000, 4)]
    status, body = post(node, path + "&precision=second", b"third,unit=x v=1 5\nthird,unit=y v= 5")
    assert (status, [it["line_number"] for it in json.loads(body)["data"]]) == (400, [2])
    assert send(node, "third,unit=z v=1 5", path=path + "&accept_partial=false")[1]["sqlstate"] == "0A000"
    assert node.value("SELECT count(*) FROM third") == 5

"""A collector drops no good point, and one point never holds up its others for good."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import StillBroken, known_issue
from harness.steps.collectors import send
from harness.steps.http import post
from harness.waiting import wait_until

YEAR = 365 * 86400


@pytest.fixture
def shared(shared_cluster):
    for (table,) in shared_cluster.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
        shared_cluster.sql(f"DROP TABLE {table} CASCADE")
    return shared_cluster.node(1)


def answer(node, *lines):
    """The first that does not have the collector send its lines again."""
    return wait_until(lambda: (it := send(node, *lines))[0] != 503 and it, "the request is answered")


@pytest.mark.parametrize("path", ["/api/v2/write", "/write", "/api/v3/write_lp", "/api/v1/write", "/v1/metrics"])
def test_a_collector_whose_login_is_held_back_keeps_its_points(shared, path):
    guess = {"Authorization": f"Token nobody{len(path)}:guess"}
    assert wait_until(lambda: (it := post(shared, path, b"", **guess)[0]) != 401 and it, "guesses are held back") == 503


def test_lines_of_unknown_length_are_not_confirmed_unread(shared):
    with socket.create_connection(("127.0.0.1", shared.http_port)) as wire:
        wire.sendall(b"POST /api/v2/write HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\nunread v=1\n")
        assert wire.makefile("rb").readline().split()[1] == b"400"


def test_a_fraction_that_meets_a_lock_holds_up_nobody_else_and_its_resend_duplicates_nothing(shared_cluster, shared):
    assert send(shared, 'locked,k=a kw=1i,note="new" 60')[0] == 204
    request = "locked,k=b kw=7.5", "locked,k=c kw=3i", "beside_locked v=1"
    with shared.connect() as analyst, analyst.transaction():
        analyst.execute("UPDATE locked SET note = 'checked'")
        for node in shared_cluster.nodes:
            status, error = send(node, *request)
            assert status == 503 and "has locked rows" in error["message"]
        assert send(shared, "locked,k=d kw=4i")[0] == 204
    assert answer(shared, *request)[0] == 204
    assert shared.sql("SELECT k, kw FROM locked ORDER BY k") == [("a", 1), ("b", 7.5), ("c", 3), ("d", 4)]
    assert shared.value("SELECT count(*) FROM beside_locked") == 1
    assert answer(shared_cluster.node(2), *request)[0] == 204
    assert shared.value("SELECT count(*) FROM beside_locked") == 2


@known_issue("only the nodes' memory has the time of the first try")
def test_a_line_without_a_time_is_not_saved_twice_if_it_is_sent_again_after_a_restart(node):
    request = "power kw=7.5 61", "wind speed=1"
    assert send(node.node(1), "power kw=1i 60")[0] == 204
    with node.connect() as analyst, analyst.transaction():
        analyst.execute("UPDATE power SET kw = 2")
        assert send(node.node(1), *request)[0] == 503
    node.stop()
    node.start()
    assert answer(node.node(1), *request)[0] == 204
    if node.value("SELECT count(*) FROM wind") != 1:
        raise StillBroken


def test_a_collector_that_keeps_failing_is_a_problem_until_its_points_are_saved(node):
    node, problems = node.node(1), "SELECT message FROM system.problems WHERE kind = 'collector_stalled'"
    assert send(node, "power kw=1i 60")[0] == 204
    with node.connect() as analyst, analyst.transaction():
        analyst.execute("UPDATE power SET kw = 2")
        [(message,)] = wait_until(lambda: send(node, "power kw=7.5 61")[0] == 503 and node.sql(problems), "it is listed")
        assert 'column "kw" of table "power"' in message
    assert answer(node, "power kw=7.5 61")[0] == 204
    assert node.sql(problems) == []


def test_collectors_that_send_their_first_fractions_at_once_lose_none(shared_cluster, shared):
    assert send(shared, "at_once,k=x f0=7i,f1=7i,f2=7i 60")[0] == 204
    with ThreadPoolExecutor(9) as pool:
        answers = pool.map(lambda n: answer(shared_cluster.node(1 + n // 3), f"at_once,k={n} f{n % 3}=7.5 60"), range(9))
        assert list(answers) == [(204, {})] * 9
    assert shared.sql("SELECT sum(f0), sum(f1), sum(f2) FROM at_once") == [(29.5,) * 3]


def test_a_line_gets_all_the_columns_and_all_the_types_that_it_needs(shared):
    assert send(shared, "controller " + ",".join(f"s{n}=0i" for n in range(4)) + " 60")[0] == 204
    fields = [f"s{n}=7.5" for n in range(4)] + [f"gearbox_bearing_temperature_{n:03}=1.5" for n in range(500)]
    assert answer(shared, f"controller {','.join(fields)} 61")[0] == 204
    assert shared.sql("SELECT sum(s3), sum(gearbox_bearing_temperature_499) FROM controller") == [(7.5, 1.5)]


def test_a_refused_line_changes_nothing_in_its_table(shared):
    assert send(shared, "kept,k=a n=1i,seen=1i,ok=t 60")[0] == 204
    shared.sql("CREATE VIEW kept_seen AS SELECT seen FROM kept; CREATE TABLE kept_assets (k text PRIMARY KEY)")
    bad = ["kept,k=a,t=x ok=5 61", "kept,k=a n=0.5,ok=5 62", "kept,k=a n=0.5,seen=0.5,x=1 63", "kept_assets,k=a,t=x y=1"]
    status, error = send(shared, *bad, "kept,k=a good=1 64", "kept_assets,k=b good=1")
    assert (status, [it["line"] for it in error["lines"]]) == (422, [1, 2, 3, 4])
    columns = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = %s ORDER BY ordinal_position"
    assert shared.sql(columns, ["kept"])[2:] == [("n", "bigint"), ("seen", "bigint"), ("ok", "boolean"), ("good", "double precision")]
    assert shared.sql(columns, ["kept_assets"])[1:] == [("good", "double precision")]


def test_a_field_with_a_tags_name_and_that_tags_series_do_not_replace_each_other(shared):
    assert send(shared, "modes,mode=auto kw=1500 60", 'modes mode="auto",kw=20 61', "modes,mode=off kw=1 60")[0] == 204
    for line in 'modes mode="auto",kw=20 60', "modes,mode=auto kw=1500 61":
        status, error = send(shared, line)
        assert (status, error["sqlstate"]) == (400, "22000")
    assert send(shared, "modes,mode=off kw=2 60")[0] == 204
    assert shared.sql("SELECT kw FROM modes ORDER BY kw") == [(2,), (20,), (1500,)]
    assert send(shared, 'modes,mode=new state="on" 59', "modes,mode=new,state=on kw=7 60")[0] == 204
    assert send(shared, "modes,mode=new kw=8 60")[0] == 400


def test_a_refused_line_bars_no_correction_of_its_series(shared):
    assert send(shared, *(f'barred,k={k} kw=1,mode="auto" 60' for k in "abc"))[0] == 204
    assert send(shared, "barred,k=a,mode=manual kw=2 60")[0] == 400
    assert send(shared, "barred,k=b,mode=manual kw=2 60", "barred,k=c,mode=manual kw=2 61")[0] == 422
    assert [send(shared, f"barred,k={it}")[0] for it in ("a kw=3 60", "b kw=3 60", "c kw=3 61")] == [204, 204, 400]


@known_issue("replicas name only their first hundred collisions")
def test_no_line_of_many_that_are_refused_bars_a_correction(shared):
    assert send(shared, *(f'many_barred,k={k} kw=1,mode="auto" 60' for k in range(101)))[0] == 204
    status, error = send(shared, *(f"many_barred,k={k},mode=manual kw=2 60" for k in range(102)))
    assert (status, error["saved"]) == (422, 1)
    if send(shared, "many_barred,k=100 kw=3 60")[0] == 400:
        raise StillBroken


@pytest.fixture
def widened(node):
    """A node whose table got its first fraction while it had an expired window."""
    node, now = node.node(1), int(time.time())
    assert send(node, f"power kw=1i {now - YEAR}", f"power kw=2i {now}")[0] == 204
    node.sql("ALTER TABLE power SET (retention = '30 days')")
    wait_until(lambda: node.sql("SELECT 1 FROM system.trash"), "the old window has expired")
    assert answer(node, f"power kw=7.5 {now + 1}")[0] == 204
    return node


def test_a_fraction_is_saved_beside_an_expired_window_whose_rows_can_still_be_copied(widened):
    assert widened.sql("SELECT kw FROM power ORDER BY time") == [(2,), (7.5,)]
    widened.sql("RESTORE WINDOWS OF power AS expired")
    assert widened.sql("SELECT kw FROM expired") == [(1,)]


@known_issue("a change of type replaces the column, and the trash is frozen")
def test_a_fraction_outdates_no_expired_window(widened):
    if widened.sql("SELECT outdated FROM system.trash") != [(False,)]:
        raise StillBroken


def test_a_table_without_room_for_its_current_window_holds_up_no_other(up):
    node = up(1, max_replicas=40).node(1)
    wait_until(lambda: node.value("SELECT max_replicas FROM system.nodes") == 40, "the node has said")
    columns = "time timestamptz, k text, v float8, PRIMARY KEY (time, k)"
    node.sql(f"CREATE TABLE roomy ({columns}) WITH (shards = 1)")
    node.sql(f"CREATE TABLE cramped ({columns}) WITH (time_window = '1 second', shards = 8)")
    assert answer(node, "roomy v=1 60")[0] == 204

    def without_room(*lines):
        return wait_until(lambda: "no room" in (it := send(node, *lines))[1].get("message", "") and it, "the room is used up")

    wait_until(lambda: without_room("cramped v=1")[0] == 503, "a request for that table alone is kept")
    status, error = without_room("cramped v=1", "roomy v=1 61")
    assert status == 422 and [(it["line"], it["sqlstate"]) for it in error["lines"]] == [(1, "53000")]
    assert node.value("SELECT count(*) FROM roomy") == 2


def test_a_line_whose_window_has_no_room_is_refused_by_itself(up):
    node, now = up(1, max_replicas=40).node(1), int(time.time())
    wait_until(lambda: node.value("SELECT max_replicas FROM system.nodes") == 40, "the node has said")
    old = [f"power,k=broken kw=1 {now - 2 * n * YEAR}" for n in range(1, 100)]
    status, error = answer(node, *old, f"power,k=good kw=1 {now}")
    assert status == 422 and {it["sqlstate"] for it in error["lines"]} == {"53000"}
    assert node.sql("SELECT count(*), max(k) FROM power") == [(error["saved"], "good")]


def test_series_that_have_no_room_are_refused_by_themselves(up):
    node = up(1, memory="512MiB", query_memory="128MiB").node(1)
    node.sql("CREATE TABLE power (time timestamptz, k text, kw float8, PRIMARY KEY (time, k)) WITH (shards = 2)")
    known = [f"power,k={n} kw=1 {{}}" for n in range(100)]
    saved = 0
    for second in range(100):
        new = (f"power,k={second:03}{n:04000} kw=1 {second}" for n in range(2000))
        status, error = answer(node, *new, *(it.format(second) for it in known))
        saved += error.get("saved", 2100)
        if status != 204:
            break
    assert status == 422 and {it["sqlstate"] for it in error["lines"]} == {"53200"}
    assert node.sql("SELECT count(*), count(*) FILTER (WHERE length(k) < 3) FROM power") == [(saved, 100 * (second + 1))]

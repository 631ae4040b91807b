"""InfluxDB's buckets share the tables, but a point of one replaces none of another."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.known_issues import StillBroken, known_issue
from harness.steps.backup import backup, restore
from harness.steps.collectors import send

BUCKET = "/api/v2/write?precision=s&bucket="
WITH_SITE = """CREATE TABLE {new} (time timestamptz, site text, v float8, PRIMARY KEY (time, site)) WITH (shards = 1);
    INSERT INTO {new} SELECT time, 'north', v FROM {old}"""
_names = (f"fed_{n}" for n in itertools.count())


def status(node, bucket, *lines, way=BUCKET):
    return send(node, *lines, path=way + bucket)[0]


@pytest.mark.parametrize("way", [BUCKET, f"{BUCKET}b&org=", "/write?precision=s&db=", "/write?precision=s&db=d&rp="])
def test_a_point_of_one_bucket_replaces_none_of_another(shared_cluster, way):
    table, nodes = next(_names), itertools.cycle(shared_cluster.nodes)
    for time, (first, second) in enumerate(["ns", "ns", "sn", "se", "ne"]):
        points = (first, 1), (second, 2), (first, 1)
        assert [status(next(nodes), it, f"{table} v={v} {time}", way=way) for it, v in points] == [204, 400, 204]
    assert shared_cluster.sql(f"SELECT v FROM {table}") == [(1,)] * 5


def test_buckets_correct_the_series_that_they_do_not_share(shared_cluster):
    node, table = shared_cluster.node(1), next(_names)
    for v, site in itertools.product([1, 2], ["north", "south"]):
        assert status(node, site, *(f"{table},site={site},turbine={n} v={v} 60" for n in range(50))) == 204
    lines = [f"{table},site={site},turbine=0 v=3 60" for site in ("north", "south")]
    code, error = send(node, *lines, path=BUCKET + "north")
    assert (code, [it["line"] for it in error["lines"]]) == (422, [2]) and "another bucket" in error["message"]
    assert node.sql(f"SELECT site, v FROM {table} WHERE v <> 2") == [("north", 3)]


def test_of_buckets_that_begin_at_once_only_one_has_a_point_confirmed(shared_cluster):
    def collect(table, v):
        def answer():
            code = status(shared_cluster.node(v), f"b{v}", f"{table} v={v} 60")
            return code < 500 and code

        return wait_until(answer, "it need not send the point again")

    with ThreadPoolExecutor(3) as pool:
        for table in itertools.islice(_names, 10):
            codes = pool.map(collect, [table] * 3, [1, 2, 3])
            assert [(v,) for v, it in enumerate(codes, 1) if it == 204] == shared_cluster.sql(f"SELECT v FROM {table}")


def test_a_table_knows_its_buckets_after_a_restart_and_from_a_backup(up, tmp_path):
    node = (cluster := up(1)).node(1)
    assert status(node, "north", "kept v=1 60") == 204
    backup(cluster, tmp_path / "place")
    restore(cluster, tmp_path / "place", "--table=kept", "--as=copied")
    node.kill()
    node.start()
    for table in "kept", "copied":
        wait_until(lambda table=table: node.sql(f"TABLE {table}"), "it serves the table")
        points = enumerate(["south", "north", ""], 2)
        assert [status(node, bucket, f"{table} v={v} 60") for v, bucket in points] == [400, 400, 204]
        assert node.sql(f"SELECT v FROM {table}") == [(4,)]


def test_buckets_with_many_series_of_their_own_need_send_nothing_again(shared_cluster):
    tables = list(itertools.islice(_names, 10))
    assert status(shared_cluster.node(1), "", *(f"{it},host=first v=1 60" for it in tables)) == 204

    def collect(host):
        return status(shared_cluster.node(host % 3 + 1), f"b{host % 2}", *(f"{it},host={host} v=1 60" for it in tables))

    with ThreadPoolExecutor(20) as pool:
        assert set(pool.map(collect, range(60))) == {204}


@pytest.mark.parametrize("swap", ["", "DROP TABLE {old}; ALTER TABLE {new} RENAME TO {old}"])
def test_a_copy_of_a_table_knows_its_buckets(shared_cluster, swap):
    node, old, new = shared_cluster.node(1), next(_names), next(_names)
    assert [status(node, it, f"{old},area=a,site={it} v=1 60") for it in ("north", "south")] == [204, 204]
    node.sql(f"""CREATE TABLE {new} (time timestamptz, area text, site text, v float8, PRIMARY KEY (time, site, area)) WITH (shards = 1);
        INSERT INTO {new} SELECT time, area, site, v FROM {old}; {swap.format(old=old, new=new)}""")
    table = old if swap else new
    points = enumerate(["north", "south", "east"], 2)
    assert [status(shared_cluster.node(2), it, f"{table},area=a,site=north v={v} 60") for v, it in points] == [204, 400, 400]
    assert node.sql(f"SELECT site, v FROM {table} ORDER BY 1") == [("north", 2), ("south", 1)]


@known_issue("nothing shows that the first bucket has sent no point since")
def test_a_bucket_corrects_its_point_in_a_table_that_was_emptied_of_anothers(shared_cluster):
    node, table = shared_cluster.node(1), next(_names)
    assert status(node, "north", f"{table} v=1 60") == 204
    node.sql(f"TRUNCATE {table}")
    assert status(node, "south", f"{table} v=2 60") == 204
    if status(node, "south", f"{table} v=3 60") == 400:
        raise StillBroken("the correction is refused")


@known_issue("only InfluxDB knows which name an id stands for")
def test_an_organisation_corrects_a_point_by_its_id(shared_cluster):
    node, table = shared_cluster.node(1), next(_names)
    assert status(node, "b&org=farm", f"{table} v=1 60") == 204
    if status(node, "b&orgID=0123456789abcdef", f"{table} v=2 60") == 400:
        raise StillBroken("the correction is refused")


@pytest.mark.parametrize(
    "copy",
    [
        "INSERT INTO {new} SELECT time, 'north', v FROM {old}",
        "INSERT INTO {new} SELECT time, replace(site, 'N', 'north'), v FROM {old}",
        "CREATE TABLE {old}_staged AS SELECT time, 'north' AS site, v FROM {old}; INSERT INTO {new} TABLE {old}_staged",
    ],
    ids=["new_tag", "changed_tag", "through_an_ordinary_table"],
)
def test_a_copy_with_a_new_tag_knows_its_buckets(shared_cluster, copy):
    node, old, new = shared_cluster.node(1), next(_names), next(_names)
    assert status(node, "north", f"{old},site=N v=1 60") == 204
    node.sql(f"{WITH_SITE.split(';')[0]}; {copy}".format(old=old, new=new))
    assert [status(node, it, f"{new},site=north v={v} 60") for it, v in (("north", 3), ("south", 2))] == [204, 400]
    assert node.sql(f"SELECT v FROM {new}") == [(3,)]


def test_a_copy_that_exchanges_two_buckets_series_lets_neither_replace_the_others(shared_cluster):
    node, old, new = shared_cluster.node(1), next(_names), next(_names)
    assert [status(node, it, f"{old},site={it} v=1 60") for it in ("north", "south")] == [204, 204]
    node.sql(WITH_SITE.replace("'north'", "CASE site WHEN 'north' THEN 'south' ELSE 'north' END").format(old=old, new=new))
    assert [status(node, it, f"{new},site={it} v=2 60") for it in ("north", "south")] == [400, 400]


def test_a_tag_that_a_copy_adds_parts_two_buckets(shared_cluster):
    node, old, new = shared_cluster.node(1), next(_names), next(_names)
    assert [status(node, it, f"{old} v={v} 60") for v, it in enumerate(["north", "south"])] == [204, 400]
    node.sql(WITH_SITE.format(old=old, new=new))
    own_points = ("south", 60), ("south", 61), ("north", 61)
    assert {status(node, it, f"{new},site={it} v={v} {time}") for it, time in own_points for v in (3, 4)} == {204}
    # The copied point may have been either bucket's.
    assert status(node, "north", f"{new},site=north v=3 60") == 400


@known_issue("the record of a bucket's points ignores added tags")
def test_a_bucket_corrects_its_point_if_an_added_tag_keeps_it_apart(shared_cluster):
    node, table = shared_cluster.node(1), next(_names)
    assert status(node, "north", f"{table},unit=1 v=1 60") == 204
    assert status(node, "south", f"{table},unit=1,site=south v=2 60") == 204
    if status(node, "south", f"{table},unit=1,site=south v=3 60") == 400:
        raise StillBroken("the correction is refused")

"""Only `trefoil init` founds a cluster, and whoever names one is served by no other."""

import base64
import json
import re
import shutil
import signal

import psycopg
import pyarrow as pa
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.clients import User
from harness.cluster import Node
from harness.readings import grid
from harness.steps.founding import configure, id_of, start_until_it_waits
from harness.steps.old_disks import restart_without_a_join_list
from harness.steps.recovery import assert_everywhere, recover, start_with_rows, until_whole

ONE, OTHER = "0123456789abcdef" * 2, "f" * 32
INSERT = "INSERT INTO t VALUES (now(), 1)"


@pytest.mark.parametrize("named", [ONE, None])
def test_init_prints_the_id_of_the_cluster_that_it_founds(unstarted, named):
    [node] = unstarted(1).nodes
    configure(node, [], named)
    printed = node.init()
    assert re.fullmatch(named or "[0-9a-f]{32}", printed)
    node.start()
    assert id_of(node) == printed
    assert json.loads(trefoil("status", "--json", "--url", node.url).stdout)["cluster"] == printed
    assert node.data.stat().st_mode & 0o077 == 0


def test_init_needs_none_of_the_flags_that_a_containers_command_adds_to_its_environment(unstarted):
    [node] = unstarted(1).nodes
    configure(node, [])
    printed = trefoil("init", env={"TREFOIL_LISTEN": "0.0.0.0", "TREFOIL_DATA_DIR": str(node.data)}).stdout
    node.start()
    assert id_of(node) == printed.strip()


def test_init_refuses_a_bad_id_and_a_disk_that_has_a_cluster(unstarted):
    [node] = unstarted(1).nodes

    def refusal(*flags):
        done = trefoil("init", "--config", node.dir / "config.toml", *flags, check=False)
        assert done.returncode == 1 and not done.stdout
        return done.stderr

    configure(node, [])
    assert "32 hexadecimal digits" in refusal("--cluster", "production")
    founded = node.init()
    assert founded in refusal()
    node.start()
    eventually(lambda: node.sql(readings.create()))
    readings.copy(node, grid(2))
    assert "still running" in refusal()
    node.kill()
    assert founded in refusal()
    node.start()
    assert eventually(lambda: readings.read(node)) == sorted(grid(2))


def test_an_empty_node_without_seeds_founds_nothing_and_says_how_to(unstarted):
    [node] = unstarted(1).nodes
    configure(node, [])
    start_until_it_waits(node, "trefoil init")


@pytest.mark.parametrize("configs", ["name the cluster", "name none"])
def test_nodes_that_all_start_without_their_volumes_found_no_rival(up, configs):
    cluster, rows = start_with_rows(up, 3)
    cluster.kill(cluster.nodes, signal.SIGTERM)
    for node in cluster.nodes:
        node.data.rename(node.dir / "volume")
        node.forget_mark()
        if configs == "name none":
            node.configure(cluster=None)
    first, *others = cluster.nodes
    for node in others:
        node.start()
    start_until_it_waits(first, "check that the volume is mounted")

    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        shutil.rmtree(node.data)
        (node.dir / "volume").rename(node.data)
        node.start()
    assert_everywhere(cluster, rows)


@pytest.mark.parametrize("named", [ONE, None])
def test_init_on_every_node_founds_one_cluster(unstarted, named):
    cluster = unstarted(3)
    for node in cluster.nodes:
        configure(node, cluster.nodes, named)
        node.init()
    for node in cluster.nodes:
        node.start()
    until_whole(cluster)
    assert sum("founding a new" in node.log() for node in cluster.nodes) == 1


@pytest.mark.parametrize("config", ["names the cluster", "names none", "has no join list"])
def test_init_on_a_founder_that_has_lost_its_disk_founds_no_rival(up, config):
    cluster, rows = start_with_rows(up, 3)
    founder, second, third = cluster.nodes
    if config == "names none":
        founder.configure(cluster=None)
    elif config == "has no join list":
        restart_without_a_join_list(founder)
    until_whole(cluster)
    founder.kill()
    shutil.rmtree(founder.data)
    founder.init()
    with second.paused(), third.paused():
        start_until_it_waits(founder, "has said that it is in none")
    assert_everywhere(cluster, rows)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_cluster_that_is_founded_on_unmounted_volumes_does_no_harm_to_the_real_ones(up, how):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    real = id_of(cluster)
    cluster.kill(cluster.nodes, how)
    for node in cluster.nodes:
        node.data.rename(node.dir / "volume")
        node.forget_mark()
    assert cluster.node(1).init() == real
    for node in cluster.nodes:
        node.start()
    until_whole(cluster)

    for node in reversed(cluster.nodes):
        node.kill(signal.SIGTERM)
        shutil.rmtree(node.data)
        (node.dir / "volume").rename(node.data)
        node.start()
        if node.number == 3:
            called = "SELECT 1 FROM system.audit WHERE outcome LIKE '%another cluster%'"
            wait_until(lambda: eventually(lambda: cluster.node(1).sql(called)), "the two have met")
    assert_everywhere(cluster, rows)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_an_empty_node_joins_only_the_cluster_that_it_names(up, unstarted):
    other, wanted = up(2), up(2)
    *_, node = unstarted(3).nodes
    seeds = [other.node(1), wanted.node(1)]
    for named, why in [(None, "in different clusters"), (ONE, "it is in another cluster")]:
        configure(node, seeds, named)
        start_until_it_waits(node, why)
        node.kill()
    configure(node, seeds, id_of(wanted))
    node.start()
    assert id_of(node) == id_of(wanted)
    assert other.value("SELECT count(*) FROM system.nodes") == 2


def test_a_node_refuses_the_disk_of_another_cluster_than_its_config_names(up):
    cluster, rows = start_with_rows(up, 1)
    [node], own = cluster.nodes, id_of(cluster)
    assert f'cluster = "{own}"' in (node.dir / "config.toml").read_text()
    node.kill()
    done = trefoil("node", "--config", node.dir / "config.toml", "--cluster", OTHER, check=False)
    assert done.returncode == 1 and f"belongs to cluster {own}" in done.stderr
    node.start()
    assert eventually(lambda: readings.read(node)) == sorted(rows)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_lone_node_admits_others_only_once_its_join_list_names_one(up, unstarted, host):
    cluster, rows = start_with_rows(up, 1)
    [lone], [_, added] = cluster.nodes, unstarted(2).nodes
    lone.kill()
    lone.configure(join=[f"{host}:{lone.peer_port}"])
    lone.start()
    configure(added, [lone])
    start_until_it_waits(added, "it runs alone")

    lone.kill()
    lone.configure(join=[f"{host}:{added.peer_port}"])
    lone.start()
    assert eventually(lambda: readings.read(added)) == sorted(rows)


def test_up_grows_a_cluster_of_one_node(up):
    cluster, rows = start_with_rows(up, 1)
    cluster.stop()
    cluster.nodes += [Node(cluster, number) for number in (2, 3)]
    assert_everywhere(cluster.start(), rows)


def test_a_cluster_that_is_founded_again_with_the_same_id_deletes_no_earlier_backup(up, tmp_path):
    cluster, rows = start_with_rows(up, 1)
    [node], place = cluster.nodes, tmp_path / "place"
    only = json.loads(trefoil("backup", place, "--json", "--url", node.url).stdout)["backup"]
    node.kill()
    shutil.rmtree(node.data)
    assert only.endswith(node.init())
    node.start()
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))
    trefoil("backup", place, "--keep", 1, "--url", node.url)
    trefoil("restore", place, "--backup", only, "--url", node.url)
    assert readings.read(node) == sorted(rows)


def user(node):
    return User(node, "ada", "secret")


def by_connecting(node, named):
    with node.connect(options=f"-c trefoil.cluster={named}") as connection:
        connection.execute(INSERT)


def by_set(node, named):
    node.sql(f"SET trefoil.cluster = '{named}'; {INSERT}")


def by_http(node, named):
    user(node).http(f"/sql?trefoil.cluster={named}", INSERT)


def by_line_protocol(node, named):
    user(node).http(f"/api/v2/write?trefoil.cluster={named}", "t v=1")


def headers_naming(cluster):
    return {"Authorization": f"Basic {base64.b64encode(b'ada:secret').decode()}", "trefoil.cluster": cluster}


def by_http_header(node, named):
    user(node).http("/sql", INSERT, headers_naming(named))


def by_line_protocols_header(node, named):
    user(node).http("/api/v2/write", "t v=1", headers_naming(named))


def by_flight(node, named):
    header = {"adbc.flight.sql.rpc.call_header.trefoil.cluster": named}
    login = {"username": "ada", "password": "secret"}
    with user(node).flight(**login, **header) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("t", pa.table({"time": [readings.at(0)], "v": [1.0]}), mode="append")


@pytest.mark.parametrize(
    "write", [by_connecting, by_set, by_http, by_http_header, by_line_protocol, by_line_protocols_header, by_flight]
)
def test_a_client_that_names_a_cluster_is_refused_by_any_other(up, write):
    [node] = up(1, secure=True).nodes
    node.sql("CREATE USER ada PASSWORD 'secret' IN ROLE writer")
    node.sql("CREATE TABLE t (time timestamptz, v float8, PRIMARY KEY (time))")
    with pytest.raises(Exception, match=f"this is cluster {id_of(node)}, and not {OTHER}"):
        write(node, OTHER)
    with pytest.raises(Exception, match="it cannot be"):
        write(node, "production")
    assert node.value("SELECT count(*) FROM t") == 0
    write(node, id_of(node).upper())
    assert node.value("SELECT count(*) FROM t") == 1


def test_a_url_whose_space_has_become_a_plus_is_refused_and_not_served_by_any_cluster(up):
    with pytest.raises(psycopg.OperationalError, match="must begin with a letter"):
        psycopg.connect(f"{up(1).url}?options=-c+trefoil.cluster%3D{OTHER}")


def test_no_user_can_be_tied_to_a_cluster(up):
    cluster = up(1)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        cluster.sql(f"ALTER USER trefoil SET trefoil.cluster = '{id_of(cluster)}'")


def test_a_recovery_gives_clients_a_new_id_while_configs_may_have_either(up):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    survivor, *lost = cluster.nodes
    old = id_of(survivor)
    cluster.kill(lost)
    said = recover(survivor, *lost, url=f"{survivor.url}?options=-c%20trefoil.cluster%3D{old}")
    new = id_of(survivor)
    assert new != old and new in said.stdout
    with pytest.raises(psycopg.OperationalError, match=f"this is cluster {new}"):
        survivor.connect(options=f"-c trefoil.cluster={old}")

    for node, named in zip(lost, [old, new], strict=True):
        shutil.rmtree(node.data)
        node.configure(cluster=named)
        node.start()
    assert_everywhere(cluster, rows)

"""A backup goes to the store that its user named, with that user's keys, and makes the requests that S3 expects.

Every node here has keys and an endpoint on loopback in its environment, so no client can look elsewhere for either."""

import collections
import contextlib
import json
import shutil

import psycopg
import pytest

from harness import releases, trefoil, wait_until
from harness.bucket import bucket, refusal, unfinished_uploads
from harness.command import spawn

DIRECT = {"NO_PROXY": "*", "no_proxy": "*"}
PLACE = "s3://bucket/place"
IDENTITY = "place/trefoil-backups"
NODES_KEYS = {"AWS_ACCESS_KEY_ID": "nodes-key", "AWS_SECRET_ACCESS_KEY": "nodes-secret", "AWS_SESSION_TOKEN": "nodes-token"}


class Store:
    """A bucket that keeps the requests made of it. A test may replace `answer`."""

    def __init__(self, stack, folder, port):
        self.folder, self.requests = folder / "bucket", []
        self.answer = lambda request, carry_out: carry_out(request)
        self.env = DIRECT | stack.enter_context(bucket(self.folder, port, intercept=self.intercept))
        self.url = self.env["AWS_ENDPOINT_URL"]

    def intercept(self, request, carry_out):
        self.requests.append(request)
        return self.answer(request, carry_out)


@pytest.fixture
def rig(unstarted, tmp_path):
    """Gives a function that starts a node with a row, and returns it, the user's store and the node's own."""

    def start(variable="AWS_ENDPOINT_URL"):
        cluster = unstarted(nodes=1)
        named, own = (Store(stack, tmp_path / f"s3-{at}", cluster.base_port + at) for at in (40, 41))
        cluster.start(env=DIRECT | NODES_KEYS | {variable: own.url})
        cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k))")
        cluster.sql("INSERT INTO t VALUES ('2020-01-01', 0, 'a')")
        return cluster, named, own

    with contextlib.ExitStack() as stack:
        yield start


def backup(cluster, env, *flags):
    return json.loads(trefoil("backup", PLACE, *flags, "--json", "--url", cluster.url, env=env).stdout)


def write_a_file_of_several_parts(cluster):
    text = " || ".join(f"md5((n + {at}000000)::text)" for at in range(1, 9))
    cluster.sql(f"INSERT INTO t SELECT '2020-01-01', n, {text} FROM generate_series(1, 70000) s(n)")
    cluster.sql("CHECKPOINT")


@pytest.mark.parametrize("of_node", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
@pytest.mark.parametrize("of_user", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
def test_a_backup_goes_to_the_store_that_was_named_with_only_the_keys_that_were_given(rig, of_node, of_user):
    cluster, named, own = rig(of_node)
    backup(cluster, named.env | {"AWS_ENDPOINT_URL": own.url} | {of_user: named.url})
    assert not own.requests and list(named.folder.glob("place/backups/*"))
    assert not [it.headers for it in named.requests if "nodes-" in str(it.headers)]


def test_a_bucket_that_no_request_would_name_is_refused(rig):
    cluster, named, _ = rig()
    env = named.env | {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"}
    done = trefoil("backup", PLACE, "--url", cluster.url, env=env, check=False)
    assert 'must begin with "bucket."' in done.stderr and not named.requests


def test_a_nodes_own_keys_go_only_to_its_own_store(rig):
    cluster, named, own = rig()
    for options in [f"aws_endpoint = '{named.url}'", "aws_access_key_id = 'key'", "aws_session_token = 'token'"]:
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="AWS_SECRET_ACCESS_KEY"):
            cluster.sql(f"BACKUP TO '{PLACE}' WITH ({options})")
    assert not named.requests and not own.requests
    cluster.sql(f"BACKUP TO '{PLACE}'")
    cluster.sql(f"BACKUP TO '{PLACE}' WITH (aws_endpoint = '{own.url}')")
    assert {it.headers["x-amz-security-token"] for it in own.requests} == {"nodes-token"}
    assert len(list(own.folder.glob("place/backups/*"))) == 2


def test_a_download_that_breaks_after_half_a_minute_is_resumed(rig):
    cluster, store, _ = rig()
    backup(cluster, store.env)
    broken = []

    def break_one(request, carry_out):
        answer = carry_out(request)
        if not broken and request.key.startswith("place/data/"):
            broken.append((request.key, f"bytes={len(answer.body) // 2}-"))
            answer.breaks_after = 31
        return answer

    store.answer = break_one
    backup(cluster, store.env, "--verify")
    assert broken[0] in [(it.key, it.headers.get("range")) for it in store.requests]


def test_a_place_keeps_the_identity_of_whoever_claimed_it_first(rig):
    cluster, store, own = rig()
    cluster.sql(f"BACKUP TO '{PLACE}'")

    def claim_just_before(request, carry_out):
        if (request.method, request.key) == ("PUT", IDENTITY):
            (store.folder / "place").mkdir(exist_ok=True)
            shutil.copy(own.folder / IDENTITY, store.folder / IDENTITY)
        return carry_out(request)

    store.answer = claim_just_before
    backup(cluster, store.env)
    assert (store.folder / IDENTITY).read_bytes() == (own.folder / IDENTITY).read_bytes()


def test_a_store_without_conditional_puts_takes_backups_too(rig):
    cluster, store, _ = rig()
    store.answer = lambda it, carry_out: refusal(501, "NotImplemented") if "if-none-match" in it.headers else carry_out(it)
    backup(cluster, store.env)
    backup(cluster, store.env, "--verify")


def test_a_prune_deletes_a_thousand_files_with_each_request(rig):
    cluster, store, _ = rig()
    backup(cluster, store.env)
    needed = set(store.folder.glob("place/data/*/*/*"))
    model = min(needed)
    for number in range(1500):
        model.with_name(f"{model.name}.draft-{number:016x}").touch()
    backup(cluster, store.env, "--keep", 1)
    assert set(store.folder.glob("place/data/*/*/*")) == needed
    deletes = [it.body.count(b"<Key>place/data/") for it in store.requests if "delete" in it.query]
    assert sorted(filter(None, deletes)) == [500, 1000]


@pytest.mark.parametrize("ending", ["last part fails", "called off"])
def test_an_upload_that_is_not_finished_leaves_no_parts(rig, tmp_path, ending):
    cluster, store, _ = rig()
    write_a_file_of_several_parts(cluster)
    refused = collections.Counter()

    def refuse_last_part(request, carry_out):
        if "partNumber" not in request.query or len(request.body) == 8 << 20:
            return carry_out(request)
        refused[request.query["uploadId"]] += 1
        return refusal(403, "AccessDenied") if ending == "last part fails" else refusal(503, "SlowDown")

    store.answer = refuse_last_part
    with spawn("backup", PLACE, "--url", cluster.url, output=tmp_path / "said", env=store.env) as command:
        wait_until(lambda: refused, "the last part has been sent")
        if ending == "called off":
            command.kill()
        assert command.wait() != 0
    wait_until(lambda: not unfinished_uploads(store.folder), "the upload has been aborted")


def test_keep_counts_and_deletes_only_the_backups_of_its_own_cluster(rig, shared_cluster, tmp_path):
    cluster, place = rig()[0], tmp_path / "place"

    def take(taker, *flags):
        return json.loads(trefoil("backup", place, *flags, "--json", "--url", taker.url).stdout)

    only = take(cluster)["backup"]
    _, last = (take(shared_cluster, "--keep", 1) for _ in range(2))
    assert "deleted: 1" in last["notes"] and "left alone: 1" in last["notes"]
    assert [it["backup"] for it in take(cluster, "--list")] == [only, last["backup"]]
    trefoil("restore", place, "--backup", only, "--table", "t", "--as", "u", "--url", cluster.url)
    assert cluster.value("SELECT v FROM u") == "a"

    verified = take(cluster, "--verify")
    assert verified["backup"] == only and "other clusters" in verified["notes"]
    assert not take(shared_cluster, "--verify")["notes"]
    trefoil("restore", place, "--table", "t", "--as", "w", "--url", cluster.url)
    assert cluster.value("SELECT v FROM w") == "a"


def test_a_prefix_is_used_as_it_was_named(rig):
    cluster, named, _ = rig()
    place = "s3://bucket/südwind/a #1 ~50%"
    for _ in range(2):
        trefoil("backup", place, "--keep", 1, "--url", cluster.url, env=named.env)
    assert [str(it.relative_to(named.folder)) for it in named.folder.glob("*/*")] == ["südwind/a #1 ~50%"]
    trefoil("restore", place, "--table", "t", "--as", "again", "--url", cluster.url, env=named.env)
    assert cluster.sql("TABLE again") == cluster.sql("TABLE t")


def test_backups_stay_under_a_prefix_that_the_previous_release_has_encoded(rig, unstarted):
    place = "s3://bucket/südwind"
    with releases.of_format_15():
        old, named, own = rig()
        trefoil("backup", place, "--url", old.url, env=named.env)
    new = unstarted(nodes=1).start(env=DIRECT | NODES_KEYS | {"AWS_ENDPOINT_URL": own.url})
    trefoil("restore", place, "--url", new.url, env=named.env)
    assert new.sql("TABLE t") == old.sql("TABLE t")
    trefoil("backup", place, "--url", new.url, env=named.env)
    assert [it.name for it in named.folder.glob("s*")] == ["s%C3%BCdwind"]

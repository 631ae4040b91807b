"""A node keeps what it gives up, unless its group is known to have that."""

import contextlib
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.fsync import Fsyncs
from harness.readings import grid
from harness.steps.set_aside import write_until_the_logs_have_dropped_it

TABLE = "CREATE TABLE t (time timestamptz, k text, v int, PRIMARY KEY (time, k)) WITH (shards = 1)"


def insert(key):
    return f"INSERT INTO t VALUES ('2020-01-01', '{key}', 7)"


def kept(node):
    return [it for it in node.data.glob("set-aside/*") if it.suffix != ".new"]


def warnings(cluster):
    return eventually(lambda: cluster.sql("SELECT message FROM system.problems WHERE kind = 'set_aside'"))


def log_on_the_leader_alone(cluster, fsyncs, key):
    """Returns the leader, with all nodes killed, unless the write got no stamp before the disks had stalled."""
    leader = cluster.node(wait_until(lambda: [it.node for it in cluster.replicas("t") if it.leader], "one leads")[0])

    # Its own write ends before it syncs, and a kill leaves that in place.
    def is_logged():
        return any(key.encode() in it.read_bytes() for it in leader.data.glob("log/*.raftlog"))

    with ThreadPoolExecutor(1) as thread, contextlib.ExitStack() as stack:
        for follower in set(cluster.nodes) - {leader}:
            stack.enter_context(fsyncs.hanging(follower.data / "log/*.raftlog", calls="write"))
        writing = thread.submit(leader.sql, insert(key))
        wait_until(lambda: is_logged() or writing.done(), "the write is logged or refused")
        if is_logged():
            cluster.kill(cluster.nodes)
            return leader, key


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_a_write_that_is_overwritten_is_kept_unless_the_new_log_has_it(unstarted, tmp_path, is_sent_again):
    """Its holder would see just the same if the write had been confirmed, and another disk had gone back since."""
    fsyncs = Fsyncs(tmp_path)
    cluster, keys = unstarted().start(fsyncs.env), (f"only-copy-{number}" for number in range(100))
    cluster.sql(TABLE)
    cluster.sql(insert("before"))
    trefoil("status", "--wait", "--url", cluster.url)
    holder, key = wait_until(lambda: log_on_the_leader_alone(cluster, fsyncs, next(keys)), "one log has the write")
    others = [node for node in cluster.nodes if node is not holder]
    for node in others:
        node.start()
    later = key if is_sent_again else "after"
    eventually(lambda: others[0].sql(insert(later)))

    holder.start()
    wait_until(lambda: "gives up are kept" in holder.log(), "it has overwritten entries")
    trefoil("status", "--wait", "--url", cluster.url)
    cluster.verify()
    if not is_sent_again:
        [(message,)] = wait_until(lambda: warnings(cluster), "status names the file")
        assert "cannot tell whether clients were told that they are saved" in message
        [file] = [it for it in kept(holder) if str(it) in message]
        assert json.loads(trefoil("inspect", file, "--json").stdout)["row"] == ["2020-01-01T00:00:00.000000Z", key, "7"]
        os.utime(file, (0, 0))
        wait_until(lambda: not warnings(cluster), "an old tail is not named")
        os.truncate(file, 1 << 30)
        os.utime(file, (0, 0))
        wait_until(lambda: warnings(cluster), "a large one is")
        file.unlink()
    wait_until(lambda: not kept(holder) and not warnings(cluster), "nothing is kept")
    assert sorted(eventually(lambda: holder.sql("SELECT k FROM t"))) == sorted([("before",), (later,)])


@pytest.mark.parametrize("is_older_than_known", [False, True])
def test_a_replica_that_a_checkpoint_replaces_is_kept_unless_its_group_can_vouch_for_it(up, is_older_than_known):
    cluster = up(log_tail="1KiB")
    late = cluster.node(3)
    cluster.sql(readings.create(shards=1))
    write_until_the_logs_have_dropped_it(cluster, 0)
    late.kill()
    if is_older_than_known:
        shutil.copytree(late.data, late.dir / "copy")
        late.start()
        trefoil("status", "--wait", "--url", cluster.url)
        # Beyond twice as many entries, no hash is left that the copy could be held against.
        copied = max(it.applied_index for it in cluster.replicas())
        while min(it.first_index for it in cluster.replicas()) <= 2 * copied:
            write_until_the_logs_have_dropped_it(cluster, 20)
        cluster.kill(cluster.nodes)
        cluster.stop()
        shutil.rmtree(late.data)
        (late.dir / "copy").rename(late.data)
        for node in cluster.nodes:
            trefoil("recover", "--trust-disk", node.dir / "config.toml", "--replace")
        cluster.start()
    else:
        write_until_the_logs_have_dropped_it(cluster, 20)
        late.start()

    wait_until(lambda: "copied partition" in late.log(), "it has taken a checkpoint")
    assert eventually(lambda: readings.read(late)) == sorted(grid(40))
    assert len(kept(late)) == is_older_than_known
    for folder in kept(late):
        assert sum(it["rows"] for it in json.loads(trefoil("inspect", folder, "--json").stdout)) >= len(grid(20))
        wait_until(lambda: str(folder) in str(warnings(cluster)), "status names the folder")

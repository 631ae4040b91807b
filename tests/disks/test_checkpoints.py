"""`CHECKPOINT` succeeds only if it has flushed every replica that is in service."""

import psycopg
import pytest

from harness import eventually, wait_until


def test_a_checkpoint_fails_while_a_replica_is_behind(cluster):
    late = cluster.node(3)
    cluster.sql("CREATE TABLE r (time timestamptz, k int, PRIMARY KEY (time, k)) WITH (shards = 1)")
    (late.data / "apply-delay").write_text("60000")
    wait_until(lambda: "because of apply-delay" in late.log(), "it applies its logs late")
    cluster.sql("INSERT INTO r VALUES (now(), 1)")
    with pytest.raises(psycopg.errors.CannotConnectNow):
        cluster.sql("CHECKPOINT")
    late.kill()
    eventually(lambda: cluster.node(1).sql("CHECKPOINT"))

"""A node that cannot confirm its users serves only the first."""

import psycopg
import pytest

from harness import eventually
from harness.relays import Relays

DESCRIPTIONS = ["TABLE system.nodes", "TABLE system.tables", "SELECT relname FROM pg_class", "EXPLAIN SELECT k FROM t"]


def test_a_node_that_is_cut_off_shows_a_dropped_user_no_system_table(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE TABLE t (k int)")
        for name in "ann", "bob":
            cluster.sql(f"CREATE USER {name} PASSWORD 'a' IN ROLE reader")
        node = cluster.node(3)
        with node.connect(user="ann", password="a") as ann, node.connect(user="bob", password="a") as bob:
            for query in DESCRIPTIONS:
                ann.execute(query)
            relays.cut.add(3)
            eventually(lambda: cluster.node(1).sql("DROP USER IF EXISTS ann"))
            for query in DESCRIPTIONS:
                with pytest.raises(psycopg.errors.CannotConnectNow):
                    ann.execute(query)
            assert len(node.sql("TABLE system.nodes")) == 3

            relays.cut.clear()
            assert len(eventually(lambda: bob.execute("TABLE system.nodes").fetchall())) == 3
            with pytest.raises(psycopg.errors.InvalidAuthorizationSpecification):
                ann.execute("TABLE system.nodes")

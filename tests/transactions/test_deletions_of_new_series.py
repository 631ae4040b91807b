"""A lone deletion and a transaction that brings new series take effect one after the other."""

import time

import pytest

from harness import PATIENCE
from harness.steps.transactions import KINDS, in_background, rows


def test_a_lone_deletion_by_a_function_takes_all_rows_of_a_concurrent_insert_or_none(node, db):
    db.execute(f"CREATE TABLE t {KINDS['series']} WITH (shards = 1)")
    with node.connect() as inserter:
        for new in range(2, 102):
            db.execute("TRUNCATE t; INSERT INTO t VALUES (1, 0, '2026-03-01 01:00Z')")
            inserter.execute(f"BEGIN; INSERT INTO t (k, v) VALUES (1, 100), ({new}, -100); TABLE t")
            deleting = in_background(db, "DELETE FROM t WHERE sign(k) = 1")
            time.sleep(new % 25 / 2500)
            inserter.execute("COMMIT")
            assert deleting.result(PATIENCE).startswith("DELETE")
            assert len(left := rows(node)) in (0, 2), left


@pytest.mark.parametrize("condition", ["k = 1 OR j = 1", "sign(k) IN (SELECT generate_series(1, 2))"])
def test_so_does_one_of_too_many_rows_to_list_them(node, db, condition):
    db.execute("CREATE TABLE t (time timestamptz, k int, j int, PRIMARY KEY (time, k, j)) WITH (shards = 1)")
    fill = "INSERT INTO t SELECT timestamptz '2026-03-01Z' + n * interval '1 ms', 1, 1 FROM generate_series(1, 100001) n"
    with node.connect() as inserter:
        for _ in range(3):
            db.execute(f"TRUNCATE t; {fill}")
            deleting, sent = in_background(db, f"DELETE FROM t WHERE {condition}"), 0
            while not deleting.done():
                sent += 1
                inserter.execute(f"INSERT INTO t VALUES ('2026-03-01 01:00:00.{sent:06}Z', 1, 1), ('2026-03-01 01:00:00.{sent:06}Z', {sent + 1}, 1)")
            assert deleting.result().startswith("DELETE")
            assert node.sql("SELECT time FROM t GROUP BY 1 HAVING count(*) <> 2") == []

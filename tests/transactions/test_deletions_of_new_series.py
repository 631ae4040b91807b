"""A lone deletion and a transaction that brings new series take effect one after the other."""

import time

from harness import PATIENCE
from harness.known_issues import expect, known_under_load
from harness.steps.transactions import KINDS, in_background, rows


@known_under_load("it lists the tags' values as it counts, and is logged later")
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
            expect(len(left := rows(node)) in (0, 2), left)

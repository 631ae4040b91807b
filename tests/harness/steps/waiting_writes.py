"""Steps of `transactions/test_waiting_writes.py` that other tests share."""

from harness.conversation import assert_goes_as_with
from harness.steps.rollbacks import FILL, KINDS, LOOK


def goes_as_with(postgres, node, kind, steps):
    node.sql("DROP TABLE IF EXISTS t, u CASCADE")
    tables = f"CREATE TABLE t {KINDS[kind]} | CREATE TABLE u {KINDS[kind]} | {FILL} | INSERT INTO u TABLE t"
    end = f"{LOOK} | SELECT k, v FROM u ORDER BY k, v | DROP TABLE t, u CASCADE"
    assert_goes_as_with(postgres, node, f"{tables} | {steps} | {end}")

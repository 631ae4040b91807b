"""A node spends its processor in proportion to what it is asked."""

import contextlib
import os
import time
from pathlib import Path

import pytest
from psycopg import errors

from harness.known_issues import expect, known_under_load
from harness.steps.users import new_user


def cost(cluster, act):
    """The seconds of processor time that the node and its living workers spend meanwhile."""

    def used():
        node = cluster.node(1)
        stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in (node.pid, *node.workers())]
        return sum(int(ticks) for stat in stats for ticks in stat[11:13]) / os.sysconf("SC_CLK_TCK")

    before = used()
    act()
    return used() - before


def assert_is_idle(cluster):
    spent = cost(cluster, lambda: time.sleep(2))
    expect(spent < 0.3, f"{spent:.2f} s of work in 2 s")


@known_under_load("a name that stands for an output weighs 1, so the node plans the query where nothing can stop it")
def test_planning_ends_at_the_timeout_if_a_query_names_an_output_often(node, db):
    db.execute("CREATE TABLE r (time timestamptz PRIMARY KEY, x float8, y float8)")
    output, condition = "x", "z"
    for depth in range(5):
        output, condition = f"nullif({output}, y)", f"nullif({condition}, z + {depth})"
    db.execute("SET statement_timeout = '100ms'")
    with pytest.raises(errors.QueryCanceled):
        db.execute(f"SELECT {output} AS z, rank() OVER (ORDER BY x) FROM r QUALIFY {condition} > 0")
    assert_is_idle(node)


@known_under_load("the list is searched from its start for every row")
def test_a_list_of_small_integers_is_searched_as_fast_as_its_text(db):
    db.execute("CREATE TABLE t AS SELECT n::bigint AS id FROM generate_series(1, 100000) n")
    ids = list(range(1, 3001))

    def seconds(given):
        began = time.monotonic()
        assert db.execute("SELECT count(*) FROM t WHERE id = ANY(%s)", [given]).fetchone() == (len(ids),)
        return time.monotonic() - began

    as_text, as_list = seconds("{" + ",".join(map(str, ids)) + "}"), seconds(ids)
    expect(as_list < 3 * as_text + 1, (as_text, as_list))


@known_under_load("each change of a user makes all the transaction's earlier ones again")
def test_a_transactions_later_changes_of_users_cost_no_more_than_its_first(node, db):
    def create(numbers):
        return cost(node, lambda: [db.execute(f"CREATE USER u{number} IN ROLE team") for number in numbers])

    db.execute("CREATE ROLE team")
    db.execute("BEGIN")
    first, _, last = create(range(50)), create(range(50, 200)), create(range(200, 250))
    expect(last < 3 * first + 0.2, (first, last))


@known_under_load("only a query that gives no batch is timed, and one with full buffers is not asked for any")
def test_a_cursor_whose_buffers_are_full_stops_working_at_its_roles_limit_on_time(up):
    cluster = up(1, secure=True)
    user = new_user(cluster, "reader", node=1)
    cluster.sql(f"ALTER ROLE {user.name} SET trefoil.max_statement_time = '2s'")
    with user.postgres() as db:
        with contextlib.suppress(errors.QueryCanceled):
            db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, 9000000000000) n WHERE n < 250000 OR n % 7 = 9")
        time.sleep(4)
        assert_is_idle(cluster)

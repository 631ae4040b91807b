"""Money moves between tables and partitions, and its sum is the same at every snapshot, whatever fails."""

import collections
import contextlib
import itertools
import random
import time

import psycopg
import pytest

from harness import eventually, workloads
from harness.steps.backup import backup, restore
from harness.workloads import SMALL_BUFFER, Clients

ACCOUNTS, OPENING, TELLERS = 12, 1000, 4
LAYOUTS = ["by_time", "by_account", "by_branch"]
#: Even accounts are in `checking`, and odd ones in `savings`. Each transfer adds two rows to `ledger`.
SCHEMA = f"""
    CREATE TABLE checking (account int PRIMARY KEY, balance bigint) WITH (shards = 2);
    CREATE TABLE savings (time timestamptz, branch int, account int, balance bigint, PRIMARY KEY (time, branch, account))
        WITH (layouts = 'by_time (time), by_account (account), by_branch (branch)', shards = 2, time_window = '1 day');
    CREATE TABLE ledger (time timestamptz, transfer int, account int, amount bigint, PRIMARY KEY (time, transfer, account))
        WITH (shard_by = 'account', shards = 2);
    INSERT INTO checking SELECT a, {OPENING} FROM generate_series(0, {ACCOUNTS - 1}, 2) a;
    INSERT INTO savings SELECT timestamptz '2026-03-01Z' + a / 2 % 2 * interval '1 day', a % 3, a, {OPENING}
        FROM generate_series(1, {ACCOUNTS - 1}, 2) a"""
DAYS = """CREATE MATERIALIZED VIEW days WITH (timescaledb.continuous) AS
    SELECT time_bucket('1 day', time) AS day, branch, sum(balance) AS balance FROM savings GROUP BY 1, 2"""
BALANCES = "SELECT account, balance FROM checking UNION ALL SELECT account, balance FROM savings"
TOTAL = "SELECT (SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM {}), (SELECT sum(amount) FROM ledger)"


class Bank:
    def __init__(self, cluster):
        for statement in *SCHEMA.split(";"), DAYS, "CALL refresh_continuous_aggregate('days', NULL, NULL)":
            cluster.sql(statement)
        self._transfers = itertools.count()
        self.committed, self.unknown = set(), set()
        #: The balances that each snapshot had when it was first read.
        self.snapshots = {}

    def statements(self, draw):
        """All transfers take their accounts in one order, so that none can deadlock."""
        transfer, amount = next(self._transfers), draw.randint(1, 50)
        changes = sorted(zip(draw.sample(range(ACCOUNTS), 2), [amount, -amount]))
        updates = [
            f"UPDATE {['checking', 'savings'][account % 2]} SET balance = balance + {change} WHERE account = {account}"
            for account, change in changes
        ]
        entries = ", ".join(f"('2026-03-01Z', {transfer}, {account}, {change})" for account, change in changes)
        updates.insert(draw.randrange(3), f"INSERT INTO ledger VALUES {entries}")
        return transfer, updates

    def transfer(self, connection, draw):
        transfer, statements = self.statements(draw)
        form = draw.choices(["block", "message", "pipeline", "rollback", "error", "hang-up"], [8, 2, 2, 2, 1, 1])[0]
        if form == "error":
            with pytest.raises(psycopg.Error) as raised:
                connection.execute("; ".join([*statements, "SELECT 1 / 0"]))
            if raised.value.sqlstate != "22012":
                raise raised.value
            return False
        if form == "hang-up":
            with contextlib.closing(psycopg.connect(connection.info.dsn)) as leaving:
                leaving.execute("; ".join(statements[: draw.randint(1, 3)]))
            return False
        if form in ("block", "rollback"):
            for statement in "BEGIN", *statements:
                connection.execute(statement)
            if draw.random() < 0.3:
                assert_total(connection, draw.choice(["savings", "days"]))
        if form == "rollback":
            connection.execute("ROLLBACK")
            return False
        try:
            if form == "pipeline":
                send_in_pipeline(connection, statements)
            else:
                connection.execute("COMMIT" if form == "block" else "; ".join(statements))
        except psycopg.Error as error:
            if workloads.is_unknown(error):
                self.unknown.add(transfer)
            raise
        self.committed.add(transfer)
        return True

    def audit(self, connection, draw):
        for source in "savings", "days":
            assert_total(connection, source)
        saved = set(self.committed)
        [snapshot] = connection.execute("SELECT trefoil_snapshot()").fetchone()
        connection.execute(f"SET trefoil.snapshot = {snapshot}")
        self.snapshots[snapshot] = dict(connection.execute(BALANCES).fetchall())
        assert saved <= transfers_in(connection)
        connection.execute("RESET trefoil.snapshot")
        return True

    def refresh(self, connection, draw):
        connection.execute("CALL refresh_continuous_aggregate('days', NULL, NULL)")
        time.sleep(0.1)
        return True

    def clients(self, cluster, allowed, setup=""):
        return Clients(cluster.nodes, [self.transfer] * TELLERS + [self.audit, self.refresh], allowed, setup)

    def assert_sound(self, cluster):
        for node in cluster.nodes:
            with node.connect() as connection:
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                assert self.committed <= transfers_in(connection) <= self.committed | self.unknown
        cluster.settle()
        snapshots = sorted(self.snapshots)
        for snapshot in snapshots[:: 1 + len(snapshots) // 10]:
            savings = {account: balance for account, balance in self.snapshots[snapshot].items() if account % 2}
            for layout in LAYOUTS:
                query = "SELECT account, balance FROM savings"
                assert dict(eventually(lambda: cluster.sql(query, snapshot=snapshot, layout=layout))) == savings
        cluster.verify()


def send_in_pipeline(connection, statements):
    try:
        with connection.pipeline():
            for statement in statements:
                connection.execute(statement)
    except psycopg.OperationalError as error:
        # psycopg can raise an error of its own over one that came at the Sync, as it does with PostgreSQL.
        raise error.__context__ if getattr(error.__context__, "sqlstate", None) else error from None


def assert_total(connection, source):
    [(balances, entries)] = connection.execute(TOTAL.format(source))
    assert (balances, entries or 0) == (ACCOUNTS * OPENING, 0), f"with {source}"


def transfers_in(connection):
    """At the connection's snapshot, where the ledger must explain every balance."""
    entries = connection.execute("SELECT transfer, account, amount FROM ledger").fetchall()
    balances = dict.fromkeys(range(ACCOUNTS), OPENING)
    for _, account, amount in entries:
        balances[account] += amount
    assert sorted(connection.execute(BALANCES)) == sorted(balances.items())
    assert_total(connection, "days")
    counts = collections.Counter(transfer for transfer, _, _ in entries)
    assert set(counts.values()) <= {2}
    return set(counts)


@pytest.mark.parametrize("setup", ["", SMALL_BUFFER], ids=["buffered", "staged"])
def test_read_committed_transfers_get_no_error_without_faults(cluster, setup):
    bank = Bank(cluster)
    with bank.clients(cluster, lambda error: False, setup) as clients:
        clients.advance(20)
    bank.assert_sound(cluster)


@pytest.mark.parametrize("level", ["repeatable read", "serializable"])
def test_stricter_levels_get_only_conflicts(cluster, level):
    bank = Bank(cluster)
    with bank.clients(cluster, lambda error: error.sqlstate == "40001", f"SET default_transaction_isolation = '{level}'") as clients:
        clients.advance(15)
    bank.assert_sound(cluster)


@pytest.mark.parametrize("setup", ["", SMALL_BUFFER], ids=["buffered", "staged"])
@pytest.mark.parametrize("fault", [workloads.killed, workloads.paused, workloads.wiped, workloads.all_killed])
def test_the_sum_is_constant_while_nodes_fail(cluster, fault, setup):
    bank = Bank(cluster)
    with bank.clients(cluster, workloads.is_conflict_or_fault, setup) as clients:
        workloads.strike_leader_and_follower(cluster, clients, fault)
    bank.assert_sound(cluster)


@pytest.mark.parametrize("seed", range(2))
def test_a_commit_whose_coordinator_is_killed_is_whole_or_absent(cluster, seed):
    bank, draw = Bank(cluster), random.Random(seed)

    def begin(connection):
        transfer, statements = bank.statements(draw)
        connection.execute("; ".join(["BEGIN", *statements]))
        return transfer

    def time_a_commit(node):
        with contextlib.closing(node.connect()) as connection:
            transfer, began = begin(connection), time.monotonic()
            bank.unknown.add(transfer)
            connection.execute("COMMIT")
        bank.committed.add(transfer)
        return time.monotonic() - began

    for node in cluster.nodes * 2:
        duration = eventually(lambda: time_a_commit(node))
        with contextlib.closing(node.connect()) as connection:
            bank.unknown.add(begin(connection))
            connection.pgconn.send_query(b"COMMIT")
            time.sleep(draw.uniform(0, duration))
            node.kill()
        with cluster.connect() as connection:
            eventually(lambda: assert_total(connection, "savings"))
        node.start()
        workloads.until_whole(cluster)
    bank.assert_sound(cluster)


def test_each_backup_among_transfers_restores_the_sum(cluster, up, tmp_path):
    bank, saved = Bank(cluster), {}
    with bank.clients(cluster, lambda error: False) as clients:
        for place in tmp_path / "first", tmp_path / "second", tmp_path / "third":
            clients.advance(3)
            saved[place] = set(bank.committed)
            backup(cluster, place)
    for place, earlier in saved.items():
        restore(target := up(1), place)
        with target.connect() as connection:
            assert earlier <= transfers_in(connection) <= bank.committed
        target.close()

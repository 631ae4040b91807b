"""`trefoil migrate` copies tables from a running cluster, which is of TREFOIL_SOURCE_BIN if that is set."""

import json
from datetime import UTC, datetime, timedelta

import pytest

from harness import PATIENCE, command, wait_until
from harness.steps.migrate import DAY, ODD, contents, fill, migrate, start_as_source, write


def definitions(cluster):
    passing = ["created", "partitions", "claimed_partitions"]
    tables = cluster.sql("SELECT * FROM system.tables ORDER BY table_name")
    return [{name: it for name, it in table._asdict().items() if name not in passing} for table in tables]


@pytest.fixture
def source(unstarted):
    return start_as_source(unstarted(1))


def test_tables_arrive_with_their_options_and_every_bit(source, cluster):
    assert "verified 6 rows of 3 tables" in migrate(fill(source), cluster).stdout
    assert contents(cluster) == contents(source)
    for old, new in zip(definitions(source), definitions(cluster), strict=True):
        assert old.items() <= new.items()
    cluster.verify()


def test_a_second_run_copies_only_what_has_changed_and_reports_what_differs(source, up):
    migrate(fill(source), target := up(1), "untagged")
    write(source, "untagged", [(source.value("SELECT time FROM untagged WHERE n = 1"), 7)])
    [report] = json.loads(migrate(source, target, "untagged", "--json").stdout)["tables"].values()
    assert (report["copied"], report["already_there"]) == (1, 2)
    assert contents(target, ["untagged"]) == contents(source, ["untagged"]) and len(definitions(target)) == 1

    write(target, "untagged", [(datetime.now(UTC), 99)])
    target.sql("CREATE TABLE empty (time timestamptz PRIMARY KEY, k text)")
    failed = migrate(source, target, check=False)
    assert failed.returncode != 0 and "ok:" not in failed.stdout
    assert "the 2 that are there differ" in failed.stderr and "another key" in failed.stderr
    assert contents(target, [ODD]) == contents(source, [ODD]) and target.value("SELECT count(*) FROM untagged") == 4


def test_a_second_run_touches_no_row_beside_those_that_have_changed(source, up):
    source.sql("CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (shards = 1)")
    start = datetime(2026, 1, 1, tzinfo=UTC)
    later = start + timedelta(seconds=1)
    write(source, "t", [(time, k, 0) for time in (start, later) for k in (0, 1)])
    migrate(source, target := up(1))
    write(source, "t", [(start, 0, 5), (later, 1, 5)])
    with target.connect() as client:
        client.execute("BEGIN")
        client.execute("UPDATE t SET v = 9 WHERE time = %s AND k = 1", [start])
        migrate(source, target)
        client.execute("COMMIT")
    assert target.sql("SELECT v FROM t ORDER BY time, k") == [(5,), (9,), (0,), (5,)]


def test_a_run_that_is_killed_is_resumed_and_one_outlives_a_nodes_crash(source, cluster, tmp_path):
    create = "CREATE TABLE t (time timestamptz, k int, note text, PRIMARY KEY (time, k))"
    source.sql(create)
    cluster.sql(create + " WITH (shards = 2)")
    start = datetime(2026, 1, 1, tzinfo=UTC)
    write(source, "t", ((start + max(0, k % 100 - 80) * DAY, k, "x" * 1000) for k in range(25_000)))

    def days():
        return cluster.value("SELECT count(DISTINCT time) FROM t")

    def begin(more_days):
        wanted = days() + more_days
        flags = ["--from", source.url, "--url", cluster.node(2).url, "--jobs", 1]
        cluster.processes.append(running := command.spawn("migrate", *flags, output=tmp_path / "output"))
        wait_until(lambda: running.poll() == 0 or days() >= wanted, "rows arrive")
        return running

    begin(1).kill()
    # The killed run's last batch may yet bring one day, so only a second shows that this run has connected.
    running = begin(2)
    cluster.node(2).kill()
    cluster.node(2).start()
    assert running.wait(3 * PATIENCE) == 0, (tmp_path / "output").read_text()
    assert contents(cluster, ["t"]) == contents(source, ["t"])


def test_rows_past_the_targets_retention_are_named_and_come_once_it_is_raised(source, up):
    (target := up(1)).sql("CREATE TABLE untagged (time timestamptz PRIMARY KEY, n int) WITH (retention = '36 hours')")
    assert "not carried: 1 row of untagged" in migrate(fill(source), target).stdout
    assert target.sql("SELECT n FROM untagged ORDER BY n") == [(0,), (1,)]
    target.sql("ALTER TABLE untagged RESET (retention)")
    assert "row of untagged" not in migrate(source, target).stdout
    assert contents(target) == contents(source)


def test_every_option_is_carried_and_users_and_the_trash_are_named(up):
    source, target = up(1, secure=True, keep_free="0"), up(1)
    source.sql(
        """CREATE TABLE t (time timestamptz, a text, b text, PRIMARY KEY (time, a, b))
           WITH (layouts = '"By a" (a)', grains = '"By a" = 1500 milliseconds', shard_by = 'a', split_by = 'b',
                 trash_retention = '3 days');
           CREATE TABLE gone (time timestamptz PRIMARY KEY); INSERT INTO gone VALUES (now());
           CREATE USER anna PASSWORD 'only-for-this-test' IN ROLE writer"""
    )
    source.sql("DROP TABLE gone")
    users, trash = json.loads(migrate(source, target, "--json").stdout)["not_carried"]
    assert users.endswith(": anna (writer)") and trash.endswith(": gone")
    [table] = definitions(target)
    assert [table] == definitions(source) and None not in [table["grains"], table["trash_retention_seconds"]]


def test_a_cluster_does_not_pass_for_its_own_copy(source):
    failed = migrate(fill(source), source, check=False)
    assert failed.returncode != 0 and "--url" in failed.stderr


def test_a_name_that_begins_like_the_schema_is_another_table(source, up):
    for name in ['"public.t"', "t"]:
        source.sql(f"CREATE TABLE {name} (time timestamptz PRIMARY KEY)")
    migrate(source, target := up(1))
    assert [it["table_name"] for it in definitions(target)] == ["public.t", "t"]


def test_what_is_beyond_a_table_of_readings_is_carried_or_named(up):
    source, target = up(1), up(1)
    keyless = "CREATE TABLE keyless (n int)"
    source.sql(
        f"""CREATE TABLE r (time timestamptz PRIMARY KEY, n int NOT NULL DEFAULT 3, s varchar(2))
               WITH (max_ahead = '30 days');
           INSERT INTO r VALUES (now() + interval '9 days'); CREATE VIEW v AS TABLE r;
           COMMENT ON COLUMN r.n IS 'n'; {keyless}; INSERT INTO keyless VALUES (1);
           CREATE SCHEMA work; CREATE TABLE work.r (time timestamptz PRIMARY KEY);
           CREATE TABLE ordinary (k int PRIMARY KEY); INSERT INTO ordinary VALUES (1)"""
    )
    target.sql(keyless)
    done = migrate(source, target, "--json", check=False)
    assert json.loads(done.stdout)["not_carried"] == [
        "schemas, with their owners and grants: work",
        "views: public.v",
        "the comments on: r",
        "NOT NULL of the column n in r",
        "DEFAULT 3 of the column n in r",
    ]
    assert done.returncode != 0 and done.stderr.count("move this one with a backup") == 3
    assert target.sql("TABLE r") == source.sql("TABLE r") and target.sql("TABLE keyless") == []

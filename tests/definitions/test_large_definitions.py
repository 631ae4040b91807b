"""Definitions take the catalog about the room of their text, and their sum has a limit."""

import psycopg
import pytest

from harness import container
from harness.steps.backup import backup, restore


def test_comments_on_a_wide_table_take_the_room_of_their_text(small):
    small.sql(f"CREATE TABLE wide (time timestamptz PRIMARY KEY, {', '.join(f'c{i} float8' for i in range(250))})")
    with small.connect() as connection:
        for i in range(250):
            connection.execute(f"COMMENT ON COLUMN wide.c{i} IS '{f'{i:4}' * 2000}'")
    assert small.value("SELECT col_description('wide'::regclass, 251)") == " 249" * 2000
    assert small.value("SELECT count(*) FROM wide") == 0
    container.check_peaks(small)


def test_definitions_beyond_the_nodes_room_are_refused_and_can_be_taken_back(small):
    def create(number):
        small.sql(f"CREATE OR REPLACE VIEW v{number} AS SELECT '{'x' * 200_000}' AS text")

    small.sql("CREATE TABLE t (k int); CREATE USER ann; GRANT SELECT ON t TO ann")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="definitions of all tables and views"):
        for number in range(50):
            create(number)
    assert small.value("SELECT length(text) FROM v0") == 200_000
    small.sql("REVOKE SELECT ON t FROM ann")
    small.sql("DROP VIEW v0, v1")
    small.sql("PURGE TRASH")
    create(number)


def test_a_cluster_that_has_outgrown_the_limit_by_itself_has_backups_that_fit_its_like(up, tmp_path):
    old, new = (up(1, memory=container.MEMORY) for _ in range(2))
    old.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int) WITH (shards = 1, time_window = '1 day')")
    old.sql("""CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous)
        AS SELECT time_bucket('1 hour', time) AS hour, sum(v) FROM t GROUP BY 1""")
    views = 0
    for size in 200_000, 20_000, 2000, 200:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            while True:
                old.sql(f"CREATE VIEW v{views} AS SELECT '{'x' * size}' AS text")
                views += 1
    old.sql("INSERT INTO t SELECT now() - g * interval '2 days', 1 FROM generate_series(1, 60) g")
    old.sql("CALL refresh_continuous_aggregate('hourly', NULL, NULL)")
    backup(old, tmp_path / "place")
    restore(new, tmp_path / "place")
    assert new.value("SELECT sum(sum) FROM hourly") == 60 and new.value(f"SELECT length(text) FROM v{views - 1}") >= 200

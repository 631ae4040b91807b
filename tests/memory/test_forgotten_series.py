"""The keys of deleted rows give their room back."""

import time

import psycopg
import pytest

from harness import eventually, faketime, wait_until


def test_a_table_that_was_emptied_takes_new_keys_again(small):
    small.sql("CREATE TABLE jobs (id text PRIMARY KEY, v int)")
    small.sql("INSERT INTO jobs VALUES ('stays', 0)")

    def load(number):
        small.sql(f"INSERT INTO jobs SELECT repeat(md5('{number} ' || n), 8), 1 FROM generate_series(1, 50000) n")

    with pytest.raises(psycopg.errors.OutOfMemory, match="no room for more series"):
        for number in range(10):
            load(number)
            small.sql("DELETE FROM jobs WHERE id < 'g'")

    # Snapshots see the deleted rows for a quarter of an hour. Stamps count an outage only if it is short.
    small.sql("CHECKPOINT")
    for minutes in range(4, 24, 4):
        small.node(1).kill()
        small.node(1).start(env=faketime.env(f"+{minutes}m"))
        wait_until(lambda: small.value("SELECT extract(epoch FROM now())") > time.time() + 60 * minutes - 30, "the time has moved")
        eventually(lambda: small.sql(f"COMMENT ON TABLE jobs IS 'after {minutes} minutes'"))

    def has_forgotten():
        small.sql("UPDATE jobs SET v = v + 1")
        small.sql("CHECKPOINT")
        return [replica.series for replica in small.replicas("jobs")] == [1]

    wait_until(has_forgotten, "only one series is left")
    load(number)
    assert eventually(lambda: small.sql("SELECT count(*), max(id) FROM jobs")) == [(50_001, "stays")]
    small.verify()

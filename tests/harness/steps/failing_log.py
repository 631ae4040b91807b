"""Steps of `disks/test_failing_log.py` that other tests share."""

from harness import eventually, readings


def one_partition(cluster, table):
    """Makes a table, and gives a function that writes so many rows of a thousand bytes to its one partition."""
    cluster.sql(f"CREATE TABLE {table} (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    insert = f"INSERT INTO {table} SELECT timestamptz '{readings.START}', i, repeat('x', 1000) || i"

    def write(rows):
        return eventually(lambda: cluster.sql(f"{insert} FROM generate_series(1, {rows}) AS g(i)"))

    write(1)
    cluster.settle()
    return write

"""Steps of `writes/test_large_writes.py` that other tests share."""

KEY = "time timestamptz, k int, PRIMARY KEY (time, k)"
NOTES = f"CREATE TABLE t ({KEY}, note text) WITH (shards = 1)"


def copy(node, target, text):
    with node.connect() as connection, connection.cursor().copy(f"COPY {target} FROM STDIN") as sink:
        sink.write(text)

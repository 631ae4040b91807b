"""Steps of `transactions/test_rollbacks.py` that other tests share."""

ROWS = [(1, 10), (2, 20), (3, 30)]
KINDS = {
    "keyed": "(k int PRIMARY KEY, v int)",
    "keyless": "(k int, v int)",
    "series": "(k int, v int, time timestamptz DEFAULT '2026-03-01Z', PRIMARY KEY (time, k))",
}
FILL = "INSERT INTO t (k, v) VALUES (1, 10), (2, 20), (3, 30)"
BULKY = "CREATE TABLE IF NOT EXISTS bulky (note text)"
#: No query can be shown so large a write while it waits.
SAVE_EARLY = ["INSERT INTO bulky SELECT repeat('x', 100000) || g FROM generate_series(1, 180) g", "SELECT count(*) FROM bulky"]


def rows(node):
    return node.sql("SELECT k, v FROM t ORDER BY k")


def put(*values):
    return f"INSERT INTO t (k, v) VALUES {', '.join(map(str, values))}"


LOOK = "SELECT k, v FROM t ORDER BY k, v"

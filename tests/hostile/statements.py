"""Examples of each kind of statement that has harmed a node. They read the table of `siege`."""


def series(count, name="g"):
    return f"generate_series(1, {count}) AS {name}(n)"


def nest(depth, form, inside):
    """`inside`, put in place of each `#` of `form`, `depth` times over."""
    for _ in range(depth):
        inside = form.replace("#", inside)
    return inside


def chain(length, step, first):
    """CTEs, each of which selects `step` from the one before, and then the last of them."""
    steps = (f"c{n + 1} AS (SELECT {step} AS x FROM c{n})" for n in range(length))
    return f"WITH c0 AS (SELECT {first} AS x FROM r), {', '.join(steps)} SELECT max(x) FROM c{length}"


def listed(count, item):
    return ", ".join(item.replace("#", str(n)) for n in range(count))


DEEP = {
    "intervals": "SELECT " + "interval " * 50_000 + "'1 day'",
    "array types": "SELECT NULL::int" + "[]" * 400_000,
    "sums": "SELECT 1" + " + 1" * 200_000,
    "unions": "SELECT 1" + " UNION SELECT 1" * 50_000,
}

SLOW_TO_PLAN = {
    "nested functions": f"SELECT {nest(40, 'greatest(#, 1.0)', 'v')} FROM r",
    "nested replace": "SELECT " + nest(30, "replace(#, 'a', 'b')", "k") + " FROM r",
    "nested between": f"SELECT {nest(30, '(# BETWEEN false AND true)', '(v > 1)')} FROM r",
    "backtracking parser": "SELECT " + nest(40, "position(#)", "1"),
    "many windows": f"SELECT {listed(2000, 'sum(v) OVER (ORDER BY v + #)')} FROM r",
    "doubling unions": "WITH t0 AS (SELECT 1), "
    + ", ".join(f"t{n + 1} AS (SELECT * FROM t{n} UNION ALL SELECT * FROM t{n})" for n in range(29))
    + " SELECT * FROM t29",
    "long chain of queries": chain(500, "x + 1", "v"),
    "spliced sums": chain(16, "x" + " + 1" * 160, "v"),
    "long list": f"SELECT count(*) FROM r WHERE v IN ({listed(50_000, 'v + #')})",
}

LARGE = {
    "cube": f"SELECT count(*) FROM r GROUP BY CUBE ({listed(26, 'v + #')})",
    "doubling text": chain(40, "concat(x, x)", "k"),
    "array of everything": f"SELECT cardinality(array_agg(n)) FROM {series(10**10)}",
    "array on every row": f"SELECT max(a[n]) FROM (SELECT array_agg(n) AS a FROM {series(200_000)}) AS s, "
    + series(10_000, "h"),
    "text on every row": f"SELECT max(substr(a || n, n, 1)) FROM (SELECT string_agg(n::text, ',') AS a "
    f"FROM {series(200_000)}) AS s, {series(10_000, 'h')}",
    "constant on every stored row": f"SELECT max(length(k || '{'x' * 900_000}' || k)) FROM r",
    "large answer": f"SELECT k || '{'x' * 900_000}' FROM r",
}

ENDLESS = {
    "join by an inequality": f"SELECT count(*) FROM {series(10**6, 'a')} JOIN {series(10**6, 'b')} ON a.n + b.n < 0",
    "join of stored rows": f"SELECT count(*) FROM r a JOIN r b ON a.k = b.k AND {nest(30, 'sin(#)', 'a.v + b.v')} > 2",
    "recursion": "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT count(*) FROM t",
    "running median": f"SELECT max(m) FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY b.n) AS m "
    f"FROM {series(10**5, 'a')} JOIN {series(10**5, 'b')} ON b.n <= a.n GROUP BY a.n) AS s",
    "pattern for each stored row": r"SELECT count(*) FROM r WHERE k ~ ('\w{100}' || v)",
    "one long call": "SELECT repeat('a', 1000000) LIKE repeat('%a_', 3000) || 'b'",
}

#: These ask for much in the node itself, and not in a worker.
BEHIND_THE_WORKER = {
    "one value in many rows": "INSERT INTO notes VALUES "
    + listed(5000, "(now(), 'k#', 1, repeat('x', 1000000))"),
    "many long values": "INSERT INTO notes VALUES " + listed(20_000, "(now(), 'k', 1, repeat('#', 50000))"),
    "many system tables": "SELECT max(sql) FROM ("
    + " UNION ALL ".join(["SELECT sql FROM system.queries"] * 300)
    + ") AS s",
    "many scans": "SELECT count(DISTINCT k) FROM (" + " UNION ALL ".join(["SELECT k || v AS k FROM r"] * 300) + ") AS s",
}

KINDS = {"deep": DEEP, "slow_to_plan": SLOW_TO_PLAN, "large": LARGE, "endless": ENDLESS, "behind": BEHIND_THE_WORKER}

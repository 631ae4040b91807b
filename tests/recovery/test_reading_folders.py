"""`trefoil inspect` shows every row that a disk holds, as SQL would, or fails."""

import json
import shutil
from contextlib import closing

from harness import trefoil, wait_until
from harness.steps.corruption import flip


def inspected(path, table):
    done = trefoil("inspect", path, "--json", "--rows", "all")
    return [file for file in json.loads(done.stdout) if file["table"] == table]


def saved_rows(files):
    live = [(file, row) for file in files for row in file["stored_rows"] if not row["replaced_at"]]
    return [dict(zip(file["columns"], row["cells"], strict=True)) for file, row in live]


def changes(files):
    return [change for file in files for change in file.get("changes", [])]


def named(change, kind):
    return dict(zip(change["columns"], change[kind], strict=True))


def test_rows_have_the_present_names_and_types_of_their_columns(node, tmp_path):
    for statement in [
        "CREATE TABLE old (time timestamptz, k text, kw int, a int, b int, day date, seen timestamptz, "
        "PRIMARY KEY (time, k))",
        "INSERT INTO old VALUES ('2020-01-01', 'x', 9999, 1, 2, 'infinity', '2020-02-03 04:05:06.5+00')",
        "ALTER TABLE old ADD blade text PRIMARY KEY",
        "ALTER TABLE old ALTER kw TYPE bigint",
        "UPDATE old SET kw = 1500",
        "INSERT INTO old (time, k, blade, kw, day) VALUES ('2020-01-01', 'x', 'B', 1400, '2021-03-04')",
        "INSERT INTO old (time, k, blade) VALUES ('2020-01-01', 'gone', 'B')",
        "DELETE FROM old WHERE k = 'gone'",
        "CHECKPOINT",
        "ALTER TABLE old RENAME a TO c",
        "ALTER TABLE old RENAME b TO a",
        "ALTER TABLE old RENAME TO t",
    ]:
        node.sql(statement)
    data = node.node(1).data
    rows = wait_until(lambda: saved_rows(inspected(data / "replicas", "t")), "the last name is on the disk")
    columns = ["k", "blade", "kw", "a", "c", "day", "seen"]
    assert sorted([row[it] for it in columns] for row in rows) == [
        ["x", "", "1500", "2", "1", "infinity", "2020-02-03 04:05:06.5+00"],
        ["x", "B", "1400", None, None, "2021-03-04", None],
    ]
    assert {row["hidden column 3 (kw)"] for row in rows} == {"9999", None}

    node.stop()
    shutil.copytree(data / "replicas", tmp_path / "alone")
    rows = saved_rows(inspected(tmp_path / "alone", "old"))
    assert len(rows) == 2 and not any("kw" in row for row in rows)


def test_packs_staged_parts_and_the_log_are_read_and_damage_to_each_is_a_failure(node):
    data = node.node(1).data
    node.sql("CREATE TABLE t (time timestamptz, site int, sensor int, v float8, w int, PRIMARY KEY (time, site, sensor))")
    node.sql("CREATE TABLE u (k int PRIMARY KEY, v float8, w int)")
    node.sql("INSERT INTO u VALUES (-1, 1, 1), (-2, 2, 2), (-3, 3, 3)")
    with closing(node.connect()) as undecided, closing(node.connect()) as undone:
        for connection, mark in [(undecided, 7), (undone, 8)]:
            connection.execute("BEGIN")
            connection.execute(f"INSERT INTO u VALUES ({mark}, 0, {mark})")
            connection.execute("SELECT count(*) FROM u")
        node.sql("CHECKPOINT")
        node.sql(
            "INSERT INTO t SELECT date_trunc('hour', now()) - g * interval '1 second', s, k, g + k, 0 "
            "FROM generate_series(1, 30) g, generate_series(1, 50) s, generate_series(1, 50) k ORDER BY 1, 2, 3"
        )
        flushed = "SELECT bool_and(flushed_index = applied_index) FROM system.replicas"
        wait_until(lambda: node.value(flushed), "the rows are in files")
        # The files are put back, so that what follows is only in the log, whenever the node flushes.
        shutil.copytree(data / "replicas", data.parent / "flushed")
        [before] = node.replicas("u")
        undone.execute("ROLLBACK")
        wait_until(lambda: node.replicas("u")[0].applied_index > before.applied_index, "the rollback is logged")
        node.sql("UPDATE u SET w = 5 WHERE k = -1")
        node.sql("DELETE FROM u WHERE w = 2")
        node.sql("DELETE FROM t WHERE site = 3")
        node.sql("INSERT INTO u VALUES (9, 0.125, 9)")
        node.kill(node.nodes)
    shutil.rmtree(data / "replicas")
    (data.parent / "flushed").rename(data / "replicas")

    assert len(saved_rows(inspected(data, "t"))) == 75_000
    files = inspected(data, "u")
    assert sorted(row["k"] for row in saved_rows(files)) == ["-1", "-2", "-3"]
    found = changes(files)
    assert [named(it["undecided"], "row")["w"] for it in found if "undecided" in it] == ["7"]
    assert [named(it["rolled_back"], "row")["w"] for it in found if "rolled_back" in it] == ["8"]
    assert [named(it, "row")["v"] for it in found if "row" in it] == ["0.125"]
    [update] = [named(it, "update") for it in found if "update" in it]
    assert (update["k"], update["w"], update.get("v", "1.0")) == ("-1", "5", "1.0")
    assert [named(it, "deleted_row")["k"] for it in found if "deleted_row" in it] == ["-2"]
    [deletion] = [it["deletion"] for it in changes(inspected(data, "t")) if "deletion" in it]
    assert deletion[-1] == {"column": "site", "ranges": [{">=": "3", "<=": "3"}]}

    [pack], [staged] = data.glob("replicas/*/*.pack"), data.glob("replicas/*/*.staged")
    flip(pack, 0.9), flip(staged, 0.9)
    (data / "set-aside").mkdir(exist_ok=True)
    (data / "set-aside/5-6-0.tail").write_bytes(b"cut")
    done = trefoil("inspect", data, "--json", "--rows", "all", check=False)
    assert done.returncode == 1 and all(name in done.stderr for name in [pack.name, staged.name, "5-6-0.tail"])
    assert len(saved_rows(json.loads(done.stdout))) == 75_003

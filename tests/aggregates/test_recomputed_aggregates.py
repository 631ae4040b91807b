"""`COMPUTE FROM` says which table gives an aggregate's buckets, and from when on."""

import pytest

from harness import trefoil
from harness.steps.final_buckets import (
    DAYS,
    LATE,
    READINGS,
    assert_live,
    assert_refused,
    create,
    expire,
    refreshed,
    rows,
    run,
    states,
)

SWAP = ["DROP TABLE r CASCADE", "ALTER TABLE r2 RENAME TO r", "RESTORE TABLE daily"]
NEW = READINGS.replace("TABLE r", "TABLE r2")


def compute(since, query=None):
    return f"ALTER MATERIALIZED VIEW daily COMPUTE FROM {since}" + (f" AS {query}" if query else "")


@pytest.mark.parametrize("purge", [[], ["PURGE TRASH"]], ids=["old table in the trash", "old table purged"])
def test_a_new_table_gives_the_buckets_from_the_time_on_and_no_earlier_one(db, purge):
    before = create(db)
    [(day,)] = rows(db, "SELECT time_bucket('1 day', now() - interval '4 days')")
    run(db, f"{NEW} WITH (time_window = '12 hours')", "INSERT INTO r2 SELECT time, turbine, -kw FROM r WHERE turbine = 'T1'", *SWAP, *purge)
    db.execute(compute(f"timestamptz '{day}' + interval '1 hour'", DAYS))

    def wanted():
        return [row for row in before if row[0] < day] + [row for row in rows(db, DAYS) if row[0] >= day]

    assert rows(db) == refreshed(db) == wanted()
    assert_refused(db, LATE)
    run(db, LATE.replace("6 days", "3 days"), "INSERT INTO r VALUES (now(), 'T3', 1)")
    assert rows(db) == refreshed(db) == wanted()
    assert_refused(db, "DROP TABLE r", "2BP01")
    # The old table is no longer its own.
    run(db, *([] if purge else ["RESTORE TABLE r AS old", "DELETE FROM old", "DROP TABLE old"]))
    assert rows(db) == wanted()


def test_the_query_names_the_table_and_its_columns(db):
    create(db)
    db.execute("CREATE TABLE other (power float8, spare int, unit text, at timestamptz, PRIMARY KEY (unit, at))")
    run(db, "INSERT INTO other SELECT 2 * kw, 0, turbine, time FROM r", "ALTER MATERIALIZED VIEW daily RENAME total TO energy")
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    query = "SELECT time_bucket('1 day', at), unit, count(*), sum(power) FROM other GROUP BY 1, 2"
    db.execute(compute("'2000-01-01'", query))
    assert rows(db) == refreshed(db) == rows(db, query)
    assert [column.name for column in db.execute("TABLE daily").description] == ["day", "turbine", "n", "energy"]


def test_restoring_a_table_undoes_a_mistake_in_its_aggregate(db, node, tmp_path):
    before = create(db)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    db.execute("UPDATE r SET kw = 0")
    assert refreshed(db) != before
    db.execute("DROP TABLE r CASCADE")
    trefoil("restore", tmp_path / "backups", "--url", node.url, "--table", "r")
    run(db, "RESTORE TABLE daily", compute("now() - interval '1 year'", DAYS))
    assert rows(db) == before
    assert_live(db)


def test_an_aggregate_from_a_backup_follows_its_own_windows_that_have_come_back(db, node, tmp_path):
    before = create(db)
    expire(db)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, "ALTER TABLE r RESET (retention)", "UPDATE r SET kw = 0", "DROP MATERIALIZED VIEW daily")
    trefoil("restore", tmp_path / "backups", "--url", node.url, "--table", "daily")
    assert (rows(db), states(db)) == (before, {"final"})
    db.execute(compute("'2000-01-01'", DAYS))
    assert rows(db) == rows(db, DAYS)
    assert_live(db)


def test_outdated_rows_are_put_back_as_the_manual_says(db):
    before = create(db)
    expire(db)
    run(db, "DELETE FROM r WHERE turbine = 'T2'", "RESTORE WINDOWS OF r AS old", "DELETE FROM old WHERE turbine = 'T2'")
    assert_refused(db, compute("'2000-01-01'"))
    db.execute("ALTER TABLE r SET (retention = '1 year')")
    assert_refused(db, "INSERT INTO r TABLE old")
    run(db, compute("'2000-01-01'"), "INSERT INTO r TABLE old", "PURGE TRASH OF r")
    assert rows(db) == refreshed(db) == [row for row in before if row[1] == "T1"]
    assert_live(db)


def test_it_is_seen_by_its_transaction_and_undone_by_a_rollback(db):
    before = create(db)
    run(db, NEW, LATE.replace("INTO r", "INTO r2"), *SWAP, "BEGIN", compute("'2000-01-01'", DAYS))
    assert rows(db) == rows(db, DAYS)
    db.execute("ROLLBACK")
    assert rows(db) == before


@pytest.mark.parametrize(
    ("table", "query", "code"),
    [
        (NEW, DAYS.replace("1 day", "2 days"), "42P16"),
        (NEW, DAYS.replace("sum(kw)", "sum(kw)::numeric"), "42P16"),
        (NEW, DAYS.replace(", sum(kw) AS total", ""), "42P16"),
        (NEW, DAYS.replace(" FROM", ", max(kw) FROM"), "42P16"),
        (NEW.replace("(time, turbine)", "(time)"), DAYS, "42P16"),
        (NEW, "SELECT 1", "0A000"),
        (NEW, None, "55000"),
    ],
    ids=["buckets", "type", "fewer columns", "more columns", "a tag that may be null", "no aggregate", "no query"],
)
def test_a_query_that_does_not_fit_the_stored_rows_is_refused(db, table, query, code):
    before = create(db)
    run(db, table, *SWAP)
    assert_refused(db, compute("'2000-01-01'", query), code)
    assert rows(db) == before


def test_so_is_any_query_while_it_has_its_table_and_a_time_that_is_none(db):
    create(db)
    for statement, code in [(compute("now()", DAYS), "55000"), (compute("NULL"), "22023"), (compute(""), "42601"), (compute("'soon'"), "22007")]:
        assert_refused(db, statement, code)
    assert_refused(db, compute("now()").replace("daily", "r"), "42809")
    assert_live(db)

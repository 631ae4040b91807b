"""The defaults that 0.2.0 stored mean the same to every writer, and `status` lists those that it had to guess at."""

from datetime import UTC, date, datetime

from harness.steps.old_defaults import upgraded

LOOSE = {
    "cast_ timestamptz": "CAST('2026-01-01' AS timestamptz)",
    "either timestamptz": "coalesce(NULL::timestamptz, '2026-01-01 00:00')",
    "sum_ timestamptz": "timestamptz '2025-12-31' + interval '24 hours'",
    "day date": "date '02/03/2026' + 0",
}
FIRM = "zoned timestamptz DEFAULT '2026-01-01 00:00+00', note text DEFAULT '2026-01-01', today date DEFAULT current_date + interval '0 days'"


def listed(cluster):
    return [it.message for it in cluster.sql("SELECT message FROM system.problems WHERE kind = 'old_literal_time'")]


def test_an_old_default_means_one_time_in_every_zone(up):
    columns = ", ".join(f"{column} DEFAULT {default}" for column, default in LOOSE.items())
    cluster = upgraded(up, f"CREATE TABLE t (k int PRIMARY KEY, {columns}, {FIRM})")
    names = [it.split()[0] for it in LOOSE]
    for k, zone in enumerate(["UTC", "Pacific/Kiritimati", "Etc/GMT+12"]):
        with cluster.connect() as db:
            db.execute(f"SET TIME ZONE '{zone}'; SET datestyle = 'ISO, DMY'")
            db.execute(f"INSERT INTO t (k) VALUES ({k}), ({k + 10})")
            db.execute(f"UPDATE t SET {', '.join(f'{it} = DEFAULT' for it in names)} WHERE k = {k}")
    new_year = datetime(2026, 1, 1, tzinfo=UTC)
    assert cluster.sql(f"SELECT DISTINCT {', '.join(names)} FROM t") == [(new_year, new_year, new_year, date(2026, 2, 3))]
    # What reads the clock still follows its writer's zone, as in PostgreSQL.
    assert cluster.value("SELECT count(DISTINCT today) FROM t WHERE k IN (1, 2)") == 2

    [warning] = listed(cluster)
    assert f"of {', '.join(names)} in table" in warning
    for name, default in zip(names, LOOSE.values(), strict=True):
        cluster.sql(f"ALTER TABLE t ALTER {name} SET DEFAULT {default}")
    assert not listed(cluster)


def test_an_old_view_whose_literal_reads_the_clock_is_listed(up):
    cluster = upgraded(up, "CREATE VIEW v AS SELECT 'today'::date AS day", "CREATE VIEW w AS SELECT 'a' AS day")
    [warning] = listed(cluster)
    assert 'view "v"' in warning
    cluster.sql("CREATE OR REPLACE VIEW v AS SELECT current_date AS day")
    assert not listed(cluster)

"""When a command or a statement says that it has saved something, that is there, and is what was sent."""

import contextlib
import socket
import threading
from datetime import UTC, datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest

from harness import Postgres, ports
from harness.steps.backup_safety import add, backup, listed, with_table
from harness.steps.migrate_postgres import migrate
from harness.steps.reported_saves import load


def test_a_backup_exists_although_the_clusters_last_was_given_up_beside_anothers(up, tmp_path):
    other, cluster, place = with_table(up(nodes=1)), with_table(up(nodes=1)), tmp_path / "place"
    backup(other, place)
    for night in range(4):
        add(cluster, 1000 + night)
        name = backup(cluster, place, "--keep", 1)["backup"]
    (place / "backups" / name).unlink()
    assert backup(cluster, place)["backup"] in [it["backup"] for it in listed(place)]


def test_migrate_fails_if_one_range_replaces_rows_of_another(shared_cluster):
    columns = "received timestamptz, measured timestamptz, meter int"
    shared_cluster.sql(f"CREATE TABLE metered ({columns}, PRIMARY KEY (measured, meter))")
    with ports.claim() as port, Postgres(port) as source, source.connect() as connection:
        connection.execute(f"""CREATE UNLOGGED TABLE metered ({columns});
            INSERT INTO metered SELECT t, t, m FROM generate_series(1, 100) m,
                generate_series(timestamptz '2026-01-01', '2026-01-01 11:06:39', '1 second') t;
            INSERT INTO metered VALUES ('2026-01-09', '2026-01-01', 1);
            CREATE INDEX ON metered USING brin (received)""")
        done = migrate(source, shared_cluster, "--jobs", 1, "--overwrite", check=False)
    assert done.returncode != 0 and "4,000,001 rows were sent, but the 4,000,000" in done.stderr


@pytest.mark.parametrize("ty, value", [("smallint[]", "ARRAY[3, 40000]"), ("integer[]", "ARRAY[3000000000]")])
def test_an_array_that_could_not_be_read_is_not_saved(shared_cluster, ty, value):
    with shared_cluster.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE codes (codes {ty})")
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(f"INSERT INTO codes VALUES ({value})")
        assert connection.execute("TABLE codes").fetchall() == []


@pytest.mark.parametrize("table, mark", [("comma", ","), ("colon", ":"), ("unmarked", "")])
def test_a_fraction_of_a_second_may_follow_any_mark(shared_cluster, tmp_path, table, mark):
    (file := tmp_path / "log.csv").write_text(f"time;v\n2026-03-01 12:00:00{mark}075;1\n")
    assert load(shared_cluster, table, file, "--create", "--time-format", f"%F %T{mark}%f").returncode == 0
    assert shared_cluster.value(f"SELECT time FROM {table}").microsecond == 75_000


def test_a_parquet_text_of_digits_stays_a_text_and_tells_meters_apart(shared_cluster, tmp_path):
    for meter in ["1001", "1002"]:
        rows = {"time": [datetime(2026, 3, 1, tzinfo=UTC)], "meter": [meter], "kwh": [1.5]}
        parquet.write_table(pa.table(rows), file := tmp_path / f"{meter}.parquet")
        assert load(shared_cluster, "meters", file, "--create").returncode == 0
    assert shared_cluster.sql("SELECT meter FROM meters ORDER BY 1") == [("1001",), ("1002",)]


def test_in_order_refuses_a_repeated_time_that_it_cannot_follow(shared_cluster, tmp_path):
    shared_cluster.sql("CREATE TABLE alarms (raised timestamptz, code int)")
    (file := tmp_path / "alarms.csv").write_text("raised,code\n2026-10-25 02:30,1\n2026-10-25 02:30,2\n")
    done = load(shared_cluster, "alarms", file, "--time-zone", "Europe/Paris", "--repeated-hour", "in-order")
    assert 'line 2, column "raised": its time is ambiguous' in done.stderr
    assert shared_cluster.sql("TABLE alarms") == []


def relay_losing_the_first_copys_reply(listener, port):
    has_lost = threading.Event()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"COPY 2\0" in data and not has_lost.is_set():
                    has_lost.set()
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    with contextlib.suppress(OSError):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in (ends, ends[::-1]):
                threading.Thread(target=pump, args=way, daemon=True).start()


def load_losing_a_reply(cluster, table, file):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = (listener, cluster.node(1).port)
        threading.Thread(target=relay_losing_the_first_copys_reply, args=arguments, daemon=True).start()
        return load(cluster, table, file, url=f"postgres://trefoil@127.0.0.1:{listener.getsockname()[1]}/trefoil")


def test_a_batch_is_sent_again_if_a_constant_fills_its_key(shared_cluster, tmp_path):
    shared_cluster.sql("CREATE TABLE widened (time timestamptz PRIMARY KEY, v int)")
    shared_cluster.sql("ALTER TABLE widened ADD blade text PRIMARY KEY")
    (file := tmp_path / "narrow.csv").write_text("time,v\n2026-03-01,1\n2026-03-02,2\n")
    assert "saved 2 rows" in load_losing_a_reply(shared_cluster, "widened", file).stdout
    assert shared_cluster.value("SELECT count(*) FROM widened") == 2
    shared_cluster.sql("DROP TABLE widened")


def test_a_lost_reply_duplicates_no_row_whose_time_is_a_default(shared_cluster, tmp_path):
    shared_cluster.sql("CREATE TABLE timed (time timestamptz DEFAULT now(), tag text, v int, PRIMARY KEY (time, tag))")
    (file := tmp_path / "untimed.csv").write_text("tag,v\na,1\nb,2\n")
    done = load_losing_a_reply(shared_cluster, "timed", file)
    assert shared_cluster.value("SELECT count(*) FROM timed") == 2
    assert "may have been saved" in done.stderr and "may duplicate" in done.stderr

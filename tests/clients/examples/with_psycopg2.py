from datetime import UTC, datetime

import psycopg2
import psycopg2.extras

now = datetime.now(UTC)
with psycopg2.connect("postgresql://trefoil@127.0.0.1:5432/trefoil") as connection, connection.cursor() as cursor:
    rows = [(now, "north", "S001", "V90", f"T{n}", "psycopg2", n / 2) for n in range(100)]
    psycopg2.extras.execute_values(cursor, "INSERT INTO readings VALUES %s", rows)
    cursor.execute("SELECT count(*), max(value) FROM readings WHERE time >= %s AND sensor IN %s", (now, ("psycopg2",)))
    print(cursor.fetchone())

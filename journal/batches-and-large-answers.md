# Drivers' batches, and large answers

    trefoil up --nodes 3 --dir DIR --base-port 15000
    PYTHONPATH=tests target/venv/bin/python -m measure.clients 15000 300000

The figures are from three nodes and the client on one eight-core VM, in the `checked` profile, whose libraries are only lightly optimised.
Each is one run unless it says otherwise, and runs differ by a fifth.

## A batch of inserts

A driver sends a batch as one `INSERT` for each row, without waiting. Each was saved by itself, with its own fsync. Now the session
gathers consecutive ones into one write, and their replies wait in the connection's buffer until that is saved.

| rows a second | one write for each row | gathered | and without copying futures |
| --- | --- | --- | --- |
| JDBC | 868 | 36,000 and 35,000 | 32,000, 41,000 and 39,000 |
| pgx | 799 | 59,000 and 57,000 | 74,000 |
| psycopg | 887 | 77,000 and 72,000 | 64,000 |
| asyncpg | could not connect | 98,000 and 96,000 | 161,000 |

**JDBC misses the aim of 50,000.** As far as we know, its driver waits for the replies after about every 255 statements, to keep its socket
from filling, so each of those groups pays for a whole write. We did not confirm that on the wire. Its option `reWriteBatchedInserts` puts
many rows in a statement, and was not measured.

A profile of the node showed 27% of its time in `memmove`. The function that makes a request cancellable was an `async fn`, which keeps a future
that it is given twice, and requests are wrapped in it four deep. It is now a small future written by hand, and the rare steps of an insert
are on the heap. That helped the two drivers that the node was holding back, and made no clear difference to the other two.

We considered three other ways:

- Answering each `INSERT` at once and saving at `Sync`, as PostgreSQL does with its implicit transaction. A client could then read a success for rows
  that are never saved.
- Running the statements as concurrent writes. They could then be saved out of order, and the last row of a key must win.
- Refusing the whole batch when one row is bad. Drivers cut a batch where they like, so it would still not be all or nothing. The rows before
  the bad one are saved instead, as they always were, and the error now counts them.

## A large answer

800,000 rows of seven columns were reported to take 116 ms to find and 890 ms to send. Most of that is the client's.

| milliseconds, the best of five | before queries ran in workers | with workers, and the encoder that was dropped |
| --- | --- | --- |
| finding the rows (`EXPLAIN ANALYZE`) | 17 | 42 |
| reading the bytes without looking at them | 147 | 148 |
| libpq, which keeps the rows | 154 | 199 |
| psql, to `/dev/null` | 446 | 467 |
| psycopg's `fetchall` | 638 | 648 |

So the node sends about five million rows a second, and psql and psycopg take three to four times as long again. The node's profile was
flat: formatting floats took a tenth, writing lengths a tenth, and copying and reading strings the same again.

We tried two things and kept neither, since neither moved the 147 ms. The first wrote each different tag once for a batch, and did nothing at
all, because tags reach the encoder as plain strings and not as dictionaries. The second encoded a column at a time, copied short strings as
sixteen fixed bytes, and wrote decimals of up to three places without `ryu`. We did not find out what limits the bare read, which may be the
reader or the loopback. For an answer that must arrive faster, a client that makes no object for each value helps far more: ADBC, connectorx
or Flight SQL.

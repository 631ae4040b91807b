# The doors: PostgreSQL, Flight SQL, and one way to write

Three ways in (`INSERT`, `COPY`, Arrow) must give the same refusals, say truthfully what was saved, and
survive whatever a client sends. All figures are from a machine shared with other builds, at a load of
40 to 100 on 32 cores, so they are CPU time, and runs differ by up to a factor of two.

## What of pgwire we use

The plan was to write pgwire's handlers. Reading version 0.41.2 changed that:

- its decoders take a message's inner lengths on trust (`get_u16` and `split_to` on the socket's buffer), so
  a short `Bind` panics or reads into the next message;
- it decodes SQL with `from_utf8_lossy`, so an `INSERT` with a bad byte would save a different key;
- it buffers any message of up to 1 GiB before a handler sees it.

So pgwire encodes what we send and names the types, and the loop and the six decoders are ours. Owning the
loop also made `COPY` an ordinary `async fn`, which a cancel request or a time-out stops by dropping it.
That is why what a statement has saved is kept outside its future: the error is decided afterwards, in one
place, and "refused" cannot be said once a batch was handed over.

## Statements without a syntax tree

Queries go to `sqlparser`. The other statements are read from a small lexer, and `VALUES` is kept as its text
and walked again when needed. The same 10,000 rows through DataFusion's planner are over ten times dearer.

    trefoil up --nodes 1 --dir DIR --base-port 15000
    target/venv/bin/python tests/measure_doors.py 15000    # since replaced by measure/ways.py

| way in | million rows per CPU-second, three runs |
| --- | --- |
| Flight, dictionary tags | 16.1, 21.0, 12.7 |
| Flight, plain strings | 7.9, 8.8, 6.9 |
| `COPY` binary | 3.8, 6.7, 7.4 |
| `COPY` text | 3.0, 4.4, 4.1 |
| `COPY` csv | 3.0, 4.1, 4.9 |
| `COPY` csv, every tag quoted | 2.0, 3.2, 3.2 |
| `INSERT ... VALUES` | 0.3 (600,000 rows), 0.46, 0.38 |
| the same rows as `SELECT * FROM (VALUES ...)` | not run, 0.03, 0.03 |

This is the door alone: the socket, parsing, dictionary coding and checks, without the log. `INSERT` lexes its
text four times (to split, to check, to find expressions, to build). That could be halved, and was left because
no heavy writer should use it.

The extended protocol plans an unnamed statement at `Parse` and again at `Execute`. We expected that to double
a small panel's cost. Over 400 runs on one node it took 2.58 ms of CPU against 2.33 ms by the simple protocol
(4.65 against 3.07 in a noisier round), so it stays, and errors come at `Parse` as drivers expect.

## Memory for loads

A load does not announce its length. With one pool, loads that each hold part of it can wait for each other
until all time out. Reserving 64 MiB ahead would allow four loads at a time, however small. So a load reserves
as it grows, its first mebibyte from a pool that large loads cannot drain, and one load at a time may overdraw.

48 clients that each sent a `COPY` of 54 MiB at once were all read to the end, none refused, in 13 to 20 s.
The price is that an exhausted pool leaves about one load running. The budget is 256 MiB and a batch, yet the
node's resident memory rose by 0.97 GB, and by 0.46 GB with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0`: about
half is what the allocator keeps. 5,000 idle connections that had each run a query took 67 KB each.

## Two traps

**A cancelled upload looks complete.** tonic turns a client's `RST_STREAM(CANCEL)` into the ordinary end of the
request stream, so the rows received so far would be saved as a whole statement. The body is now wrapped, and
any error in it stays an error. Our first test of this cancelled by a deadline, and passed with the guard taken
out, probably because the server drops such a call by its own timer. The test now sends the reset itself, and without
the guard finds the extra row.

**tokio-postgres loses its place if a `COPY` fails at `Execute`.** Its next query failed with "unexpected
message". The table and its columns are now checked when the `COPY` is prepared.

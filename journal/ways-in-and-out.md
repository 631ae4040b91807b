# The ways in and out

Only the benchmark's way in had been tuned. [`tests/measure_ways.py`](../tests/measure_ways.py) now times them all, and checks the rows. Times are CPU of the nodes, their workers and any
`trefoil` command. The host had 32 cores and a load of 100 to 300, and two runs of one program differed by up to 1.5 times. So trust the shares of the profiles more than the totals.

## Out

A narrow row took 700 to 800 ns as text, of which the scan is 45. By samples, copying short pieces was 100 ns, spelling the time 100, wake-ups 90, hashing it for [a second run](../crates/query/src/sent.rs) 90,
the float 60, and checking each tag for UTF-8 and measuring it 80. Tags left the store as codes, became text in a projection that only picked columns, were coded again for the network, and became text again for the worker.

| change | what it took away, by the profile |
| --- | --- |
| A projection that only picks keeps codes, and so does an answer of 256 rows or more, up to the door. A dictionary's fields are made once. | the checks and the measuring, and most of the copying |
| Rows are hashed from a layout of fixed width, in which a tag is its dictionary's hash. | 90 ns became about 25 |
| A field is written in its place, by moves of a fixed length, and quoted afterwards if it needs that. | the scratch buffer, and a call of `memcpy` for each field |
| A timestamp keeps the date of the one before. | 100 ns became 27 |
| Zmij for Ryu; then short decimals by arithmetic on eight digits at once | 60 ns became 26; the second step was not profiled by itself |
| Flight cuts batches by their rows' bytes. | Its encoder counted a buffer that 125 columns shared 125 times, and sent one or two rows a message. |
| `export` asks for Arrow, on one thread. | turning rows back into columns, and a wake-up for each message |

Medians of three, in ns a row, of e671b24e and this version, run at the same time. Wide rows by Flight were not run on the old one, where they took about 100,000 ns.

| | narrow, before | after | wide, before | after |
| --- | --- | --- | --- | --- |
| SELECT text | 700 | 225 | 17,000 | 6,000 |
| SELECT binary | 275 | 142 | 5,500 | 4,167 |
| Flight | 238 | 171 | not run | 4,000 |
| COPY csv | 1,096 | 521 | 16,667 | 10,333 |
| COPY binary | 658 | 358 | 10,167 | 6,667 |
| HTTP csv | 467 | 162 | not run | 5,000 |
| HTTP json | 588 | 196 | not run | 6,833 |
| export csv | 1,240 | 537 | not run | 9,861 |
| export parquet | 1,257 | 384 | not run | 19,272 |

That is 2.1 times cheaper as a geometric mean, where the aim was 3, and narrow rows by Flight gained far less than the 5 that was wanted. `COPY` costs more than `SELECT` here, probably because this client reads it slowly, and so wakes the node more often.

What is left is the kernel's share of 100 bytes a row (about 50 ns here, since it zeroes each page of a socket's buffer), the scan, and the hash. That floor is about 130 ns for text, and 80 for Flight.

We first meant to spare a new query the trip through its worker. But once tags are codes, that trip is two copies of 36 bytes. We did not try sending the large pieces of `COPY` as one message: drivers rely on one row in each.

### A second round, which gained little

| change | share of its profile, before and after |
| --- | --- |
| `COPY (SELECT ...)` drops its brackets. With them it had no cached plan, so every export went through a worker. | the worker's 17%, and some of the node's |
| Neighbouring tags are one field for each run of a series, and a batch spells each time once. | 20% of narrow text; under 8% |
| Flight copies a tag once for a run, and doubles it. | 11% of narrow rows; 6% |
| The tags and nulls of a row share one cell of its hash. | 11% of the same; about 8% |
| Wide rows cross the network in parts of 512 KiB, and not of 4 MiB, which are reserved whole. | encoding and moving buffers, 32% of wide rows by Flight; under 10% |

Against 39a38d22, run at the same time on a host with a load of 250, narrow exports went from 525 to 429 ns a row as CSV, and from 487 to 318 as Parquet. The other narrow ways were within 7%, and
most wide ones 6 to 30% dearer, before the last change. But the benchmark does not fix whether the replica that is read lies on the node that is asked. With that fixed, and a load of 50, these are the medians of three:

| `SELECT`, ns a row, before and after | narrow, same node | another node | wide, same node | another node |
| --- | --- | --- | --- | --- |
| text | 233, 165 | 267, 238 | 5,167, 5,583 | 5,583, 5,500 |
| binary | 152, 142 | 212, 175 | 3,583, 2,833 | 3,750, 4,000 |

That is 1.1 times as a geometric mean, and nothing certain for wide rows. Flight's total did not move. **Both aims are still missed.**

Five times cheaper by Flight would be 48 ns a row. A row of plain strings is about 75 bytes, which HTTP/2 and the kernel alone take that long to send. It needs dictionaries on the wire, which would change the types that clients get.

## `executemany`

Each row ran as a statement: three messages, each under four supervised futures, its text lexed three times, and a `ScalarValue` for each parameter. That was 12,000 ns. Now the first runs so, and those that have arrived behind
it go straight to the batch. Whatever is unusual is left to the ordinary way, so there is one set of errors. `INSERT` with literals lexed its text four times; it now notes while parsing that no cell needs planning, and reads plain cells without tokens.

With 12,000 narrow rows a statement, in single runs, binary `COPY` now takes 830 ns, `INSERT` 1,540 (from 3,200), and Flight's `executemany` 1,380 (from 4,500). **psycopg's still takes 8,000, so the aim of 4 times `COPY` is missed.**
That client needs over 20 µs a row, and sends each by itself, so the node wakes for each and finds nothing behind it. Sleeping a millisecond before the next read took only 15% off the door's samples, since the reactor still wakes for each packet,
and was not kept. `SO_RCVLOWAT` during a long batch is the next thing to try. A wide row takes 45,500 ns, against 28,500 by `COPY`.

## The Flight door

A live write of 12,000 rows took 1.7 to 2.3 ms of the intake thread, and the profile was flat: 30% system calls, 11% encoding, 8% coding tags. Two things were waste.

- The message was moved as it grew (7%), and Arrow then copied its arrays to align them (6.5%). A body is the last field of its message, and a multiple of 8 long, so padding the front aligns it.
- The allocator gave back free memory every second, which is just how often sites write: 9% in `madvise`, and 6.5% in faults. It now waits ten seconds while there is room. That probably costs resident memory.

Those are shares before the change. Our measure of the thread afterwards was spoilt by threads that came and went, so the gain is not confirmed. We had guessed that `block_in_place` moved each write to another thread, and it does not.

## Import

Conversion ran on one thread, and looked up each field's type for each row. Now one thread finds the ends of rows, and up to six parse, convert and encode chunks. Only the repeated hour needs the order of a file, so such a row is encoded both ways.
A CSV file of 360,000 rows took 1,330 ns of CPU a row against 1,640, and 1,950 ns of waiting against 2,630, in one run each.

- The delimiter is the one that gives most of the table's names. Everything else that could mean two things needs a flag.
- `--create` guesses a key, and a wrong one would merge rows. So the guess must tell the first 8 MiB apart.
- The `csv` crate does not say whether a field was quoted, which is all that tells an empty text from null, so rows are still cut by our own code.
- `encoding_rs` 0.8.44 turns on a feature of one of Arrow's dependencies, which rebuilds DataFusion once. The lock has 0.8.35.

## Collectors

A request is read, its tables are made or widened by ordinary statements, and it is read again. So a request that needs nothing pays nothing, and rights and the audit log need no new rule. A new tag is refused: as a plain column it
would let rows of two series replace each other. Only an admin may add anything. A narrower right would be better, and is not built. Telegraf is in neither Debian nor conda-forge, so MQTT is tested with Mosquitto and a short bridge.

# The ways in and out

Only the benchmark's way in had been tuned. [`tests/measure/ways.py`](../tests/measure/ways.py) now times them all, and checks the rows. Times are CPU of the nodes, their workers and any
`trefoil` command. The host had 32 cores and a load of 100 to 300, and two runs of one program differed by up to 1.5 times. So trust the shares of the profiles more than the totals.

## Where they stand

Against 9b22ba1, in ns a row: the medians of three alternating runs, with the worst in brackets. The load was 160 to 320. The old program was a release build, and the new one an incremental build with frame pointers.

| out; 2,400,000 and 60,000 rows | narrow, before | after | gain | wide, before | after | gain |
| --- | --- | --- | --- | --- | --- | --- |
| SELECT text | 720 (883) | 167 (257) | 4.3 | 19,004 (21,220) | 3,290 (3,635) | 5.8 |
| SELECT binary | 483 (638) | 124 (148) | 3.9 | 10,294 (12,330) | 2,331 (2,687) | 4.4 |
| Flight | 496 (667) | 124 (129) | 4.0 | 23,152 (26,118) | 2,233 (2,367) | 10.4 |
| COPY csv | 1,014 (1,173) | 256 (275) | 4.0 | 20,898 (22,093) | 2,827 (3,084) | 7.4 |
| COPY binary | 697 (846) | 226 (310) | 3.1 | 11,783 (13,351) | 1,998 (2,617) | 5.9 |
| HTTP csv | 830 (919) | 125 (127) | 6.6 | 22,245 (23,292) | 2,710 (2,970) | 8.2 |
| HTTP json | 1,044 (1,197) | 123 (149) | 8.5 | 20,187 (21,956) | 2,612 (2,943) | 7.7 |
| export csv | 1,256 (1,569) | 213 (235) | 5.9 | 21,833 (23,421) | 5,715 (6,133) | 3.8 |
| export parquet | 1,322 (1,430) | 367 (399) | 3.6 | 31,364 (33,229) | 10,144 (11,199) | 3.1 |

| in; 12,000 and 10,000 rows, or a file | narrow, before | after | gain | wide, before | after | gain |
| --- | --- | --- | --- | --- | --- | --- |
| COPY binary | 888 (933) | 1,014 (1,320) | 0.9 | 27,152 (31,120) | 30,884 (34,203) | 0.9 |
| COPY csv | 1,016 (1,072) | 1,101 (1,230) | 0.9 | 30,252 (33,743) | 30,596 (39,818) | 1.0 |
| Flight | 1,069 (1,339) | 1,032 (1,362) | 1.0 | 29,076 (30,927) | 23,726 (26,392) | 1.2 |
| line protocol | 1,453 (1,523) | 1,814 (1,961) | 0.8 | 39,661 (43,832) | 38,813 (49,660) | 1.0 |
| INSERT | 3,429 (3,774) | 1,880 (2,563) | 1.8 | 65,099 (66,476) | 41,402 (41,537) | 1.6 |
| executemany | 10,948 (11,416) | 3,384 (9,112) | 3.2 | 96,696 (191,658) | 36,245 (39,314) | 2.7 |
| Flight executemany | 4,775 (4,855) | 1,878 (1,896) | 2.5 | 81,263 (103,969) | 31,301 (31,492) | 2.6 |
| import csv | 1,183 (1,338) | 1,646 (1,953) | 0.7 | 39,178 (75,049) | 52,835 (55,737) | 0.7 |
| import parquet | 1,066 (1,218) | 1,168 (1,466) | 0.9 | 40,534 (61,237) | 40,136 (44,298) | 1.0 |

| aim | outcome |
| --- | --- |
| out, 3 times cheaper | Met for long answers: 4.7 on narrow and 5.5 on wide tables, as geometric means without Flight. Answers of about 100 rows cost what their query does, and gain little or nothing. |
| Flight, 5 times | Met for wide rows, and **missed for narrow ones**, at 4.0. One run of both programs side by side gave 2.8, and 4.1 and 3.1 for the means above. |
| in, at most 4 times binary `COPY` | Met by the medians. The dearest are `executemany` at 3.3, and a narrow CSV file and 120 rows of Flight's `executemany` at 3.1. One run of `executemany` gave 6.9, when its client took five times as long as usual. |
| no way slower | **Missed.** Importing CSV takes 1.3 to 1.4 times the CPU, also in three further runs, in which it took 0.6 of the time. A short query that is new to a node takes 1.1 to 1.25 times the CPU, since it is now planned twice at once: by a worker, and again for its template. Line protocol, several small writes, and short cached answers were between 0.6 and 1.5 times as cheap from one series of runs to the next, so this host cannot tell. |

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

That is 1.1 times as a geometric mean, and nothing certain for wide rows. Flight's total did not move. Both aims were still missed.

Five times cheaper by Flight would be 48 ns a row. A row of plain strings is about 75 bytes, which HTTP/2 and the kernel alone take that long to send. It needs dictionaries on the wire, which would change the types that clients get.

### A third round

These are ns a row in profiles before and after. The changes were not built one at a time, and the first profiles were of 39a38d22, on a host half as busy.

| change | narrow | wide |
| --- | --- | --- |
| [Each column spells a few hundred fields](../crates/gateway/src/postgres/rows.rs) in its own loop, and one loop without types copies them into rows. That replaces the merging of neighbouring tags. | binary: 43 became 22 | binary: 430 after |
| The digits of doubles come from a [vector kernel](../crates/kernels/src/digits.rs), and the next rows of each column are prefetched. | | all of HTTP csv: 5,190 became 2,920 |
| The [hash](../crates/query/src/row_hashes.rs) of a sent row is multilinear, so no row is laid out. Tags are added a run at a time, which was not measured by itself. | 22 became 11 | 490 became 200 |
| Flight's frames are [gathered](../crates/gateway/src/flight/coalesce.rs) into writes of 256 KiB. `h2` made a system call for each 16 KiB. | 45 became 25, with the new copy | |
| Flight's arrays are [copied once](../crates/gateway/src/flight/frames.rs), into a frame that tonic does not see. | 14 became 4 | |
| Flight copies tags that change with each row by fixed moves, and checks no text again. | 23 became 9 | |
| A scan that sends all its rows reads the asker's own replica, if that is cheaper than sending them. Other batches no longer pass through postcard, which copied each twice. | not measured; the table above has 33 to 73 for another node | |
| `export` asks for Arrow for CSV too, and spells it itself. It took a message for each row, and wrote 8 KiB at a time. | all: 417 became 272 | all: 7,710 became 5,830, with the kernel |
| Parquet's writer gets 6,000 rows at once. With 500, its 120 dictionaries kept missing the cache. | none | all: 18,800 became 8,640 |

We had guessed 4 ns for a short decimal in a loop of its own. It took 21: 150 instructions, and a miss of the cache as each of 120 columns began. So the new row writer alone gained nothing on wide text.

Of the 155 ns that a narrow row by Flight took under the profiler, the socket was 27, the scan 23, the idle cluster 21, and the notes of sent rows 30, half of that for their file. The first three are the floor, so it is 2.2 times above that.
Without notes it would be near the aim. But an answer could then not go on when its replica fails, and we kept them. Notes of whole runs of a series' keys would cost almost nothing, and are not built.

Three idle nodes take about 6% of a core here, and that is counted for as long as the client takes. It is over half of narrow `COPY TO`, which Python reads at 3 µs a row, and a third of `executemany`.

## `executemany`

Each row ran as a statement: three messages, each under four supervised futures, its text lexed three times, and a `ScalarValue` for each parameter. That was 12,000 ns. Now the first runs so, and those that have arrived behind
it go straight to the batch. Whatever is unusual is left to the ordinary way, so there is one set of errors. `INSERT` with literals lexed its text four times; it now notes while parsing that no cell needs planning, and reads plain cells without tokens.

With 12,000 narrow rows a statement, in single runs, binary `COPY` now takes 830 ns, `INSERT` 1,540 (from 3,200), and Flight's `executemany` 1,380 (from 4,500). psycopg's still took 8,000.
That client needs over 20 µs a row, and sends each by itself, so the node wakes for each and finds nothing behind it. Sleeping a millisecond before the next read took only 15% off the door's samples, since the reactor still wakes for each packet,
and was not kept.

Now a batch that has gone on for 8 ms raises its socket's `SO_RCVLOWAT` to 32 KiB while it waits, for an eighth of its time so far and at most 5 ms. So its end may be seen that much later.
That took 9,400 ns to 4,700, and reading a message's lists into vectors of the right size took off some more. The 400 ns that the kernel takes for each row's packet stay.

## The Flight door

A live write of 12,000 rows took 1.7 to 2.3 ms of the intake thread, and the profile was flat: 30% system calls, 11% encoding, 8% coding tags. Two things were waste.

- The message was moved as it grew (7%), and Arrow then copied its arrays to align them (6.5%). A body is the last field of its message, and a multiple of 8 long, so padding the front aligns it.
- The allocator gave back free memory every second, which is just how often sites write: 9% in `madvise`, and 6.5% in faults. It now waits ten seconds while there is room. That probably costs resident memory.

Those are shares before the change. Our measure of the thread afterwards was spoilt by threads that came and went, so the gain is not confirmed. We had guessed that `block_in_place` moved each write to another thread, and it does not.

## Import

Conversion ran on one thread, and looked up each field's type for each row. Now one thread finds the ends of rows, and up to six parse, convert and encode chunks. Only the repeated hour needs the order of a file, so such a row is encoded both ways.
A CSV file of 360,000 rows took 1,330 ns of CPU a row against 1,640, and 1,950 ns of waiting against 2,630, in one run each.

- Of 77 variants of a small file, 43 give the clean file's rows with no flag, 10 differ as their content does, and 24 are refused. None is misread.
- The delimiter is the one that gives most of the table's names. Everything else that could mean two things needs a flag.
- `--create` guesses a key, and a wrong one would merge rows. So the guess must tell the first 8 MiB apart.
- The `csv` crate does not say whether a field was quoted, which is all that tells an empty text from null, so rows are still cut by our own code.
- `encoding_rs` 0.8.44 turns on a feature of one of Arrow's dependencies, which rebuilds DataFusion once. The lock has 0.8.35.

## Collectors

A request is read, its tables are made or widened by ordinary statements, and it is read again. So a request that needs nothing pays nothing, and rights and the audit log need no new rule. A new tag is refused: as a plain column it
would let rows of two series replace each other. Only an admin may add anything. A narrower right would be better, and is not built. Telegraf is in neither Debian nor conda-forge, so MQTT is tested with Mosquitto and a short bridge.

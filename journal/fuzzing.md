# Fuzzing the parsers

Every parser that faces the network or the disk has a test whose name begins with `fuzz_`. Each makes a fixed number of tries from
a fixed seed in `cargo xtask test`, which takes a few seconds in all. `cargo xtask fuzz SECONDS [SEED]` runs the same tests for longer,
and then `tests/clients/test_fuzz.py`, which sends mutated conversations to a running node by PostgreSQL, HTTP and Flight SQL.

## Why a fuzzer of our own

`cargo fuzz` follows coverage, and would reach further. But it needs a nightly compiler, a second build of DataFusion with
instrumentation, and parsers that are public. It could then not be part of every test run, and would soon be left unused. I did not try it.
[Ours](../crates/fuzz/src) mutates valid inputs, keeps those that draw a new kind of error, and counts a panic or a request for over
128 MiB as a finding.

Checksums stop a plain fuzzer at the door, and a segment's are nested three deep. The usual cure is a build that skips them. We need
none, because a CRC is linear: after changing some bytes, the fuzzer changes the next four so that every CRC-32 over them still fits.
The price is that those four bytes are noise, so only 4% of the mutated replicas open and scan, and deep fields are tried seldom.

## What it found

The figures are from 15 to 25 seconds of each target with seed 2, after the mends.

| target | tries | found, and what was done |
| --- | --- | --- |
| PostgreSQL's startup, requests and parameters | 11M, 13M, 14M | nothing |
| SCRAM, `Authorization` headers, gRPC's framing | 5M, 12M, 15M | nothing |
| statements, `COPY`, line protocol | 1.9M, 0.4M, 9M | nothing |
| peers' frames and packets | 14M, 14M | nothing |
| Arrow streams | 3.3M | Arrow's reader panics in about twenty places, the first of them on the second try. The client got `XX000`, and the log a backtrace. The reader now runs inside `decode_untrusted`, and the client gets `22P03`. |
| the rows of a write, past their hash | 5.9M | Lengths were believed: one asked for 216 petabytes, which ends the process. Each is now held against the bytes that are there. |
| the catalog and its changes | 4.5M | A window of no length was divided by, and three sums overflowed. A table's window is now checked when it is decoded. |
| a replica's manifest, series and segments, past their checksums | 8,000 | Five indexes out of bounds and one believed length, where a segment's index and its contents disagree. These are now `Corrupt`, so the replica is mended from a peer. |
| the write-ahead log | 7,000 | See below. |

I had expected the hand-written parsers of clients' messages to fail first. They held, and the libraries did not.

**One finding needed no forged checksum.** raft-engine's files have an alignment in their header, which no checksum covers. If a bit of it
flips, and the log also has a torn or damaged batch, recovery asks for as much memory as that number says: 416 GB in the first case
that I saw. The node would have died at every start, instead of finding its log damaged and rebuilding. I first blamed the forged checksums,
and turned them off for this target, and it failed again. Our files never have an alignment, so one is now reported as damage.

## Writes that are larger than they are sent

Mutation seldom makes a well-formed load, so `cargo xtask hostile --writes SECONDS` draws them: wide tables, long tags and texts, dictionaries, views and compression, by an upload, `COPY`, `INSERT ... SELECT` or line protocol.
Each seed also sends 24 arrays of any of Arrow's types, nested, as parameters and columns. Its node has 512 MiB, is killed at twice that, and is restarted and read back. A few seeds are in `tests/memory/test_query_workers.py`.

It ran for 58 minutes on a crowded host, over seeds 1000 to 1405, on three builds as the fixes came. 269 loads were saved and 131 refused. No acknowledged row was lost and nothing panicked, but six nodes were killed.

| seeds | cause | since |
| --- | --- | --- |
| 1052, 1058, 1099 | [reading long texts](bugs/memory/long-texts-were-read-by-the-row.md) | mended, and the first was run again |
| 1101, 1118 | probably [replaced rows](bugs/writes/replaced-rows-of-wide-tables.md) | both loads were run again and lived, though 1118 took 620 MiB |
| 1314 | an upload with twenty tags of 393,216 values | it took about 510 MiB once large writes were kept in parts |

Seed 1406 was still running when that ended. An independent review ran it again: its 22 GB of tags, sent as dictionaries and views, are slow and do not hang. They were saved and read back in 195 s.

The two targets for Arrow's messages ran for 45 minutes each, with seed 29 and about 360 million tries. `fuzz_arrow_streams` found nothing. The other found two panics in Arrow's cast of a parameter's list, which were [mended later](bugs/clients/malformed-lists-panicked-as-parameters.md).
One is a null behind a dictionary in a list whose type forbids nulls. On a real node it failed only its statement.
The other is an index out of bounds in a malformed list, probably of a fixed size, at try 105,402. It was not reproduced on a node.

The fuzzer of writes later had a whole hour without a finding: 3,640 s on 84baa26, over seeds 2000 to 2714, with 478 loads saved and 237 refused. That was before the gateway began to
[gather Flight's messages itself](bugs/memory/idle-calls-kept-their-messages.md). Since then it has had two minutes, over seeds 3000 to 3020, and found nothing. The two targets for Arrow's messages each had 3,600 s on c06cd76, with seed 31 and over 1.1 billion tries, and found nothing.

## What it does not show

- **Behind a checksum that fits, raft-engine's own parser still panics** on some records, in `log_batch.rs`. That takes a collision of
  CRC-32, or someone who can write to the node's disk. A start [now catches that panic](bugs/disks/failed-read-cuts-off-the-log.md), and takes the log for damaged. The target still makes only plain mutations.
- A replica's files get few tries, since each writes a directory. Longer runs may well find more indexes out of bounds. I chose not to
  turn every panic in a scan into `Corrupt`: a real bug would then condemn all three replicas at once.
- Peers' calls and greetings are decoded by postcard into plain types, and have no target of their own beyond the catalog's. What a node
  *does* with a well-formed lie from a peer is not fuzzed: peers are trusted once they have shown a certificate.
- Planning and running SQL is the business of the differential tests.

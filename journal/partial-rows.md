# Changing only the columns that a write names

## The problem

A write replaced its key's whole row. A feed with one topic for each sensor lost 600 of 3,000 values without an error, and importing two files of
different signals erased the first. `ON CONFLICT` was refused.

## Where rows are merged

| option | why not |
| --- | --- |
| when reading and merging: the last value that is not null | Every scan pays, there is no digest until a merge, summaries would count half rows, and a null could clear nothing. |
| at the gateway or the leader, which logs whole rows | Two writers would undo each other, unless the leader applied each write before it logged the next. |
| **on applying** | |

Only the last was built. A replica [already reads](replacing-rows.md) the old row of every key that may exist, to compare it and to take it off the digest. It now also
completes the new row from it. Nothing after that knows of partial rows, so flushes, merges, rollups, deletions, copies and backups did not change.

A write carries one of four rules for each column: new, old, and `coalesce` of the two in either order. A list of columns, line protocol, `DO NOTHING` and `DO UPDATE` are all
cases of that, and line protocol's own merging went. Each rule is associative and idempotent, so a write's own duplicates are merged first, and sending again stays harmless.
`SET n = t.n + excluded.n` is not idempotent, and general expressions would put SQL, with its errors, into the log's state machine. Those are refused.

The rule is the last field of the encoded rows, under their checksum. Rows of format 12 end before it, and replace. So there is still one kind of entry for writes.

## Counts

A write was done once it was logged, and nobody heard what applying it did. `DO NOTHING` needs that for its count, and a stale `ATTEMPT` for its error.

| option | why not |
| --- | --- |
| count at the statement's snapshot, as `DELETE` does | Two clients that race for a key would both be told that they added it, and that count is what people use the clause for. |
| the leader remembers what it applied | A retry through the next leader is ignored as a duplicate, and would count 0. |
| **keep a verdict beside the memory of retries** | |

The verdict is a function of the log, is in the manifest, and goes when the write is settled. Any replica can give it, so a leader with a damaged store holds nobody up.

A leader first looks whether an attempt is stale, and then refuses it with nothing logged. If it learns that only from the verdict, the attempt may have been applied just before its successor,
so that is `40003`.

The PostgreSQL protocol wants a count for each statement of a driver's batch, and a verdict has one for the whole write. So `DO NOTHING` is not batched there. 2,000 statements of
one row took 11.2 s, against 0.10 s plain and 0.09 s with `DO UPDATE`, on a busy machine. Counts by statement would have to travel through splitting, parts and the manifest. That was not built.

## Text that is kept

The size of a write bounded the memory for applying it. It no longer did: 2,400 short rows can change rows with 600 MiB of text, all of which is copied into the buffer in one step. At 4 GiB
an assertion would end every replica, at every start. A row could also grow without bound, a column at a time.

| option | why not |
| --- | --- |
| the leader measures before it logs | It cannot see the entries that it has not applied, and has no answer while its store is damaged. |
| a replica applies one part in several steps | A flush covers whole stamps. A merge between two steps would save marks whose rows are still in the buffer. |
| **replicas refuse a part that keeps over 8 MiB, and the gateway cuts it smaller** | |

The refusal depends only on the log, and all parts are measured before the first is applied, so a write stays all or nothing. The 600 MiB go through a node of 512 MiB.
Rereading found two holes in the first version. It counted only rows that change, but an earlier part can change a row that a later one changes back. And a column may be added
while a write is on its way, so the leader's reply says how wide the table was.

## What new rows pay

Instructions within `Replica::apply_rows`, by callgrind, for `partition --seconds 240 --layout by_time` in the profile `checked`:

| millions | before | after |
| --- | --- | --- |
| the live fleet, 2.25 million rows | 818.0 | 817.6 |
| old rows, repeated and replaced | 346.1 | 354.2 |

A log entry grows by two bytes, and one for each value column.

New rows by line protocol, through three nodes into four shards, with one of three columns left out. These are the nodes' CPU time and the median latency of a request, in ms,
as the range of three alternating runs. The machine was overloaded, so compare only within a line.

| left out | lines | CPU before | after | latency before | after |
| --- | --- | --- | --- | --- | --- |
| a number | 10 | 5.0 | 5.0 to 5.3 | 4.8 to 5.5 | 4.9 to 6.1 |
| a number | 5,000 | 18.8 to 21.7 | 19.0 to 20.6 | 16.2 to 18.8 | 13.9 to 21.3 |
| a text | 10 | 4.6 to 5.1 | 4.9 to 5.1 | 2.3 to 2.4 | 2.3 to 2.6 |
| a text | 5,000 | 18.3 to 21.1 | 19.8 to 21.2 | 13.7 to 14.9 | 14.7 to 16.2 |
| a text, at first | 10 | 5.4 to 6.3 | 6.2 to 7.2 | 8.1 to 9.7 | 10.9 to 13.0 |

A write that leaves out a text column must wait for its verdict, even if all its rows are new. At first that was a second call, which we guessed would not show. It added 15% and 35%, so the leader's
reply now brings the verdict if it has it within 20 ms. About 6% of latency remains. Such a write is also decoded twice if it has several parts, which was not measured.

## How we know

The store's random histories draw a rule for each write, and hold rows and counts against a map that merges one row at a time. The differential test writes subsets of the columns, and the fault
test's `--changes` uses all the forms and checks each count. `tests/writes/test_partial_rows.py` holds 120 random clauses against PostgreSQL.

The new draws took one history past 4,096 blocks, where an estimate takes samples, and the model test had asked for the exact number. It now allows a tenth there.

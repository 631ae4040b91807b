# Fewer threads and fewer stamps for each write

## The problem

Whatever its rows, a write to three replicas cost about 48 thread switches and 3.6 ms of CPU. A program in C that only sends the same
messages and makes the same durable writes took 20 switches and 0.7 to 0.8 ms on the same machine. This follows
[what a small write costs](cheap-writes.md).

The figures are from six nodes on six cores of a virtual machine whose load was 100 to 400, so versions ran at the same moment, side by side.
They are the CPU time and the switches of the threads that carry writes, summed over the nodes and divided by the writes.
What those threads spend while idle is included.

## What changed

- **The leader's side of a small write runs on the log's thread,** now named `writes`. It used to go back and forth between `control` and the log's
  driver. Large writes stay where they were, so that they hold up no election.
- **The thread that syncs the log takes the next round itself,** where it used to wake the driver.
- **Any reply shows that a peer lives,** and the answers to a stamp show that there is a majority. Heartbeats of Raft drift to a common beat, so one wake-up serves many groups.
- **A Flight upload presumes that the catalog has not changed,** in place of its first stamp. The leader checks that under the write's own stamp,
  and refuses before a row is saved. The door then tries again with a fresh stamp, so a `REVOKE` or a rename takes effect at once.
- A commit that guards nothing takes no stamp to check it, and an `UPDATE` begins with one stamp.
- The program's code is in [huge pages](huge-pages.md), where the heap is.

## What it was worth

200 sites of one turbine, 200 writes a second, three runs:

| | CPU in ms | switches |
| --- | --- | --- |
| before | 3.62, 3.64, 3.50 | 48, 49, 48 |
| the two changes of threads, replies, and presumed uploads (not measured apart) | 3.22, 3.22, 3.11 | 38, 39, 38 |
| and stamps that show a majority, and the common beat | 3.14, 3.09, 3.01 | 37, 37, 37 |

50 sites of 100 turbines, on nodes of 4 GiB, two runs:

| | CPU in ms | switches |
| --- | --- | --- |
| before | 8.11, 8.40 | 77, 79 |
| with the code in small pages | 7.39, 7.65 | 64, 66 |
| with the code in huge pages | 6.85, 7.21 | |

A commit to two tables went from 17.7 to 16.8 ms, in one run. It has no worst part: it takes about 14 syncs and 13 stamps.

A write to one partition waits for four round trips between nodes, an upload for three, and a write to several partitions for at most nine, where it was ten.
The 6 and 16 that `tests/writes/test_round_trips.py` used to allow came from its relays, which delayed Raft's round trips twice.

Text is read faster too, since a field that repeats the row above is not parsed again, and short decimals take a shorter way.
In ns of CPU for each of 360,000 narrow rows (`tests/measure/ways.py`, one run):

| | before | after |
| --- | --- | --- |
| Flight | 694 | 628 |
| line protocol | 2,419 | 927 |
| `COPY` of CSV | 993 | 633 |
| `import` of Parquet | 1,477 | 1,263 |

## What did not help

| Idea | Why not |
| --- | --- |
| a log of our own, with direct writes | It saved the model 0.1 ms. The whole thread that writes the log is 17% of a write, so raft-engine stays. |
| a private copy of the code in huge pages | It was 8% worse with six nodes on a host, which then no longer share the processor's caches. |
| splitting an import's lines with `memchr` | Fields are too short. It was slower. |
| no witness for a write's stamp | It is not safe. |
| the log's driver on `control` | Other work there could hold up an election. Not built. |

## What it costs, and what is left

For 250 ms after a node is cut off, an upload through it may end as unknown (40003), where it would have been refused (57P03).
The simulation has since got [storms with presumed writes](../crates/node/src/simulation/presumptions.rs).

A write still costs four times the model. The profile is flat: 62% is our own code, run with cold caches. Of 3.1 ms, `writes` has 0.95, `intake` 0.83,
the log's writer 0.52, `apply` 0.45 and `control` 0.34. These gains are estimates from the profile, and were not built:

- A follower that knows the leader has synced could commit by itself: 7%.
- Applying a small entry on the thread that commits it: 4%.
- Remembering an upload's schema and dictionaries: 2.5%.
- No heartbeats in busy groups: 2%. An idle cluster still uses about 75 ms a second.

Only Flight uploads are presumed. A write to several partitions could take about five round trips, if staging needed no stamp.
`import` of CSV still costs about 2.5 times what Flight does, and would have to send dictionaries to come closer.

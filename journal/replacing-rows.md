# Replacing rows

## The problem

Writing a key again replaces its row, and a snapshot from before that must still see the old one for
ten minutes. In the benchmark one row in 10,000 is corrected and one batch in 200 is sent twice, while
every row is read many times. And each replica must know its digest at every log position, which it can
only if it knows what a write replaced.

## Where the work goes

| option | a write pays | a scan pays | why not |
| --- | --- | --- | --- |
| merge versions when reading | nothing | a merge of every overlapping segment, by key | Every scan pays for one row in 10,000. No digest until a merge. |
| an index of every key | a lookup a row | nothing | Larger than the data, which is under a byte a row. |
| **look up only the rows that could be old** | a comparison a row | a search for each span, if the segment has marks | |

Only the last was built. A row later than the last of its series is new. The others, the *suspects*, are
looked up together by an ordinary scan for their series and times, so there is no second way to read a
segment. One that is there bit for bit is dropped, and leaves no trace: a resent batch changes neither the
digest nor the history. One that differs leaves a *mark* on the old row.

## What it costs

CPU time, from `cargo run --release -p trefoil-store --example partition`, on a machine that was shared
and heavily loaded (see [the segment format](segment-format.md)). The old rows are 45 minutes old, and in
merged segments.

| ns a row | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| the live fleet, late and repeated batches and corrections included | 75 | 73 | 81 |
| old rows repeated, a site's second to a write | 262 | 184 | 4,952 |
| old rows replaced, likewise | 386 | 302 | 5,616 |
| old rows repeated, a site's minute to a write (`--write-seconds 60`) | 143 | 154 | 405 |
| old rows replaced, likewise | 648 | 618 | 1,275 |

The weak spot is plain. In by_sensor, one second of a site has a few rows in nearly every block of its
segment, so looking it up reads the keys of them all: 8 ms a write. A late batch now and then does not
matter, and a backfill in large writes shares the cost. A site that resent hours one second at a time would
be held to about 120 writes a second on that replica.

Each series' last time is not saved. A reopened replica takes the last time of all its segments for every
series, which is safe and makes more suspects until the series pass it.

[Ingest](ingest.md) has since made lookups cheaper, and keeps large resends out of the log altogether.

## Marks name keys, not positions

A scan would like a mark to be a row number. But a flush or a merge takes up to a second, writes go on
meanwhile, and the rows that they mark have other positions in its output. We would have had to stop
writes, or keep the permutation.

So a mark is (time, series, stamp), kept with the chunk or segment that has the row. That names one row,
since a segment has at most one row of a key that was live when it was made. When a merge commits, the marks
made meanwhile move to whichever output has their time. Earlier ones have been written into the file, as
the end of that row's life, and the row is dropped by the first merge after the horizon passes it. A
segment is rewritten for its marks alone only once one row in 32 has one, which bounds the manifest.

One trap: **a file may know of a replacement only if the replacing row is in a file too.** If a merge or a
manifest recorded a mark whose write was still in the buffer, a crash would leave the old row dead, the
replayed write would find nothing to replace, and the digest would count both. So both use only the marks up
to the last flushed stamp, and the horizon of that stamp.

## Stragglers

In by_sensor a block reaches over its segment's whole time, so one correction in it stretches it back to
that row's time. A flush therefore cuts off the rows far from the rest (by more than half the spread of the
middle 90%) into a *stray* segment, and strays merge only with strays. The cut is by quantiles and not by
the latest time seen, so that one clock an hour fast cannot make everything else late.

We expected this to matter a lot, and on the benchmark's data it hardly does: for 10 s of all series half an
hour ago, by_sensor reads 570 blocks with it and 608 without, and the panels that end now read up to 5% more
blocks, the strays' own. Those corrections come within five minutes, about a segment's length. We kept it for
corrections that come later. In `corrections_do_not_drag_later_blocks_into_a_query_of_the_past`, where 1% of
rows correct the distant past, it is 10 blocks against 190.

## How we know

`crates/store/tests/replica` runs random histories on three layouts against a plain map: late rows,
replacements, retries, flushes, merges, restarts and copies between layouts, with scans at old snapshots and
audits that must agree. `TREFOIL_SEEDS=1000..1500` runs others; a thousand such seeds found no difference.
Another test applies, flushes, merges, copies and scans from six threads at once.

They passed the first time, so we broke the code to see whether they could fail:

| broken | caught by |
| --- | --- |
| marks made during a flush or merge are dropped | the histories, and the threads |
| the manifest has marks of unflushed writes | the histories, and the threads |
| a merge takes in marks of unflushed writes | the histories, and the threads |
| the memory of retries is not saved | the histories, and the threads |
| pruning is off by one series | ten tests |
| stragglers are not cut off | **nothing**; it has a test now |
| a replaced row is stored out of order | **nothing**; it has a test now |

Rereading, not a test, found one bug (fixed in ee50ffd). A process can die after renaming a manifest and
before syncing its directory. Its successor would report that position as flushed, the log would be cut, and
a power loss could then bring back the older manifest. Opening now syncs the directory first. No test here
loses unsynced writes: that needs real power loss.

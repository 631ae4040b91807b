# A replica that comes back late

## The problem

The log kept 32 MiB for an absent member, which is 155 s of a full partition: half of `grace`. A replica that had missed more took all of a peer's files, and sorted them again.
After four minutes away, one of 11.5 hours fetched 1,654 MB for 10 MB of rows.

## Two cures, and why both stay

One partition of 75,000 series and three hours (0.8 billion rows, 470 MB). Its `by_time` replica is stopped while 17 million rows are written, which is four minutes' worth.
Bytes are all that the returning node's sockets received, by `ss`. Each line is one run on a host at a load of 100 to 200, so trust the bytes and not the seconds. `verify` passed after each.

| | on the wire, MB | every row after, s | its own order after, s |
| --- | --- | --- | --- |
| before | 472 | 15 | 157 |
| a tail of 128 MiB, by itself | 75 | 6.7 | 6.8 |
| fetching only what differs, by itself (`log_tail = 32MiB`) | 32 | 2.1 | 9.7 |
| the least: those rows in segments | 10 | | |

We expected the log to be the cheaper on the wire. It is not: an entry takes over 4 bytes a row, and a segment 0.6. But replaying leaves nothing to sort, and the rows that it brings are those that panels want most.
So the log covers twice the grace time, and the difference covers any absence. The difference is 3.2 times the least, since the stretches at the edge of the gap come whole.

**A far longer log alone** was the stopgap: an hour is 780 MB a partition, and 8 GB on a node of ten. It was not built. A start reads all of the log, raft-engine copies
whatever is older than `wal_size` about three times, and an absence of 61 minutes would still cost the whole day.

## Finding what differs

The plan was to compare digests by five minutes. That fails on a detail. A segment's digest is of all its rows, replaced or not, and each replica drops replaced rows when it happens to merge.
With corrections in every five minutes, the digests of equal stretches differ.

| option | verdict |
| --- | --- |
| Digests of the live rows, worked out on request | Not built. The donor would decode its whole day, at 10 ns a row, just when it is standing in for another. |
| Such digests kept for each five minutes, as writes are applied | Not built. A deletion is counted as one sum, and could not be split by time without reading its rows. |
| Send the rows that are stamped after the replica's last write | Not built. Stamps are forgotten ten minutes later, and it would be a second way to apply. |
| **Choose by stamps and counts, and prove the choice by one digest** | Chosen. The donor does nothing new, and there is no new message. |

The peer's manifest has each segment's last stamp, replacements and tombstones. Time is cut wherever no segment of either side crosses, and a stretch with no later stamp and as many live rows is kept.
The proof reads only what has changed: the replica's own digest, less its rows that go, plus those that it has fetched, must be the peer's. If it is not, all files are fetched as before.

Digests alone would not have been enough anyway. A row that was changed and changed back has the same digest, and a snapshot in between needs the other value. Its stamp has the stretch fetched.
Staged parts, the record of retries and the dictionary always come from the peer.

A merge forgets stamps below the horizon, so a correction could leave no trace in a gathered hour. The manifest's copy of a merged segment's `last_written` now keeps the last change of its inputs.

## What still costs a whole copy

- A replica that is damaged, or whose log its group cannot vouch for. The same means could repair one damaged stretch, and that was not tried.
- Either side has forgotten unused series since, and so numbers the others anew.
- An hour is the unit wherever either side has gathered it, or has a stray segment across it. So one late row in each hour of the day costs the day. Keeping the replica's own segments there would take a lookup of each replaced key.

## A copy that never ended

A leader kept eight tails for a follower that answered, and the other members one. A copy that outlasted those began again, and so did one whose leader changed. Two simulated storms
showed it, at tails of two entries, and had been given a tail of 32 and fewer clients. Both have them back.

- **Every member keeps what an answering one needs.** The leader's heartbeat says how far that is. A member that needs a checkpoint counts as answering for 10 s of silence.
  One that takes no entries does not count, which a process test showed: a follower whose flush hung was never left behind.
- **One bound for the node** replaces the factor: a sixteenth of the disk, up to 4 GiB, with the longest tails cut first. Before, the number of groups was the only bound.
  A lease that the copier renews with each member would keep less, but needs a new call and does not cover the replay after the copy.
- **Files come eight at a time.** Each took four steps in turn: create, fetch, write and sync. In the worst weather each step waits up to 100 ms, which accounts for copies of 75 kB that took 4 to 15 s.
  That was read from the code, and not timed by itself. A file of one chunk now takes two steps.

With those, seeds 42 and 43 of replaced disks, and 15 and 34 of zones, passed. **Seed 9 had another cause**, and its tail was 1,000. Nodes sealed partitions under writes that were still waiting for their stamps,
and began each round of sealing half a second after the last. On disks that take 100 ms those changes took all of the catalog's time. Over 300 calls ran out of time in 300 s, and a write to all partitions took 20 attempts before any zone was lost.
Now a partition with a write under way is not quiet, and a node rests for four times as long as its last round took. The two were not tried apart. Such a write then took one to three attempts, and 28 calls ran out of time in 115 s.

## What new seeds still show

Twelve kinds of storm then ran the seeds 71000 to 71023, and one of the 288 failed: 71009 of zones that are lost during a move saved no write to all partitions in 180 s.
Its weather breaks a fifth of all calls. Every node then finds its echoes lost, takes itself for choked and hands its leads on: that happened 144 times, and the catalog had 95 leaders.
`net/echo.rs` never asks whether the other nodes' links are any better, as `net/slow_links.rs` does. Commit f1faafc5 adds that question. With it the seed passes, though other changes had shifted its timing by then.

The difference has been measured on rows that come in order of time. In a fault test of 200 s, whose clients write all over a few stretches, eight copies kept next to nothing, and no promise was broken.
How writes wait while tails of 128 MiB outgrow `wal_size` has not been measured.

That question was later put in (c5741722), and taken out again. `test_writes_go_round_a_leader_whose_connections_keep_being_reset` then failed 59 times of 60, against none of 60 before and none of 30 after.
Why it keeps the leads from moving there was not traced.
Taking it out shifted the storms' timing. Their ordinary clients then had 1,105 answers from sealed partitions, where they had had 1,513, and where 1,200 had just been asked of them alone.
No promise was broken in either run. That floor was first lowered to 900, which was wrong. It is 1,200 again, and those clients' reads of any partitions now take three of them, not two.

The question was tried once more on a host with a load of 150 to 190, and the test passed 16 times of 16. So it may fail only where rounds follow each other within the half second for which a finding holds. That is unconfirmed, and the question stays out.

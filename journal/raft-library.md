# The Raft library, and the driver around it

A node holds thousands of partitions, each a Raft group, and every query fences each partition that it reads. So the
log is judged on three things: one fsync must serve all groups; a fence must cost one round trip, whatever the disk
is doing; and a seed must replay a failure.

## raft-rs or openraft

We chose by reading. No openraft version was built, so there are no numbers for it.

| | raft-rs 0.7 | openraft 0.10 |
| --- | --- | --- |
| shape | a state machine with no threads and no clock | async tasks and timers for each group |
| one fsync and one packet for many groups | falls out of a loop over the groups | batched again underneath it |
| an idle group can sleep | by not being ticked | by turning its timers off |
| replay | once its random timeouts are replaced | needs a simulated runtime |
| state | runs TiKV; raft-engine was made for it | alpha |

The price is that raft-rs is only the algorithm, trusts its input and panics when surprised.

## What we do not use of raft-rs, and why

- **`RawNode` and `Ready`.** A `Ready` loads every committed entry on the driver's thread, and holds all of a
  follower's messages until its write is done, answers to heartbeats included. We drive `Raft` itself. State machines
  pull their own entries, and `gate.rs` holds a message only for what it promises.
- **Read index.** It rides on heartbeats, and on each answer to one raft-rs frees a slot of the follower's window and
  sends an append. Thousands of fences a second would switch flow control off. `fences.rs` asks the same question in
  a message of its own.
- **Snapshots.** A checkpoint comes from any peer, at whatever index that peer has reached. So the leader only says
  where its log begins. Two consequences took thought. The skipped entries may have changed the membership, so the
  follower asks for it before it goes on. And the follower now knows of commits that its leader never told it of.
  raft-rs acknowledges anything committed without comparing, which in a group of five could let a deposed leader
  commit an entry that has lost. Acknowledgements therefore carry the entry's term, and the leader checks it.
- **Election timeouts**, which it draws from the thread's generator.
- **Leader transfer.** It drops proposals while it waits, and does not wait for those in flight to commit.

## Writing on the driver's thread, or on another

Both were built: the driver's thread in a4f159a, removed in 4a89c0c. Three logs in one process on one disk, with no
network; 64 groups and 5,000 fences a second; 10 s a run, three runs each, in turns. The machine was shared, with a
load average of 30 to 35 on 32 cores, so read the ratios. Milliseconds, lowest to highest of the three runs.

    cargo run --profile checked -p trefoil-log --example latency -- 64 400 5000 5000

| writes | thread | fence p50 | fence p99 | commit p50 | commit p99 |
| --- | --- | --- | --- | --- | --- |
| 400/s of 5 KB | its own | 0.13-0.19 | **0.9-3.9** | 1.0-1.5 | 3.9-8.7 |
| | the driver's | 0.87-1.80 | 10.2-20.6 | 1.7-3.2 | 12.1-22.3 |
| 400/s of 100 KB | its own | 0.23-0.32 | **4.0-6.8** | 1.7-2.9 | 9.9-18.8 |
| | the driver's | 1.16-1.76 | 11.6-15.9 | 2.1-3.1 | 13.2-18.7 |
| 25/s of 2 MB | its own | 0.13-0.16 | **0.6-3.9** | 7.5-8.8 | 11.1-19.0 |
| | the driver's | 0.14-0.15 | 8.3-12.8 | 5.9-7.4 | 11.1-21.6 |

The expectation was that the driver's own thread would commit sooner, as it saves two wake-ups. It does only for
large, rare entries. Otherwise a driver that is inside an fsync is not reading acknowledgements either.

At a load average of 9, the second row gave 0.14 and 0.86 ms for fences, and 1.4 and 3.2 ms for commits. 64 new groups
had leaders after 8 ms, and 3,000 after 216 ms.

**Idle groups are not free.** 3,000 of them (`3000 0 0 1`) took 7.5 CPU-seconds in 9.3 s for the three nodes,
about a quarter of a core each, and the worst of ten fences waited 17 ms. The profile is flat: it is ten heartbeats a
second for each group. The cure is for sealed partitions to sleep, and the example now rests all but 64 groups.
Over 4 s, the three nodes took 0.10 CPU-seconds with those 64 alone and 0.13 with 3,000 sleeping besides (`3064 0 0 1`;
one run each, at a load average near 100). Nothing watches a sleeping leader: the next request finds it dead, and waits
for an election.

## Changing the membership

*Superseded: one voter now [replaces another by joint consensus](swapping-voters.md).*

One member at a time, each change in effect once it has committed (`steering.rs`). A voter leaves in two entries: it is
demoted, and then dropped. With one entry, four voters could commit the removal of the fourth, which deletes its log;
if the leader then died before telling anyone, the other two would need a vote that no longer exists.

## A disk that is full, or hangs

raft-engine survives `ENOSPC`, but by starting a new file at each attempt, so the writer looks at the free space before
each batch instead. With less than 32 MiB left, entries are refused, except the catalog's, without which nobody could
read or drop a table. A ballast file of the same size keeps elections going after others have used up the rest.

A single voter on a 300 MB tmpfs, filled to the last block for 3 s out of 10, refused 1,200 proposals of 4,000, failed
no fence, and took entries again once there was room. A first version kept a megabyte free even with nothing to write,
and a writer that went on filling the disk drained a third of the ballast in 3 s.

A leader whose disk is full, or has been inside one write for 5 s, hands over to a peer that is fit. If there is none it
stays, as fences need no disk.

## Fail-over

Heartbeats come every 100 ms and a follower stands after 650 to 1,000 ms. Its first request is ignored by a peer that
heard the leader a little later, so a pre-vote, which disturbs nobody, is repeated after 100 to 200 ms rather than
after another whole timeout. In 1,000 simulated deaths (1 ms network, 3 ms fsync) a new leader had committed after
0.69 s at the median, 0.95 s at p99 and 1.54 s at worst.

## What the tests found

    cargo test --profile checked -p trefoil-log
    TREFOIL_SEEDS=0..60000 cargo test --profile checked -p trefoil-log --lib every_storm -- --nocapture

A seed is 15 simulated seconds of five nodes under faults, and then recovery. 2,000 take about 3 s on 32 cores. 60,000
took 61 s and passed: 18 million acknowledged entries, 22 million fences, 2.1 million crashes, 1.3 million checkpoints.

1. **A deadlock after a checkpoint** (one seed in 40,000; fixed in 6b2bbed). The follower took no entries until the
   leader told it the membership as of the checkpoint. The leader had restarted without its last commit index, so it
   could not say, and it could commit nothing without that follower. The question now names the checkpoint, which
   proves that much committed.
2. **Groups that did not finish growing** (7 seeds in 2,000). The leader dropped a request to add a voter while another change was
   pending; it now remembers (3e829c6). Four seeds still failed, and there the test was wrong: a trace showed that its
   client had never named the missing member to the last leader. It now names them all once the faults end (ba0c7e1).
3. **A panic in raft-engine** (fixed in 6acacb6). It moves a quiet group's entries to another file, and can then delete
   the file that says they were dropped. After a restart they are back, and the next append finds "a hole". The
   simulation has no raft-engine and could not see this; a random test of `wal.rs` against a model did on its first
   run. It has since passed 1,200 seeds of 1,500 batches and ten restarts each.

To learn what the simulation can see, we removed one rule at a time from the code:

| rule removed | seeds that failed, of 2,000 |
| --- | --- |
| a fence notes the last index, not the commit index | 2,000 |
| acknowledge only after the fsync | 899 |
| a checkpoint keeps the entries that match it | 768 |
| ask for the membership after a checkpoint | 156 |
| a fence waits behind proposals held for a handover | 46 |
| a checkpoint raises the term | 27 |
| lead only after committing in one's own term | 22 |
| confirm a fence only if no later term is known | 15 |
| acknowledge a proposal only if its entry is still there | 10 |
| a fence does not join a round that has left | 3 |
| **vote only after the fsync** | **0** |
| check an acknowledgement's term; drop held messages of old terms; check entries read back from disk | 0 each |

The last two rows were a surprise. A double vote needs a crash and two candidates within one fsync, and random faults
did not arrange that. The simulation now holds each packet against its sender's disk, which catches it in every seed,
and the other three rules have a small test each.

## What recovery can tell apart

raft-engine's strict mode refuses to start after a torn write. Its default mode takes damage anywhere in the last file
for a torn write and drops the rest, acknowledged or not, and it checks the entries of only the last record. So each
fsync covers exactly one record, and batches are numbered in a small file beside the log: a log that ends before that
number is refused. The file is not synced, which would double the fsyncs. Damage to the last seconds of writes
together with a loss of power, and a directory put back from an old copy, are left to [the rules for old
disks](old-disks.md).

One record for all groups has a cost: reading one entry back reads and checks its whole batch. A cache of 64 MiB keeps
that off the path of members that keep up.

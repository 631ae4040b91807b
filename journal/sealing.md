# Sealing, and reading without leaders

## The problem

Ninety days of 64 shards are 5,760 partitions, of which about a hundred take writes. Each is a Raft
group that ticks and sends heartbeats, and each needs a leader and a majority for every query that
touches it. An idle cluster of three nodes and 2,000 partitions showed the cost:

| partitions | cores used by each node |
| --- | --- |
| none | 0.05 |
| 2,000 open | 0.72 |
| 2,000 sealed | 0.07 |

That is a debug build, on a machine that was shared and overloaded, measured once: trust the ratio
and not the figures. `PYTHONPATH=tests python -m measure.idle` repeats it.

## Options

Only the second was built. They differ in what has to be proved, and not in speed.

**A seal in the partition's log.** The leader appends `Seal(reopenings)` and stamps nothing more, and once
that commits the catalog records its index. The state is then in two places. Replicas must keep the
last seal through flushes and checkpoints, or a new leader would not know whether it may stamp. And
since a seal may be on its way to the catalog at any time, a leader that finds one must raise the
count of reopenings there even if the catalog says open.

**A seal in the catalog alone.** Changes of the catalog are already stamped, and a stamp's reply
already brings every change below it. So a leader that has a stamp knows, for free, whether the
partition was open at that stamp. The log, the store and fail-over know nothing of sealing. The price
is two changes of the catalog for a seal instead of one, which a node makes for all its partitions at
once.

## Why it is right

A partition is `Open { since }`, `Closing` or `Sealed(fence)`, and counts its reopenings.

1. A write stamped W is appended only if a catalog that has every change below W says
   `Open { since }`, with `since < W`. So the change that next closes it is stamped above W.
2. A fence covers every write that was stamped before it was asked for. A leader asks for the seal's
   fence after it has seen `Closing`, so that fence covers all the writes so far, whichever
   leader took them.
3. `Sealed` lands only if there has been no reopening since the partition was closed.
4. A query at T has every change below T. If its catalog says `Sealed`, any later reopening is stamped above
   T, and so are all the writes after it.

`since` is easy to think needless. But a leader's copy of the catalog can be *later* than its stamps.
If someone else reopened the partition at R, above W, then a query between W and R has read it as
sealed, and the write must not appear at W after all.

The fence has to be committed before it is recorded. Otherwise a replica might only pass it after an
election, which a lone survivor cannot hold.

## How it was checked

The fault test kept every promise with `seal_after = '1s'` for 90 s of the default faults, and with `'0s'`
for four minutes of `--all-faults --seed 2`. At zero, even busy partitions are closed twice a second, so
sealing races with writes all the time. Both were debug builds.

With rule 1 taken out, the first test of late rows still passed: the replicas had applied the write by the
time that they were asked, whatever the fence said. Only a replica that is behind shows a fence that is too
low, so there is now a test that leaves one behind, and alone.

## What sleep broke

Both were found by reading, and now have tests.

- **Nothing watches a sleeping leader.** Its followers would name it for ever after its death. Any
  request that reaches a sleeping member which does not lead now wakes the group.
- **A sleeping leader does not miss its followers.** `trefoil recover` leaves alone the groups that
  have a leader, so it would have skipped those whose only survivor was asleep in office. It now wakes
  them, and gives them time to step down, before it asks.

A leader checks for its majority before it reopens a partition, so a write that is bound to be refused
does not cost the partition its seal, and with it its readers.

## Stale reads

An open partition can be read without its leader too, at a stamp for which a committed fence is known.
While a connection allows stale reads, its node takes a stamp and fences every open partition about five
times a second, and keeps the last such *cut*.

- **A connection's writes are ordered against cuts by the monotonic clock, and not by their stamps.** A
  gateway does not learn the stamps of its writes, and one of unknown outcome has none to learn. But a
  stamp that was asked for after a write was acknowledged is above it.
- **Falling back to a fresh stamp is a trap.** A cut is published a round trip after its stamp. A busy
  connection that had once read afresh would be ahead of every cut, read afresh again, and have nothing to
  fall back on in an election. So it goes on reading at its own last snapshot, while that is young enough,
  and the cuts overtake it.
- **A cut is all or nothing.** While any open partition has no leader there is no new one, and once the
  last is too old, stale reads take the fresh way. Fences kept for each partition would do better in a
  long outage of a few partitions, but a query has its stamp before it knows which it will read.

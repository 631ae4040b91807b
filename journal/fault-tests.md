# The fault test

## The problem

The promises are about what clients see while things fail, so the test is a client. It was written
from the promises alone, by someone who had not read the server.

## A history that needs no search

Checking that a history of arbitrary reads and writes is consistent takes a search, and every write
of unknown outcome multiplies it. Faults make many of those. So the workload is shaped until every
answer says outright which writes it includes (`crates/faults/src/lanes.rs`):

- Registers alone would not do: a later correction hides a lost write. So each write also leaves
  receipts that are never replaced.
- A receipt's value is a power of two. `sum(value)` is then the set of visible writes, and
  `count(*)` exposes a row counted twice. One checker so covers both scans and aggregates.
- A client abandons its keys after an unknown outcome, unless it sees that the write has landed.
- Every read returns its stamp. Each write then has a highest stamp that lacks it and a lowest that
  has it, and most promises are inequalities between those. That compares all reads with one
  another, even those that ask for different rows, so reads can stay small.

## Cutting the network without root

Nodes listen on 127.0.0.1 and advertise 127.0.0.2, where a proxy finds the caller through `/proc`.
The server needed no change. The price is that a cut holds back bytes above TCP: the kernel still
acknowledges them, so TCP's own timeouts and back-off are not tested. Only separate machines do that.

## Can it fail?

Bugs were planted in a scratch copy of the server at 1ad32df, one at a time. All runs are on three
nodes, on a machine that was shared and overloaded. The same binary with no bug passed.

| planted bug | run | result |
| --- | --- | --- |
| A partition's leader acknowledges once its own log is fsynced | default faults, seeds 1, 2, 3 | `LostWrite` in all three |
| Queries skip the fence | default faults, seed 1 | `MissedWrite` before the first fault; also `TwoAnswers`, `NotACut`, `TooStale` |
| A wiped node keeps its identity, and votes | `--faults wipe`, seed 1 | `MissedWrite`, `TwoAnswers`, `NotACut`, from the first wipe that was set as a trap |
| A write of unknown outcome is reported as refused | default faults, seed 1 | `RefusedButVisible` |
| The log does not recognise a retried write | default faults, seed 1 | **not caught**, until [replies were lost](#a-retry-that-comes-too-late) |

Only the first row was run with today's default faults; the others were run before `black-hole`
was added, and the fence and the wipe also before `flap` slowed its links.

The first bug was the instructive one. With kills, pauses and clean cuts, one run caught it by a
mere two writes, and the next run missed it. A leader checks that it has a majority just before it
appends, so a clean cut has to fall into a very short gap. Slowing the link before the cut was my
guess at a cure, and the run that missed it had that. What worked is `black-hole`: small messages
pass and large ones do not, so the leader stays confirmed while its entries reach nobody, and is
then killed. A plain wipe proved nothing either. It takes the trap: a third node that is behind, and
the only other holder of the writes down.

The last bug shows only if a first attempt lands after both its retry and a later correction. The
checker knows that pattern (`CorrectionUndone`, in its unit tests), but no run produced it.

## A retry that comes too late

That was the wrong order to wait for. The first attempt need not be late: it is enough that it lands, its reply is lost,
and the *retry* comes after a correction. No client did that, since each waited for its reply. So
there is now a client on each node that watches for its write through the next node, and corrects it
there as soon as it shows.

| fault | with the bug planted |
| --- | --- |
| Everything sent to one node is held for 0.1 s, and a quarter of it is lost with its connection | Caught by one read, in one run of four. The whole cluster's writes stalled for 5 to 7 s, each time, so hardly anything could be corrected. |
| `lose-replies`: only replies to requests of more than a packet are held, for 0.6 s, and half are lost | `CorrectionUndone` with each of seeds 1, 2 and 3, from one fault of under 5 s. Other nodes stalled for 0.2 s. |

The proxy knows nothing of the protocol: size alone tells a write from a stamp or a ping. The fault now
lasts until three writes have been overtaken, and a run in which none was is `Vacuous`.

The stalls of the first attempt are a finding of their own, and were not traced: a node that is flaky, and
not away, can hold up the others for as long as it stays so.

With the same change CI gained a second cluster, for a wipe, a roll-back and three kinds of corruption. Side
by side, on a shared machine at a load average of about 80, the two runs took 100 s and 89 s. That seed set
neither the wipe nor the roll-back as a trap, so the first of each now always is one.

## What it found

| server | run | finding |
| --- | --- | --- |
| 4e2f84c | `--faults roll-back` | Saved writes were lost for good, and digests differed. The node on its old disk and the one that was behind elected leaders. Nothing guarded against old disks yet. |
| 4e2f84c | `--faults wipe` | No wrong answer, but the node never got its replicas or its vote back. Rebuilding did not exist yet. |
| before 4e2f84c | `--faults fill-disk` | The node exited when its log could not be written. |
| 4e2f84c | `bridge` | No violation, but when two of three nodes cannot reach each other, clients of the third stall for about 3 s. |
| 4b8986d | `--faults corrupt-segment --seed 22` | The damaged segment was never served, and never repaired. Queries that had no other replica to ask failed with `XX001`, which the test does not allow. |
| 4b8986d | `--faults corrupt-log --seed 24` | The node noticed its truncated log, and exited instead of rejoining. |

With kills, pauses and network faults it has found no violation by the server: at 4e2f84c in three
runs of a minute, at 4b8986d on three and five nodes, and at 1ad32df in twelve minutes on three nodes
(seed 12, with `skew-clock` and `reboot` too; 36,740 saved writes). Twelve minutes on six nodes (seed
11; 59,576 saved writes) failed with one `NodeDied`, and nothing else: a paused node got SIGHUP. The
run was in the background, and another command of mine ended in that second. That is the likely
cause, but I did not prove it. In those two long runs, losing one node stalled the others for a
median of 1.2 s. Three of 74 stalls were over 2 s, the worst 4.7 s, at a load average of about 100
on 32 cores.

## Old disks, rebuilds and full disks

A second checker, who had written neither the server nor the test, ran the faults that destroy data
against 7b0f7f0. The load average was 120 to 320 on 32 cores. Each run was made once, all but
the last with `--patience 60s`. *Mixed* is `wipe,roll-back,roll-back-reboot,corrupt-log,lose` three times over,
then the default faults except `outage`, then `reboot`.

| `--faults` | nodes | seed | seconds | result |
| --- | --- | --- | --- | --- |
| `wipe` | 3 | 101 | 50 | passed |
| `roll-back,roll-back-reboot` | 3 | 102 | 50 | passed |
| `corrupt-log,reboot` | 3 | 103 | 50 | passed |
| `lose` | 3 | 104 | 50 | passed |
| `rolling,bridge` | 3 | 105 | 50 | passed |
| `fill-disk` | 3 | 106 | 50 | passed |
| mixed | 3 | 111 | 130 | passed |
| mixed | 5 | 112 | 130 | **`NoRecovery`**: bug 1 |
| mixed, and `rolling` | 6 | 113 | 130 | **`NoRecovery`, `DigestsDiffer`**: bug 1 |
| `wipe,wipe,roll-back,lose,reboot,kill-all` | 3 | 114 | 130 | **`NoRecovery`**: bug 2 |
| `reboot,reboot,kill,isolate,flap,black-hole,pause,rolling` | 5 | 115 | 130 | passed |
| `fill-disk,fill-disk,kill,wipe,reboot` | 3 | 116 | 130 | passed |
| `wipe,roll-back,corrupt-log,lose,isolate,black-hole,pause,one-way` | 3 | 121 | 70 | passed |
| `lose,wipe,fill-disk,kill,flap` | 5 | 122 | 70 | passed |
| `rolling,bridge,reboot` | 6 | 123 | 60 | passed |
| the default run | 3 | 1 | 90 | passed |

No run saw a wrong answer or a lost write, but the three that failed could not read everything back.
A fault that destroys data takes long, so in the mixed runs not every kind that is named occurred.

1. **A replica lost files that nobody had harmed.** A partition moved off a node and back. Some 20 s
   after the new copy, one of its segments was missing. A leftover of the deleted replica had removed
   its file by name, and the successor used the same names. It needs spare nodes and a short grace,
   so no run on three nodes could find it. Fixed in 5f18874.
2. **A power cut just after a wipe stopped the cluster for good.** The two rebooted voters waited to
   hear from the third, which could not be admitted without them. That was the design, but one bad
   disk is what we promise to survive. `trefoil recover --lost 3` revived a copy of that cluster in
   seconds. Since db1ddea a disk that is known to be gone is not waited for.
3. **Stalls of 3 s**, each time, under `bridge`, with one full disk, and after a plain wipe. A query
   waited for a replica that could not reach its fence. Since b0d32fe it asks another after 0.3 s.

Not explained: with seed 123, a `bridge` of 1.4 s early in the run stalled other nodes for 9.7 s.

After those fixes, at d7b4987, seeds 112, 113 and 114 passed with the same arguments; 114 met the same
power cut after the same wipe. So did two new runs on three nodes: `bridge,fill-disk,wipe` (seed 131,
90 s), where a bridge or one full disk alone now stalled the others for 0.3 to 1.3 s, and
`corrupt-segment,corrupt-manifest,kill,isolate` with `seal_after = '1s'` (seed 132, 100 s). One stall
remains unexplained: with seed 113, both times, a pause of 4.7 s held up other nodes until it ended.

## Every fault at once

A third checker, who had written none of it, ran these once each, at a load average of 50 to 90 on 32
cores. *Sealing* adds `seal_after = '1s'` to the default settings.

| server | faults | nodes | seed | seconds | result |
| --- | --- | --- | --- | --- | --- |
| f7986e5 | all, sealing | 3 | 201 | 450 | **`NoRecovery`**, and so `Vacuous` |
| f7986e5 | all | 6 | 202 | 450 | passed |
| f7986e5 | `fill-disk,roll-back-reboot`, sealing | 3 | 203 | 130 | passed |
| f7986e5 | the same | 5 | 204 | 130 | passed |
| 40ad0b2 | all | 3 | 205 | 240 | passed |
| 40ad0b2 | all, sealing | 6 | 206 | 240 | passed |
| 026a124 | all, sealing | 3 | 201 | 450 | passed |
| 026a124 | all | 6 | 207 | 450 | passed |

**An emptied node could not find its cluster.** With seed 201, two of the three first nodes were lost
and replaced, and then the third was wiped. Its `join` list named only the dead. A reboot of all
followed, the other two waited to hear from it, and the cluster was down for good. I first took it for
bug 2 again; the node's log showed that it had reached nobody. No answer was wrong, but nothing could
be read back. It takes three rare faults in order, which no shorter run had drawn. Fixed in 026a124.
There the same seed met the same losses, wipe and reboot, and writes resumed about 1 s after the restart.

Stalls that break no promise: with every disk full, fresh queries stalled for about 5.5 s in three
cases (seeds 203 and 206), and for under 1 s in the others. Two of the three came just after a reboot.
In the last run of seed 201, the fault that fills every disk lasted 35 s instead of 4 s, and writes stalled for
16 s of it. That is not explained.

## Power cuts

Only a power cut tests fsync, and only separate machines test TCP's own timeouts. These runs were on
four two-core VMs: three nodes, and one for the clients, with `--url`. A cut drops what was not
fsynced, in whole blocks of 4 KiB, so it tears no block.

The first, by the server's author, was 6 minutes on 7b0f7f0 with seed 41: 22 power cuts, of which 14
hit all three nodes, and 3 partitions. It saved 47,266 writes and got 38,426 answers, with no
violation. After each cut of all three, writes resumed within about 1 s of the restart. The longest
gap of one client was 18.5 s, which is not explained.

The second, by the third checker, was 30 minutes on f7986e5 with seed 4207, `--log-tail 256KiB` and
`--seal-after 5s`. It was not repeated on 026a124.

| fault | times |
| --- | --- |
| a power cut of all three nodes, with or without their marks | 28 |
| a power cut of one, with or without its mark | 33 |
| of those cuts, ones that also emptied one disk (two in a cut of all; one of these the founder's) | 4 |
| a partition of 6 s: whole, one-way, or between two nodes only | 48 |
| a pause of 5 s | 18 |

It saved 207,549 writes and got 111,354 answers, with no violation. The nodes logged no panic and no
error, and no disk that had only lost power was taken for an old one.

The test reported a longest stall of 21 s, which was not traced. After 7 of the 28 cuts of all, nothing
was saved through one node for 15.0 to 15.2 s from the cut. That is the clients' own timeout, and a cut
closes no connection, so they were probably waiting for a reply from the dead process. The 21 s and the
18.5 s may be that timeout and the next fault together. None of this is proved.

[stalls.md](stalls.md) takes up the stalls that are left unexplained above.

## After the work on speed

Thresholds, witnesses, a new transport, hedges, cached plans, summaries, tiles and resent batches all came in one day.
A fourth checker, who had written none of it, listed the promises from the documents and held them against the tests.

| promise | what records and checks it under faults |
| --- | --- |
| Saved; all or nothing; refused means not saved; checked whole; the last row wins; a retry undoes no correction; documented errors | the fault test; fsync only under power cuts |
| Read your writes; one cut; one answer; pins; stale reads; no strange row; equal digests | the fault test, but **only for sparse rows and plans made afresh** |
| No crash; recovery without an operator; old, damaged and full disks; clocks; rolling restarts; sealing; late rows | the fault test, with `--all-faults` |
| The same answer from summaries, tiles and cached plans; a resent batch takes effect whole, and in order with corrections | **nothing did** |
| Retention, draining, zones, `recover`, failed fsyncs, bounds on logs | tests in `tests/`, with no recorded history |
| Stalls of at most 2 s | measured, and not asserted |

The gap in the plan cache was a surprise. Every read of the fault test asks for `trefoil_snapshot()`, and `system.queries`
shows that such a query is planned each time.

### Panels under faults

`tests/under_faults/panels.py` fills the gap; its header has the method. That it reaches those paths was seen in `EXPLAIN`
(`Totals`, and 21 blocks and then 6), in `system.queries`, in a profile, and in what a node wrote for each resend: 1 kB if it was
the same, and 21 kB if one row differed. That it can fail was shown by making its client lie, for 6 s each: one correction
that was never sent, stale reads passed off as fresh, and ignored pins gave 83, 766 and 115 violations. No bug was planted
in the server. It cuts no links by itself, and its partitions have too few series for the store to keep their groups.

### The runs

Each was made once, at a load average of 30 to 130 on 32 cores. *All* is `--all-faults`. In the first two runs of panels, every query
still asked for its stamp.

| server | test | nodes | seed | minutes | saved | answers | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51b29fa | all | 3 | 7301 | 12 | 127,277 | 90,820 | passed |
| 51b29fa | all | 6 | 7302 | 6 | 47,209 | 48,612 | passed |
| 51b29fa | all, sealing | 3 | 7303 | 6 | 78,926 | 57,151 | passed |
| 51b29fa | panels | 3, 6, 3 | 7311 to 7313 | 1, 4, 4 | 38,060 | 80,620 | passed |
| 8bf3a24 | all | 3 | 7321 | 12 | 151,638 | 90,867 | **`NoRecovery`**, and so `Vacuous` |
| 8bf3a24 | all | 6 | 7322 | 12 | 206,942 | 146,177 | passed |
| 8bf3a24 | all, sealing | 5 | 7325 | 10 | 202,085 | 146,749 | passed |
| 8bf3a24 | panels | 3 | 7323 | 5 | 18,860 | 33,727 | passed |
| 8bf3a24 | panels | 6 | 7324 | 5 | 18,564 | 39,875 | passed |

For partitions of many series, `trefoil bench --seed 7326 --turbines 200 --shards 2 --history 10m --panel-rate 60 --duration 60s
--scenario steady,backfill` ran on three nodes of 8bf3a24 through 8 kills and 6 pauses. It checked 10,800 panels, 8 of them in
part, and the totals of 18 million rows. None was wrong.

**A node that is over half full cannot start afresh.** With seed 7321 a log was cut short ten minutes in, when the node's
replicas took about half of its 1 GiB. It set its files aside in `former-*`, and ran out of room while it copied new ones. The old
files go only once *all* have been rebuilt, so it tried again every few seconds to the end of the run. The other two nodes went
on, with two copies. No answer was wrong, but the last reading back could not be done. It takes a long run on three nodes to fill
the disk that far. The same must hold for a disk that has gone back in time.

Since 750643f each old replica is deleted as soon as it has been replaced. The disk still needs room for the copies that are under
way. To meet the case for certain, a node with 379 MiB in 48 replicas was left 265 MiB of room, and its log was damaged. 8bf3a24 was
not whole after 60 s. 750643f was whole after 19 s, and its digests agreed. That was done by hand. `tests/disks/test_old_disks.py` checks that
an old replica goes while another is still being copied, and fails on 8bf3a24. Seed 7321, unchanged, passed on 750643f.
That commit also passed five minutes of all faults on three nodes (seed 7341; 58,345 saved writes) and on six (seed 7342; 125,014). The
panels and the power cuts were not repeated on it.

Stalls that the documents allow, but that are over 2 s: `black-hole` held up the other nodes for 2.3 to 3.0 s in seven cases
of nine on 8bf3a24, and `slow` for 3.0 and 3.6 s in two of seven.

### Power cuts again

8bf3a24 ran for 31 minutes on four two-core VMs, with the clients on a fifth, and with `--log-tail 256KiB --seal-after 5s --grace 8s`.
The fault test (seed 7330) and the panels (seed 7331) ran at once, each with `--url`. Every cut also took the mark.

| fault | times |
| --- | --- |
| a power cut of all four nodes | 33 |
| of one, for 3 s or for longer than the grace time | 35 |
| a partition of 6 or 12 s: of one node, in halves, one-way, or between two nodes only | 40 |
| a pause of 5 or 11 s | 12 |
| a fifth of one node's packets lost, for 6 s | 9 |

The fault test saved 409,678 writes and got 202,550 answers. The panels saved 94,809 writes, with 8,557 resent batches and
8,620 races, and got 175,401 answers. Neither saw a violation. The nodes built 946 replicas meanwhile, logged no panic and no error, and
took no disk for an old one. The longest stall of any node's clients, a faulted node's included, was 26 s, and was not traced.

### Changes to the tests, checked

| change | verdict |
| --- | --- |
| A partition's last replica may answer (4fc437c) | Justified: a query "may be refused", and need not be. Its rows are checked, and two new tests fix when it must answer and when it must not. |
| The proxy's shared look at the sockets (3ca1fc6) | As strict: a caller uses only a look that began after it came, and one that is not found is still hung up on. |
| Correctors, `lose-replies`, traps the first time, a whole round of faults; the log's storms | Stricter. They do change what an old seed does. |
| `test_full_disk.py` with a buffer of 16 MiB (bf95129) | As strict: the same rows and assertions, against a tighter bound. The default's own size is no longer tried. |
| `...another_merges`, with a buffer of 1 KiB and corrections until a merge (ba340d1, f5d23cb) | As strict. The workload changed, but what had failed was its demand to see a merge, which stays, as do its checks of answers. |
| The simulation's faults run their course (4bd94c1) | Justified, since no real node stops half-way through a stop. The same change added a fresh read at the end. |
| Its count of "copies seen" became "checkpoints asked for" | It counts requests and not copies, but wants five times as many, and "replicas moved" is still demanded. Accepted. |
| It excuses a wipe in a group of two voters | The limit is documented, and the record is still checked. But **it is looser than it says**: it looks at any machine's log at the end, not at the group when it was wiped, nor at whether that group is the one that is stuck. And an excused run skips the last reads and digests. The cap of one run in a hundred is what keeps it honest. |
| The engine tests' links close in order, and the fault freezes the link (b9d4c8a) | As strict: the same assertions, with the freeze certain to come while the request is out. |
| The engine tests hedge only after 60 s | Right, since an early hedge would go round the fault, and `lateness.rs` tests hedges. But the tests of a frozen node have no time limit, so if giving up on a suspect broke, **a hedge could pass them a minute late**. |

## After cohorts, rollups and a thousand nodes

A fifth checker, who had written none of it, held the documents against the list above. The five promises are unchanged. These are new:

| promise | what recorded and checked it under faults |
| --- | --- |
| The same answer from cohorts' summaries, excerpts and packed cells | *wider*, and `trefoil bench` with large cohorts |
| The same answer from rollups and dormant replicas, also after late writes | *wider* |
| `ALTER TABLE` changes only windows that have yet to be opened, and so no answer | *wider* |
| A small upload goes to the table that has its name now. It is saved once, and if it is refused, never. | *churn* |
| An early election, the leader's own check of its majority, and going round a replica that lags, all change no answer | the fault test, and all of the others |
| A damaged rollup, or a sealed replica's damaged index, is found when it is read or scrubbed | **nothing aims at these** |
| Overload is refused within about a second; windows are spread by weight; cached plans for more conditions | tests of their own, with no recorded history |

Two recorders were written for this check, and **are not in the repository**.

- *Wider* is the panels' check with cohorts of 20 series, windows of two hours or a day, corrections to the extremes of old windows, panels over
  up to three days, most writes through Flight SQL, and an `ALTER TABLE` every few seconds. It ran twice at once, with a row each second and each
  minute. An hour by model read 26 blocks where one turbine's read 122, and each node ended with 26 to 41 rollups. That replicas went dormant was not observed:
  the windows were idle for long enough.
- *Churn* drops and creates one table, with its columns shuffled, every few seconds, while four clients upload to it. It finds each table's last stamp
  by bisection and reads it there, so every upload must be in exactly one table or, if it was refused, in none.

With clients that lied, for 8 s each, they reported 665 and 11 violations. No bug was planted in the server.

### The runs

Each was made once. *All* is `--all-faults`, on one eight-core VM.

| server | test | nodes | seed | minutes | saved | answers | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b64250c | all | 3 | 8201 | 10 | 172,299 | 113,412 | passed |
| b64250c | all | 6 | 8202 | 10 | 254,372 | 180,385 | passed |
| b64250c | all, sealing | 3 | 8203 | 6 | 107,611 | 76,042 | passed |
| 3a921a1 | all | 3 | 8204 | 6 | 105,429 | 76,012 | passed |

Six short runs of the fault test, the panels and the new recorders had passed on a build from a little before (seeds 8101 to 8106).

Then six recorders ran at once, with `--url`, against nodes on four two-core VMs, with `--log-tail 256KiB --seal-after 5s --grace 8s --block-rows 1024`.
b64250c ran for 28 minutes (seeds 8210 to 8215), and 3a921a1 for 7 more on the same disks (8230 to 8235). The benchmark had
`--turbines 600 --sites 6 --shards 2 --history 5m --panel-rate 60`. The nodes' cores were often saturated.

| fault | b64250c | 3a921a1 |
| --- | --- | --- |
| a power cut of all four, with their marks | 13 | 4 |
| of one, for 3 or 12 s | 19 | 4 |
| `kill -9` of one | 11 | 5 |
| a partition of 6 or 12 s: of one node, in halves, one-way, or between two only | 31 | 6 |
| a pause of 5 or 11 s | 13 | 2 |
| a fifth of one node's packets lost | 8 | 4 |
| one node applies 2 s late | 6 | |

| recorder | b64250c: saved, answers | 3a921a1: saved, answers | result |
| --- | --- | --- | --- |
| the fault test | 285,013; 142,770 | 73,369; 45,983 | passed; **`UndocumentedError`**, twice |
| panels | 68,283; 118,317 | 20,027; 27,418 | passed |
| wider, both | 99,574; 79,208 | 26,907; 20,673 | passed |
| churn | 101,301; 630 tables | 27,355; 172 tables | passed |
| the benchmark | 135M rows; 35,380 panels checked | 49M rows; 22,227 | none wrong |

No write was lost and no answer was wrong. The nodes logged no panic and no error, and all digests agreed after each part.

**A stale read can miss a new table.** With seed 8230, two reads that allowed 4 s of staleness failed with `42P01`, some 10 ms after the test had
created its table on another connection, and before any fault. Their nodes' cuts were older than the table. Alone, the test does not meet this, since a node keeps no cuts
until somebody asks for them; here the other recorders had. By hand it happened five times in five, for up to 0.17 s, and never to a fresh read or to the
connection that had made the table. That is a true earlier snapshot within the bound, but no document says that it may lack a table, and the test allows no such error.
Either the server should try a fresh snapshot when a stale one lacks the table, or the test should wait out its bound first. That run stands as failed. Since 6f8cc66 the server tries a fresh snapshot, and `tests/queries/test_stale_reads.py` has a test that fails without that. Seed 8230 then passed on 6f8cc66, in 7 minutes on four new
two-core VMs with 8 power cuts and 13 other faults: 68,132 saved writes and 43,555 answers. So did the other five recorders, and all 204 digests agreed. Some of the benchmark's writes waited
for its own time-out of 60 s, which was not looked into.

### Stalls

Gaps of over 10 s in one node's answers, on the four VMs, were held against the times of the faults.

- **The 15 s after a power cut are the clients' timeout**, as was guessed above. Such gaps begin at the cut, and end when calls that were under way give up with
  `no reply in 15s`. Other clients wrote meanwhile: saved writes never paused for over 5.3 s in the whole cluster, which was during a split in halves.
- Those of 18 to 23 s are that timeout and the next fault of the same node together. The rest are of a node that was itself away for 11 or 12 s.
- One of 10.4 s is not explained in full: a read that began during a split of 6 s was answered 3.5 s after it had healed.

Under the test's own faults, gaps of over 10 s came only while a majority was cut off, down or being rebuilt. `slow` held up the other nodes' writes for as long as 5.1 s, and `black-hole` for 2.2 s.

### Changes to the tests, checked

The fault test, the panels' check and the nodes' simulation have not changed since 35fe557.

| change | verdict |
| --- | --- |
| The log's simulation has two more stories, of a leader that is said to be gone | Stricter. Its random seeds never say so. |
| The gate must refuse from 0.8 s on, and not from 3.1 s | Stricter. |
| The gate's standing backlog went from 1,000 queries to 4,000, and its limit from 5 s to 1.5 s (10e8c26) | **Not the same test**: a short standing backlog is now left be, on purpose and as documented. It is stricter for a long one. The test was itself new. |
| The store's random tests doze, shard by their first tag, and draw the first layout at random | As strict: the same assertions, over more states. Old seeds do other things. |
| The memory pool's test has 2,400 and 3,200 the other way round (3a921a1) | As strict: it follows a changed limit, and is still exact. |
| The engine tests gain a replica that lags; repair's stories open successive windows; the harness names at most eight seeds | As strict: no assertion changed. |

## After recovery epochs, receipts, workers, TLS and new ways to write

Another checker, who had written none of it and did not read the server, listed the promises from the documents again. The fault test
had gained faults for restores, recoveries, new addresses, receipts, misplaced disks and clocks. No recorded history covered batches of
inserts, Flight SQL's `executemany`, line protocol, SQL by HTTP, TLS, killed workers or the trash, so
[`tests/under_faults/protocols.py`](../tests/under_faults/protocols.py) was written for those.

That it can fail was shown in two ways. With `--plant`, its clients lie about one call in twenty: writes that were never sent, false
refusals, stale reads and ignored pins gave 515, 334, 32 and 26 violations, in 8 to 15 s each. And servers whose `fsync` was replaced by one
that does nothing, for 11 s before a power cut of all three, gave 4,408 of `MissedWrite`.

### What it found

1. **After a power cut, a node's next restart failed for good.** The node said that a file of its write-ahead log "has format version 1".
   The library behind the log writes a new header, with its own default version, into a file that it finds without one, and the new check of
   format versions refused that. (The header was seen on disk; that the power cut had emptied the file is inferred, and emptying it by hand has the same
   effect.) All 14 clean restarts among the power cuts of seed 9060 ended so. **The three recorders passed all the same**, because
   with `--url` they cannot see a node die, and each next power cut dropped the bad header again. Only the nodes' logs showed it. An earlier run had had
   power cuts alone, and no clean restart between them. The fault test met the same bug with seed 9061, when `corrupt-log` cut that header short.
   Fixed in c6aec6a. There seed 9061 met the same damage and passed, and under seed 9060 each of 134 starts served, with no error in any log.
2. **An emptied node that came back at a new address waited for an operator** (seed 9023, `wipe` and at once `readdress`). A replaced container does
   just that. Fixed in 8718580, where the same seed passed.
3. **A rolling restart fails queries that run in stages.** In 24 restarts with SIGTERM, 7 queries with `trefoil.distribute = on` failed with `57P03` on other
   nodes. The documents promised otherwise, and now state this limit. The server was not changed.
4. **Rebalancing makes more moves than it needs.** With seed 9014, on five nodes at a load average of up to 310 on 32 cores, a restart outlasted the grace of 5 s,
   and replicas were still moving 90 s later, which is `NoRecovery`. There had been 42 moves, five of them of one partition. That run stands as failed, and the
   server was not changed. On a quiet VM the same seed passed, which shows little, since no restart there outlasted the grace.
   The planner has been [mended since](rebuilding.md#evening-out-without-needless-moves).

Apart from the planted errors, no run lost a write or gave a wrong answer. Three early runs ended by mistakes of the check itself. Two had their nodes' ports in the VM's ephemeral range, so a node could
not listen again. In the third, the new recorder crashed on a connection that broke just after another error. With those mended, the same seeds passed.

### The runs

These were on VMs of eight cores. The power cuts had three nodes and the clients on four VMs of four cores, with a plain and a secured cluster side by side.

| server | test | nodes | seed | faults | saved | answers | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8718580 | all faults | 3 | 9062 | 54 | 133,519 | 85,652 | passed |
| 8718580 | all faults | 5 | 9061 | 36 | 185,832 | 122,517 | **`NodeDied`, `NoRecovery`**: finding 1 |
| 8718580 | restores, recoveries, addresses, wipes and clocks | 3 | 9023 | 24 | 56,637 | 39,362 | passed |
| 8718580 | panels | 3 | 9065 | 58 | 34,731 | 59,323 | passed |
| 8718580 | protocols | 3 | 9063 | 70 | 23,493 | 19,154 | passed |
| 8718580 | protocols | 5 | 9064 | 84 | 18,656 | 14,386 | passed |
| 8718580 | all three, under 31 power cuts, 7 clean stops and 10 partitions | 3 | 9060 | 48 | 118,598 | 106,661 | **nodes died**: finding 1 |
| c6aec6a | all faults | 3 | 9082 | 41 | 52,413 | 34,995 | passed |
| c6aec6a | all faults | 5 | 9061 | 44 | 199,716 | 120,315 | passed |
| c6aec6a | restores, recoveries, addresses, receipts and damaged logs | 5 | 9083 | 28 | 90,473 | 73,837 | passed |
| c6aec6a | panels | 3 | 9086 | 55 | 29,955 | 49,284 | passed |
| c6aec6a | protocols | 3 | 9084 | 67 | 17,304 | 13,455 | passed |
| c6aec6a | protocols | 5 | 9085 | 70 | 16,215 | 12,738 | passed |
| c6aec6a | all three, under the same schedule of power cuts, with some on other nodes | 3 | 9060 | 48 | 112,425 | 99,251 | passed |

A power cut while the log moves to a new file was imitated by hand, with a new last file that was empty or had half a header. On c6aec6a the nodes restarted twice
with every row. If the file before it still ends in its preallocated zeros, they take the log for damaged. The library is believed to trim and sync that file first, and
no real power cut left it so. [A full disk did](bugs/disks/full-disk-ruins-the-log.md).

Not covered by any recorded history: `ACCEPT CLOCKS`, purging the trash, salvaging, the limit on replicas, changes of users and certificates, draining and zones.

## After runs, general tiles, generic plans, proxies, deletions and backups

A checker who had written none of it listed the promises from the documents again. No recorded history had a join to another table, a kept subquery,
a window that follows the clock, a split site or a backup, so [`tests/under_faults/shortcuts.py`](../tests/under_faults/shortcuts.py) was written for those. It holds each
panel against a plain scan at the same stamp, and each restored table against its source at the backup's snapshot. With `--plant`, which compares with an earlier
snapshot, it gave 938 violations in one short run. No error was planted in a backup.

### What it found

**Three nodes wait for ever if one is lost for good and the other two are rebooted before it has been replaced.** Seeds 9203 and 9300 both drew `lose` and, 0.8 s later,
a `readdress` that also took the nodes' marks. Both survivors were then `in_doubt`, and waited to hear from the node that was gone, which is `NoRecovery`. The server did what
[the price of old disks](../docs/recovery.md#old-disks) says. But the promise that the cluster recovers without an operator does not list that limit, and the test takes `reboot` and
`readdress` for faults that may follow any other at once. Neither the rule nor the test's pairing is new. Both runs stand as failed, and neither could read its writes back at the end.

No run gave a wrong answer or lost a write that was looked for, and no node panicked.

### The runs

Each had a VM of four to eight cores. "Proxies" is `TREFOIL_STAMP_GROUP=2`. `--changes` checks nothing after a forced recovery, so the runs named "changes" had every fault but `restore` and `recover`.

| server | test | nodes | seed | faults | saved | answers | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f9de664 | all faults, `--changes`, proxies | 5 | 9202 | 46 | 149,467 | 184,889 | passed |
| f9de664 | changes, proxies | 3 | 9203 | 39 | 59,451 | 52,407 | **`NoRecovery`** |
| f9de664 | shortcuts, before it split a site | 3 | 9208 | 18 | 3,905 | 8,270 | passed |
| f9de664 | the same, with proxies | 5 | 9209 | 32 | 3,998 | 15,858 | passed |
| 5980a05 | all faults | 3 | 9300 | 41 | 101,901 | 71,999 | **`NoRecovery`** |
| 5980a05 | all faults | 5 | 9301 | 49 | 166,233 | 133,865 | passed |
| 5980a05 | all faults, `--changes`, proxies | 5 | 9302 | 44 | 143,407 | 167,198 | passed |
| 5980a05 | changes, proxies | 3 | 9303 | 39 | 77,287 | 68,518 | passed |
| 5980a05 | changes | 5 | 9304 | 42 | 150,297 | 122,005 | passed |
| 5980a05 | panels | 3 | 9305 | 42 | 29,914 | 83,602 | passed |
| 5980a05 | protocols | 3 | 9306 | 59 | 17,816 | 14,648 | passed |
| 5980a05 | protocols, proxies | 5 | 9307 | 71 | 14,335 | 12,050 | passed |
| 5980a05 | shortcuts | 3 | 9308 | 38 | 6,474 | 18,959 | passed |
| 5980a05 | shortcuts, proxies | 5 | 9309 | 49 | 6,099 | 24,435 | passed |
| 5980a05 | all four, on separate VMs with power cuts | 3 | 9310 | 30 | 100,806 | 111,838 | passed |

On 5980a05, `--changes` checked 3,887 deletions that removed rows. Seeds 9308 and 9309 took 136 backups and compared 134 restored tables, in each layout. The last run had
ten power cuts, five of them of all three nodes, and 20 kills, stops and pauses. Each of its 40 starts served, and no log has an error. One node's clients once waited for 15.6 s,
which is about their own time-out.

### Changes to the tests, checked

| change | verdict |
| --- | --- |
| The engine's test of a dropped answer drops the call that makes it | **Narrower**: it no longer dropped an answer that was streaming, unless in stages. Since ff891b3 it does both, and is stricter than before. |
| The engine's test of a long reply that breaks off routes by blocks | As strict: it still asserts that the cut came. |
| A segment's order is checked at its grain, with replaced rows last | As strict: it is still one exact order. The grain is the segment's own, and another test pins it. |
| The test of a sealed partition waits until a rebooted node may vote | As strict: it had already waited for the replica, which is what it is about. |
| Eight stories of recovery are aimed at one within an epoch | As strict: the thirty seeds and every check stay. The new ones count towards the coverage. |
| The table of steering's steps promotes before it demotes | As strict: it follows the new design, is still exact, and has one more case. |
| `--changes`, more kinds of panel, losses for `--stalls`, the simulations' proxies and black holes, deletions in the store's tests, wider fuzzing | They only add. |
| Test clusters have 8 GiB, more tests run at once, and the formats' test uses later versions | No assertion is weaker. |

Not covered by any recorded history: a deletion across a forced recovery, or the rewrite that follows one after twenty minutes; `TRUNCATE`; backups to S3, of users, or through a power cut;
imports and exports; removing a node; upgrades; long replies that are granted in pieces, except as these clients happened to meet them; lasting overload or a tight memory budget; more than five
nodes, and so a rebuild from many; a cut network between separate machines; and all that the last check left out.

## Lost replies after real transactions

A run ended as vacuous: in 90 s of lost replies, no write was corrected while it waited. Each such write went to two cells, which are mostly in two partitions. That is now a transaction, which shows only at its commit,
and the commit's request is too small to lose its reply. So only the rare pairs within one partition had the chance. Half of those writes now go to one cell, and the check is unchanged.
Before, four runs of eight had not had their three chances after 50 s. Afterwards all eight had, in 7 to 20 s.

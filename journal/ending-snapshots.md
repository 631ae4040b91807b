# Ending the snapshots that a power cut or a restore may have changed

## The problem

A pinned snapshot must keep its answer or be refused. Six expected failures showed that it did neither in these cases:

- Two bad disks in one power cut lost writes, and the pin was from the first 1.5 s of the lost time, below the ceiling that the old disks had.
- The catalog's disks were sound, and only a partition's had gone back.
- There were two long outages in a quarter of an hour, or the clocks were slow by less than the outage.
- The same copies were restored twice on different machines, or over nine times in a row.

Three mechanisms had grown to narrow this: stamps whose remainder named their epoch, halves of those that took turns at long outages, and a file
of used remainders on each machine. They shared out microseconds, so each halving of the risk halved the snapshots that a cluster could take. A
recovered cluster was down to 25,000 a second, and two restores still collided one time in ten.

## Options

**An exact token.** Save every partition's position with each snapshot. That is an fsync and a fence of all partitions for each `trefoil_snapshot()`. Not built.

**A barrier, and stamps that leap by years.** The barrier ends the snapshots that the disks remember, and the leap those that they have forgotten. This was
the plan until we listed what measures time by stamps:

| | what a leap would do |
| --- | --- |
| the trash, a restore's lease, the memory of an outage | End at once, unless each is shifted by hand. |
| a store's idea of the present | Be years ahead between the first write and the arrival of the new offset. |
| `now()` in a query of `pg_catalog` | Be years ahead. It read the stamp as a time, and so was already wrong after an outage of over five minutes. That is mended. |
| the range of a `bigint` | Run out after 18,000 leaps, which a lone container in a restart loop could reach. |

We had also feared for a store's memory of retried writes, wrongly: that goes by no stamp.

**A barrier, and ids that leap (chosen).** Only clients need to tell two snapshots apart, so only what they see leaps. An id is the stamp plus one shift that the
catalog keeps. One shift is enough, since every leap ends all earlier snapshots. `SnapshotId` is a type of its own, so the compiler found each place where a
stamp leaves or enters. The shift can start over without harm, which a stamp cannot. A leap is one year plus up to thirty at random, and a quarter of an hour of ids can be pinned, so a
sibling restore's id passes once in a million. The cost is that ids outgrow a double's 53 bits after about 14 leaps.

**Keeping the pins that are provably whole.** A log is in stamp order, so a pin below a partition's last surviving write has lost nothing there. But a quiet partition proves nothing,
and it would take a barrier for each partition and a list of shifts. A snapshot lives for ten minutes, and few clients outlive a power cut of their database. Not built.

## When to raise the barrier

- **At every restart of all processes** needs no help from the log, but ends snapshots that the marks show to be whole.
- **As an event** that a survey reports would have to be made durable, and reach whichever member is elected.
- **As a hold (chosen).** A member without a mark whose survey finds a lapse stays silent until the catalog has noted it. Every majority has such a member, and its doubt
  is on disk already. The catalog's own members cannot wait for that, so they wait until the voters have saved the lapse, and the next leader notes it first.

A power cut is a lapse of every group. Our first idea was for each node to raise the barrier once, to the first stamp after its own start. That is wrong: a second node can go on serving the
write to later snapshots, and then lose it too. The barrier must come after the reboot of *each* voter in the lapse. So each reboot draws a number, reports carry it, and the catalog keeps the last that it has covered for
each node. On three nodes a power cut is then one change, however many partitions there are. The number is drawn for each reboot and not for each process, or a crash while the groups catch up would end snapshots again.

A voter that has not reported counts as having lost its mark. With five voters, two reboots and one absence may hide a majority of bad disks.

## What is left

A machine that goes back together with its mark is no lapse. If that loses writes unnoticed, a pin can be answered without them. The catalog still notes the stamps that
an outage has skipped, which refuses most such pins where its own log went back too.

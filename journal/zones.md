# Losing a zone

## The problem

Placement counted replicas, and knew one level of failure, and that only while three zones were up. Trials on real processes showed what followed.

| trial | before | with the rule below |
| --- | --- | --- |
| nine nodes started a zone at a time, and the first zone lost | voters 3, 2 and 0; every query and write got `57P03` | 2, 2 and 1; both go on |
| a zone away beyond `grace` and back, then another lost | the same; 1 of 64 new partitions wholly in one zone | both go on; none |
| a zone lost with replicas at 72% of their room | repair filled the others; 0 of 16 sites could write, even after it was back | 16 of 16; the disks grew by two points |
| four disks of 600 MB and two of 200, filled to half | the small ones filled up | 51 to 72% full in three runs, of which some is the log |
| six nodes grow to twelve | 46 of 112 copies from their own layout and zone | 97 of 97 |

## One rule

[`Cost`](../crates/catalog/src/placement/rule.rs) ranks the nodes for a vacancy. A new window is a series of vacancies, a repair is one, and a move is
worth making if it lowers the graver parts of that cost. The catalog's voters go by its first part, crowding. It replaced a ring for new windows, queues for repairs and a third search for voters.

- **Crowding** counts the other members in each of a node's domains, widest first.
- **A share** is the part of all partitions that a node should hold. It follows the disks, clamped by the zones: each of three zones holds everything, however small.
- **A quota** is the share of one window, rounded either way. What the rounding leaves open goes to the node with the fewest bytes for its share.
- **Layouts** are assigned after the nodes. That is an edge colouring, so every node can always get each layout equally often, to within one.

Three voters in three zones are safer than five of which one zone has three. So a cluster such as 3, 1 and 1 nodes keeps three.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what weighs a node | the size of its file system | Its replicas plus what is free. On a shared disk that changes each second, and quotas with it. It still decides how *full* the node is, so a laptop whose disk is 95% full of other things repairs as ever. |
| where sizes live | the steward asks for them every few seconds | In the catalog. Every change delays stamps, and a new leader needs nothing from the last. No format changed. |
| evening out each window exactly | quotas with a band | The least sum of squares. By arithmetic, six shards on disks of 3, 3, 3, 3, 1 and 1 then round the same way in every window, and the small disks fill first. |
| when a zone counts as lost | never: a repair that would crowd more than the lost replica did is a *stopgap*, with its own limit of 50% | Counting a zone's dead nodes. That needs a threshold, and says nothing of racks, or of a zone whose survivors are full. |
| how an operator asks for the rebuild | `DRAIN NODE`, which already meant that a node will not return | A new statement. |
| a full disk that cannot be emptied | the log takes the one-byte marker of an audit from its reserve | Letting changes of membership use the reserve, which was our first guess. They already did. It was the audit before `Finish` that a full majority refused. |
| a node that returns too late | it drops each log, keeps the files if a peer holds the same, and is preferred for them | Keeping the member running. It would be a voter of a forgotten membership for hours. |

## What went wrong on the way

- **Moves that never ended.** A plan counts moves that must wait for a busy node, so that later ones go elsewhere. A move that began could then rest on one that was never made,
  and 60 nodes growing to 90 had not settled after five minutes of planning. Within one plan, a node either gives or takes.
- **Meeting new partners came before load.** Small disks then reached 77% where large ones had 68%.
- **Repairs went to the nearest cell first.** A zone of six at 70% ended between 80 and 89%. Repairs treat two cells on either side as their own.
- **The log filled a small disk during a repair.** A replica whose log still reaches back is rebuilt from that, and so is written twice. What the log may yet grow by is not counted as free.

## What it costs

Layouts are even within each window, and bytes and leads over all windows. Over all windows, layouts are only a preference: after a node of seven had been lost and
brought back, with four shards and twenty windows, nodes had 8 to 14 replicas of a layout, where the old planner kept them within two. A move for that alone would undo one made for bytes.

The table has the widest gap between two nodes in the replicas of one layout, over 30 windows and without zones, under the old planner and then this one.
Within one window the two are equal, also with three zones: at most 1, or 2 after a return to six nodes with 12 shards.

| nodes, shards | a node's share | as placed | one node lost | and back |
| --- | --- | --- | --- | --- |
| 3, 4 | 40 | 1, 1 | 0, 0 | 0, 0 |
| 6, 12 | 60 | 0, 0 | 0, 3 | 2, 2 |
| 6, 64 | 320 | 1, 2 | 0, 6 | 0, 2 |
| 18, 64 | 107 | 1, 3 | 1, 4 | 1, 8 |
| 6, 4 | 20 | 1, 2 | 0, 4 | 0, 7 |

## Under load

    cargo xtask faults --nodes 6 --faults lose-zone,lose-zone-nearly-full

In each of two runs, each zone was killed, frozen or cut off twice, on a host of 32 cores with a load average near 200. Every promise was kept. The longest stall on the other nodes was 1.01 s for writes and 0.88 s for fresh reads.

## A zone that dies during a move

The simulation of zones found, in one of its first 60 seeds, a partition that had lost its majority with one zone. A move within that zone had promoted the new replica, 0.2 s after the zone
had died, and could then not demote the old one.

| option | |
| --- | --- |
| demote first | Two voters remain, and either of the *other* zones is then fatal. |
| commit the demotion with the two that are left | Safe for Raft, since half of four meets every majority. But a member that surveys its peers after a reboot relies on three of four holding the entry. |
| joint consensus | The real cure. Memberships, surveys and receipts all assumed one set of voters, so it came [later](../crates/log/src/membership.rs). |
| have the steward ping the new replica first | Tried. It did nothing, since a leader also steers by its own copy of the catalog. |
| **promote a member only in the tick in which it answers** | Done. The leader's view of it could be 0.6 s old. The gap that is left is that tick, the round trips of the two changes, and a hand-over if the old replica led. |

Two more seeds had a move that never ended. Another replica of the partition was lost and had been made a learner, so the group kept the old replica for its vote. With a zone held back, no disk could
have been emptied. The steward lets such a move end with two voters.

A later simulation aims at this. It overfills one disk, and takes a zone away at some point of the move that follows. Three of its first eight seeds failed. The old replica of a move is taken back if its successor is lost,
and that rule took it back for *any* lost replica. So the lost zone was in effect rebuilt on the very disk that was being emptied. It now stands in only for its own successor, or where that crowds no domain. The first guess, a size that had not been reported, was wrong.

A fault run (`--nodes 6 --faults lose-zone,lose-zone-nearly-full --seed 40001`) then had one swap of voters that lasted 73 s, until the load ended. The old voter led, and had to hand over. The new one had found its links choked, and so gave away every lead.
A new leader has no roster, so it could give this one back, while the call that would have brought the roster was still waiting at the old leader. Elections were not logged, so this is inferred. The log's simulation shows the hand-back in 20 seeds of 20.
The old voter of a swap is now no heir, and the call follows the lead at once.

## The process that ended while its disk filled

It happened once, in the trial at 72%, and its log was lost. **The cause was not found.** The old program was run through 64 rounds of disks that shrank
to between 0 and 8 MiB of room under writes and repairs, with a `wal_size` of 1 and of 16 MiB. Logs found their disks full 260 times, and no process ended, panicked or started over. Nor did one end in two more runs of that trial.
By reading, a full disk makes a node wait or start over in the same process. Those disks were in memory, so the kernel may have killed it for want of that.

## Spares that were deleted unopened

In 4 of 90 runs on a busy host, a returning node copied all its replicas again. Each time it had heard of the latest catalog before it had started
them, and only a running replica can become a spare. A node with over 256 replicas would have met this nearly always, since it looks at the
catalog again after each 256. It now starts all those of its saved catalog first, and 150 of 150 runs kept their files.

## Stalls on the release

On 9cdc2146, at a load of about 45, seeds 41001 to 41003 of that fault run lost a zone 18 times, half of them with nearly full disks. The other nodes stalled for 0.14 to 1.06 s, and every promise was kept.
At loads of 170 and more, three earlier losses had taken 2.2 to 2.6 s. Those were not traced.

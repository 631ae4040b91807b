# Repairing the trash

## The problem

A fault run with many drops had 221 tables in the trash. A disk was put back, the live tables were rebuilt, and `system.replicas` showed only ready replicas. The trash still lacked 82, and the run went on to lose two more nodes.
`recover --lost` then refused, since one partition of the trash might have had more on the first node's old disk. There were three faults in that.

## It could not be seen

| option | |
| --- | --- |
| list all of the trash in `system.replicas` | Every sum of rows or bytes would count dropped tables. |
| leave it to `system.problems`, which knew | A table that is called `replicas` goes on hiding lost ones. |
| **list a partition while it lacks a sound replica**, as `t (trash)` | A whole cluster looks as before, and no filter on a table's name picks them up. |

## It was slow

A move of a replica of one kilobyte took about 1.3 s, all of it round trips and pauses, and a node made four at once. That is three a second.

- The call that steers a group waited 500 ms for a change, even if none was needed or the lead had gone elsewhere. It now returns.
- Replicas of under 1 MiB that are sealed or in the trash go 32 at once, unless a more urgent one waits. At most four are copied at once, as before.

The same run then rebuilt 215 replicas in its busiest ten seconds, on a host with a load of 300, where it had managed about 40. The two changes were not timed apart. What is left of a move is mostly heartbeats: 350 ms pass before the copy begins.

## It held up the recovery

A node that is back with an empty disk may only have lost its mount, so a recovery does not give up its old disk unasked. That stays so for live tables. For the trash, once an operator has named any node, a disk that has been replaced counts as named.
The trash is already given up for room on a disk, and an outage costs more than that. The price is that a table which is restored from the trash afterwards may lack rows that the unmounted disk has.

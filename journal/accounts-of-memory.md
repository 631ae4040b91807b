# Accounts of memory, and a last guard

## The problem

Two rounds had added a limit for each load that ended a node. Independent tests then found eight more, in plain use. Each had the same shape: one thing was bounded, and the sum of such things was not, or it was counted only after it had been allocated.

## One kind of charge

The [account of memtables](memtable-account.md) moved to `resources`, and [three more](../crates/resources/src/accounts.rs) use it. A `Charge` is taken before allocating, lies inside the value, and goes back when that is dropped.

| option | why not, or why |
| --- | --- |
| One pool for everything. | Each user needs its own way out of a deadlock, and in one pool each could starve the others' way out. An idle cursor would stop applying. Ruled out on paper. |
| An account for each share, which together are the budget. | Series may take 40% and memtables 24%, so ordinary loads that work today would be refused. Few nodes fill all at once. Ruled out on paper. |
| Accounts that may add up to more, and a guard by real memory. | Chosen. |

So **the budget is still no hard limit,** and the limits on series, replacements, loans, unsent answers and loads are still counters of their own.

Each account has its own rule for making progress:

- **Branches.** A scan holds its branches of all partitions at once, so two scans can each hold half and wait for ever. The transaction that has been making branches for the longest may overdraw. Nothing waits for this account while applying the log.
- **Cells.** A request takes room once, for all its lanes, and so never waits while it holds some. It [holds no loan](bugs/memory/cells-and-loans-waited-for-each-other.md) while it waits, and panels have [their own account](bugs/memory/panels-waited-for-studies-cells.md).
- **Touches.** Nobody waits. A replica forgets its oldest, which only costs panels some work.

## A branch's new series

A branch with one new series copied the whole dictionary. A charge alone would have made 60 small transactions take turns at copying 150 MB.

| option | why not, or why |
| --- | --- |
| An overlay: the shared dictionary up to some id, and the branch's own beyond it. | Scans, rankings, cohorts and seats take slices of the dictionary's arrays. Each lookup of every panel would need a test, or there would be two of all that code. |
| Two views, one with only the new series. | Joins, windows and nested aggregates finish their groups within one view. |
| Add the series as the part is staged. | Every write to several partitions would be decoded twice, and what an entry does is a format. |
| **Add them to the replica's own dictionary when a branch needs them.** | Chosen. It only grows, and every reader already copes with series that have no rows in its view. |

Only the last was built. It has two limits, beyond which the branch takes a charged copy:

- **A new value of a listed tag.** A leader tells the directory of tags about a write only if its own dictionary lacks one of the values. If a branch had put the value there, a follower's listing would lack it for good, and queries would skip the partition. That is a wrong answer, which we saw only by reading. Marking such values would need a new format of the series file. Large dictionaries mostly have a tag with too many values to list, and their new series differ only in that.
- **Over a sixteenth of the dictionary,** which a rollback would leave behind until the replica forgets it. That was first counted for each branch, and [piled up](bugs/memory/rolled-back-series-piled-up.md).

The dictionary was not all. A branch also had 16 bytes of seats for each series, which is 10 MB for 600,000. A small one now has none, and looks every row up.

## A wrong guess

Cells were first charged for each share. Memory was bounded, but each request's next share went to the back of the queue, so all ended together. Their finished shares stayed in the memory for queries meanwhile, which we suppose is why over half of 400 clients got `53200` in one run of three.

## The guard

It goes by anonymous memory, the node's and its workers'. It trips an eighth above the budget, and not below it: the governor already uses the last sixth, and a large write may pass the budget for a moment, which must not refuse everybody else. By default a container has a third more than the budget.

A replica's refusal was first `Overloaded`, after which the asker tries no other. One overfull node then failed the queries of sound ones. The test showed that.

## What it costs

This is counted from the code, and was not timed on the main job.

- A panel reads three flags that change only under pressure. One whose cells take 256 KiB or more also takes one lock twice for each node that it asks.
- A plain write reads one flag, and each replica reads one count. It takes a lock once for each 16 KiB by which its touches grow, and never once they are at their full length.
- Each change of the catalog is measured once as it is remembered.

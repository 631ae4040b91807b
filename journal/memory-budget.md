# One budget for memory

## The problem

Seven limits, 1,984 MiB in all, were fixed at compile time in five crates, and the log's, the workers' and the replicas' came on top. A node of 1 GiB overran,
and one of 256 GiB cached no more than one of 4.

## Shares are not enough

[One table](../crates/resources/src/budget.rs) now cuts `--memory` into shares. We expected that to be most of the work, and it was the smaller part. With the table alone, four nodes of 1 GiB each
took 614 to 703 MiB at their peak while they loaded ten minutes of 400 turbines. In one reading of 589 MiB, the shares that were counted by then came to 61. The rest was scratch space, code, and memory that the
allocator keeps for a second after it is freed, as [memory.md](memory.md) had found before.

| option | why not, or why |
| --- | --- |
| Count every allocation in a wrapper around the allocator. | It sees live bytes, which are a third of the resident ones, and it costs on every allocation. Not built. |
| Always have the allocator give memory back at once. | Measured earlier: a delay of 100 ms made a load cost up to 85% more CPU, on nodes with room to spare too. |
| Let each share borrow from the others. | It does nothing about what no share counts. Not built. |
| **Watch the resident total, and act only near the budget.** | It costs nothing while there is room, and covers whatever we forgot to count. |

With the [governor](../crates/resources/src/pressure.rs) and 512 MiB, the same load peaked at 397 and 420 MiB on two nodes, and nothing was refused. That is now [a test](../tests/memory/test_budget.py).

The third node reported 580 MiB, and killed a worker that "held" 237 MiB when it was 16 ms old. We took this to be the moment between fork and exec, in which `/proc` shows a child with its parent's memory: the
figure was about the node's own. The watchdog now counts a worker only once it has started its own program. It had had this flaw before, hidden by a limit that was larger than most nodes.

The budget and the caches' list are process-wide, although we had planned to hand each cache to its users. Memory is limited for a process as a whole, and handing them in would have changed the signatures of the store while it was being rewritten.

## Under `wide`, with a node lost

Six 4-core VMs and one for the driver, one run each, before queries were priced and scheduled by cost. One node was killed about a minute into the panels, and the others rebuilt its replicas.

```sh
trefoil node --memory 2GiB --grace 10s ...
trefoil bench --profile wide --seed 9417 --history 2m --warmup 20s --duration 130s
```

| `--memory` | 2 GiB | 12 GiB |
| --- | ---: | ---: |
| peaks of the five survivors, MiB | 1,955 to **2,209** | 3,246 to 3,487 |
| tiles cached on one node at the end, MiB | 38 | 429 |
| loading history, million rows a second | 12.5 | 17.5 |
| its CPU-seconds for a million rows | 0.74 | 0.59 |
| segments at the end | 5,096 | 2,277 |
| panels that were refused or failed | 39% | 26% |
| wrong answers | 0 | 0 |

Twenty-four cores were already known to be too few for `wide`, so both runs were overloaded. That is a hard case for memory, and says little about waits.

**At 2 GiB three nodes overran, by up to 8%.** In samples six seconds apart, the node that we followed stayed within the budget until the rebuild began. With no query running and its buffers empty it still held 1.3 GiB that no share counts, beside almost three million series that
took writes. We suppose that those are most of it, at some 400 bytes each, but did not take a heap profile. The caches were at their floor, and queries still held up to 150 MiB of their own share. So the governor gained a
last step, in which large operators and analysts' scans get no more. **That step has not been run under `wide`**, and may not be enough, since buffers also grew while the processors were too busy to flush them.

A small budget has a price beyond the caches: smaller buffers made over twice as many segments. A node of `wide` on six nodes should have 4 GiB or more, with which the governor would rarely act.

The large node used what the load gave it, which was eleven times the tiles. Two minutes of history cannot fill its caches, and no run has yet filled those of a large node.

## What to do next

Count the series of replicas that take writes, and find out why they cost several times the 70 bytes of a dormant dictionary. Then refuse new series, and not only queries, when memory is exhausted: nothing bounds them now.

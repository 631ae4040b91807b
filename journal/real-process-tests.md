# Testing on real processes, and what it found first

The crates were written side by side, each with its own tests. `tests/` was written meanwhile, from the interface and
the promises, before there was a cluster to run it on. `cargo xtask test -k NAME` runs any test named here.

## Choices

- **Python, with psycopg.** Our Rust clients share a driver with the benchmark. psycopg is what users will bring, and
  it binds parameters in its own way.
- **Every cluster comes from `trefoil up`**, so each test also tests the first thing that a user runs.
- **`ready` means that a node can be lost.** SQL is served as soon as the founder is up, when the catalog has one voter;
  a test that killed a node then would fail by chance. So `up` waits until every node serves a fresh snapshot and sees
  every other, and the catalog has all its voters. The demo's three nodes took 0.36 s to get there.
- **Retry errors, never answers.** `eventually` repeats a statement while the cluster refuses it, and hands over the
  first answer. Polling until the answer is right would pass a cluster that gives wrong ones first.
- **Forgeries come from the engine.** To test `verify` against files that are well formed but wrong, a test has the
  cluster write a table with one value changed, and swaps those files in. It needs no knowledge of the format.
- **A node dies with `up`**, by a pipe that closes and, on Linux, by the parent-death signal, which also reaches a
  paused node. Otherwise each killed test run would leave nodes holding ports.

## The first run: 36 of 43

Two failures were the exact sums, which had not landed yet: `sum` gave 4806376.200000001 for 4806376.2. So those tests
can fail. The other five had two causes.

**Two catalogs in one cluster** (three failures). The catalog takes the first node in it for the founder of its Raft
group. The founder entered itself only after it had begun to answer peers, so a quick joiner could get in first, find
itself named founder, and elect itself. In the one case whose logs we read, nodes 1 and 5 both said `leading the
catalog in term 1`. The other two never became ready either, with node 2 not seeing node 1. A cluster in that state has
two sources of stamps, and an `up` that waited only for SQL would have called it ready. A node now admits no other
until its own catalog lists a node. `test_nodes_that_all_start_at_once_found_only_one_catalog` starts 30 nodes to give
the race its chances; it cannot force it.

**`verify` blamed all three** (two failures). With one replica corrupt, the two that agreed were reported as
`not_compared`, and with one different, all three as `mismatch`. The exit code was right, but nobody could tell which
disk to replace. A replica is now `ok` if it is one of a majority that agree; all are `ok` only if all agree.

After those fixes, five runs of the whole suite in a row passed, in 34 to 55 s each, on a release build and a shared
32-core machine with a load average between 70 and 150. So did seeds 1 to 8 of the storm of kills and pauses
(`STORM_SEED=7 cargo xtask test -k storm`).

## Tests that failed only on a busy machine

Each was provoked by running many copies on a few cores (`taskset`) of a machine that was already loaded.

- **Which layout is chosen.** A replica that keeps a panel waiting for 8 ms is hedged, and then avoided, so a test that
  expects the best layout was testing speed. With six clusters on two cores, 32 of 1,080 queries went elsewhere. The
  router's trace showed 20 rankings that passed over the best replica, each with a late one in it. With
  `tolerated_wait = '1m'`, none of 1,080 did. That is why it is a setting.
- **The demo's first question** asked for the last ten seconds. After a slow `CHECKPOINT` those are all in the buffers, and
  `by_time` had 171 blocks against `by_sensor`'s 137. The test was right, and the demo now asks for one second of the past.
- **A long reply that breaks off** should fail its query, and in 13 of 900 runs gave the whole answer instead. The test's
  proxy closed its socket with requests unread, which resets a connection and drops what is still queued. So the reply
  broke off while it was short enough to be asked for again. With an orderly close, it failed the query in 600 of 600.

## What these tests cannot show

`kill -9` loses nothing that the kernel has accepted, so they say nothing about fsync. They cut no network links and
fill no disks.

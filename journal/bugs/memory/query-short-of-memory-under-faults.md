# A query got 53200 under faults

**Found by** the check of a record of clients' requests.

**How it showed.** In two runs of three, one Flight SQL read failed with `53200`, on three nodes of 1 GiB.

**Cause.** Neither the faults nor [a worker's own check](worker-outran-its-watchdog.md), which we had suspected: the node refused one, and its watchdog killed the other at 79 MiB.
Without any fault, a node's heap grew to over 580 MB in two minutes, and its shares counted 60 MiB. A heap profile showed no leak, but two things.

- **Threads.** A node of two cores had 138 `query` threads, each with a megabyte or two of scans' scratch space and the allocator's cache. Reading ahead starts up to 128, and so does a burst of long statements.
  They never ended. Each piece of work that goes off the reactor hands the runtime's tasks to the thread that has waited longest, so all took turns.
- **Replicas.** Each took 215 KiB, where 96 are set aside. Its task's future was passed on by value, and so took its room three times.

**Fix.** Reading ahead has threads of its own, which scan nothing. A spare `query` thread ends after 100 ms. A vital task is boxed, so an idle replica takes 99 KiB.
The first alone left 54 to 97 `query` threads under that load.

**Cost.** Long work that comes less than ten times a second starts a thread each time. That was not timed.

**Test.** tests/memory/test_uncounted_memory.py.

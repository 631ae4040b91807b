# Does a node's memory level off?

**The question.** In an independent soak of 42 minutes, memory still rose by about 2 MiB a minute.

**Method.** The same load ran for two hours on a release build of 72c155d5: three nodes of 1 GiB on a crowded host, windows of two minutes, a retention of 20, an aggregate, updates, refreshes, definitions and abandoned queries. At minute 70, another program filled the disk for under a minute.

| node 2, at minute | 15 | 35 | 50 | 70 | 90 | 119 |
| --- | --- | --- | --- | --- | --- | --- |
| anonymous memory, MiB | 297 | 328 | 318 | 339 | 345 | 364 |
| catalog, KiB | 312 | 488 | 616 | 780 | 944 | 1,192 |
| log, MiB | 62 | 90 | 106 | 127 | 157 | 198 |

**Result.** None of 211,168 checked answers was wrong, statements failed only while the disk was full, and `trefoil_verify()` passed.
Nothing in the table levelled off. The log is below its `wal_size` of 512 MiB. The catalog's growth fits the audit log, which keeps 1 MiB of changes, and still had its first at minute 94. Memory rose by about 0.4 MiB a minute after minute 35, which is not traced.

A dozen maps that are keyed by partition or table, in the log, the router of scans and the node, were read for it afterwards. Each drops entries.

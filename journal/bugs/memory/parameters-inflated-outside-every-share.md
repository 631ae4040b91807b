# The dictionaries of Flight SQL's parameters were in no share

**How it showed.** It was suspected from reading. Thirty updates on one connection each sent a dictionary of 60 MiB in a few kilobytes of zstd, and then nothing. That took a node of 512 MiB past 1 GiB.

**The cause.** A bulk ingest reserves what a message will take before it is inflated. The parameters of an update or a query did not.

**The fix.** Parameters of over 256 KiB are reserved first, from a pool as large as that of loads, with one overdraft. It is a pool of its own, since an update needs the memory of loads and of messages while it holds this.

**The test.** `test_the_dictionaries_of_unfinished_updates_have_one_limit_for_the_node`.

**The cost.** Updates with very large batches of parameters go one at a time, and are refused with `53000` after waiting for 10 s. The pool is not shown in `system.memory`.

**Review.** An independent review read the change. Parameters that are bound to a query were still in no share while they arrived, and the 256 KiB that each call could keep came to most of a small node. Both now count from 64 KiB on.
It also found, on real nodes, that [any long message stayed with its call](idle-calls-kept-their-messages.md).

# Transactions that read their own rows ended nodes

Independent tests of overload and of commits found it.

**How it showed.** Sixty clients each inserted one row into a table of 600,000 keys, and read it before committing. Nodes of 512 MiB passed 2 GiB in 5 s. One client that counted its load of 100 partitions took a node to 2.7 GiB. With 800,000 keys, a lone small transaction got `53200`.

**The causes.** A branch with one new series copied the dictionary, and the copy counted as written series. Each branch kept up to a memtable of rows, and a scan holds all its branches at once. Only idle branches were counted, and only after they were made.

**The fix.** A few new series go into the replica's dictionary. All else is [charged first](../../accounts-of-memory.md), for as long as a view has it, and a branch's rows go to the disk when room is scarce.

**The tests.** The first two of `tests/memory/test_accounts.py`, and the store's tests of branches.

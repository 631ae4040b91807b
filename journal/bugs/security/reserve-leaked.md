# The log's reserve leaked away on a full disk

**Found by** an independent check of a record of requests.

**How it showed.** Another program kept appending to two full disks. After 140 s the catalog had no majority.

**Cause.** Each batch freed 128 KiB more than it needed, and the other program took that.

**Fix.** Once half of the reserve is gone, the writer takes back after each batch what it had given up for it. A first version took whatever was free, and filled a disk that was smaller than its reserve. The first half still serves the node's small files. A program that writes during a batch still gets that much, so this makes the reserve last longer, and not for ever. To free nothing until a write fails was not built, since some file systems report that only at the fsync, which ends the node.

**Test.** `test_a_program_that_keeps_filling_the_disk_does_not_get_the_logs_reserve` in `tests/cluster/test_overdue_nodes.py`.

**Left open.** `test_a_program_that_writes_during_each_batch_does_not_get_the_logs_reserve` is expected to fail. It holds each fsync of the log while the other program writes.

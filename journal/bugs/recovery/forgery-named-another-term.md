# The tests of a forged replica failed about once in forty runs

**How it showed.** `test_verify_finds_a_replica_that_agrees_with_itself_but_not_with_its_peers` found no mismatch. The node had retired its disk at its start, and the replica had been rebuilt.
Three other tests use the same forgery.

**The cause.** The test was wrong, and the node right. The test has the cluster write a replica with one wrong value, takes the cluster back, writes the true rows, and swaps the files. It assumed that both
runs reach the same term. But a partition that is opened just after a reboot, before its node has heard from the catalog, starts in doubt, and its survey raises the term. The forged manifest then named
entry 2 of term 4, which the real log does not have, so the node refused the files before anybody compared their rows.

**The fix.** The set-up compares the entry that each manifest names, which `trefoil inspect --json` now shows as `flushed`, and forges again if they differ. That is before the files are swapped in, and no assertion has changed.

**The test.** The old test failed in 1 run of 40. The four tests passed 160 runs of 160 afterwards, at a load of up to 270.

**The cost.** None.

**Review.** An independent review read the change, and ran the tests. They are as strict as before. Only the set-up is repeated, on a condition that is known before the node under test sees the files, and ten failures of it fail the test.

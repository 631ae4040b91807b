# Flight SQL's large updates waited for one another

**How it showed.** An independent review sent four `executemany` of 30 MB at once to a node of 512 MiB. They stood still for 10 s, and then one or two failed with `53000`, or with `40003` after some rows. Of 24 updates of 5 MB, 18 failed.

**The cause.** [Parameters have a pool](parameters-inflated-outside-every-share.md) apart from that of loads, and each pool has one overdraft. One update had the overdraft of loads for its rows, and waited for room for its next parameters.
Another had the overdraft of parameters, and waited for room for its rows.

**The fix.** The overdraft of parameters also covers that update's rows, so its holder waits for nothing. It saves its rows and gives the overdraft back between two messages, except within its first 8 MiB, which are still refused as a whole.

**The test.** `test_an_update_with_large_parameters_does_not_wait_for_the_memory_of_loads`, which fails without the fix.

**The cost.** One more batch of rows can be in a node's memory. After its first 8 MiB, such an update may be saved in smaller batches.

**Review.** Another independent review ran four updates of 12 to 24 MB beside a `COPY` on a node of 512 MiB, three times: in one message, in uneven ones, in many small ones and with a dictionary. None was refused, and every count was right.
It read that each call has its own session, so rows that were covered leave nothing behind.

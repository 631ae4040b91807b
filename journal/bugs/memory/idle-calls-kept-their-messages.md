# Loads kept long messages that were no longer counted

**How it showed.** Twelve Flight SQL uploads that each sent one message of 50 MiB, and then nothing, took a node of 512 MiB to 680 MiB, with no bound. The bulk could be in the command, the schema or a batch's metadata.
A `COPY` with a long comment did the same. A thousand calls that waited for memory took it to 750 MiB.

**The cause.** A message was counted only while it arrived. tonic keeps the buffer of a call's longest message until the call ends, and a `COPY` keeps the message that began it. A batch was in no share while it waited for the memory of loads.
And each call could send 512 KiB ahead, whatever the budget.

**The fix.** The gateway gathers a `DoPut`'s messages itself, each in a buffer of its own. A batch counts against its load from its first 64 KiB on. A request, or a long command and schema, stays counted until its call ends, and a statement until its `COPY` does.
The windows of all the calls that there can be come to a quarter of the budget.

Keeping a batch in the share `messages` while it waits for `loads` would have been simpler. But the holder of the one overdraft could then wait for the holder of the other.

**The tests.** `test_a_long_message_stays_counted_for_as_long_as_its_load_may_keep_it` and `test_calls_that_wait_with_full_windows_fit_the_smallest_node`.

**The cost.** A call's window is 85 KiB on nodes of up to 2.5 GiB, 160 KiB at 8 GiB, and never much over 250 KiB by default. That limits one upload over a link of 50 ms to between 1.7 and 5 MB a second. An upload that stalls within a batch is given up after 30 s, and no longer 5.

**Limits.** Besides its window, a call may hold 16 KiB of command and schema, and 64 KiB each of a message and of parameters. Only the limit on calls bounds those. The test fills the windows, and not all of these at once.

**Review.** An independent review read the meter. It ran 100 uploads on one connection and 24 on their own, and reset uploads with three codes, of which none saved a row. It then had 1,500 calls use their allowances at once.
Statements of 120 kB, which were free, took a node of 512 MiB to 620 MiB. A command and a schema of 16 to 128 KiB now have a pool of their own, for about 150 of the longest on that node
(`test_idle_updates_with_long_statements_have_one_limit_for_the_node`). It also found that [large updates waited for one another](large-updates-waited-for-one-another.md).

Another independent review ran 170 updates with statements of 120 kB that timed out, 170 that failed and 170 that ended well. The pool then still had room for 140 at once.

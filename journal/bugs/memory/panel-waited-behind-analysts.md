# A new panel waited for a worker behind a crowd of analysts

**How it showed.** `panels_pass_the_analysts_who_are_waiting` failed now and then on a busy machine: its panel was refused with `53000` after 10 s.

**The cause.** A statement that has no cached plan queues for a worker, in the order of arrival. One that is known to be an analyst's stepped aside only while the analysts' own queue was long.
That queue holds only statements that have been planned, so it stays short where workers are slow to start. The panel then waited until hundreds of studies had had a worker each.

**The fix.** Such a statement also steps aside while 64 or more are waiting for workers.

**The test.** The same one, unchanged. It does not fail every time without the fix, but it does under `strace -f`, which slows the start of a process: five runs of five failed before, and none of five after.

**The cost.** While that queue is so long, a cheap query is treated as an analyst's if another of its form has lately been one.

**Review.** An independent review read the change. A statement gives up its worker's place before it waits with the analysts, and steps aside only once, so the two queues cannot wait for each other.
It also had 150 connections repeat a staged query for 20 s, some with short timeouts, beside one that sent new small queries. No answer was wrong, no small query took a second, and the node answered afterwards. But most of both kinds were shed with `53000`, as a dashboard's are, and just as many without the change. So that run says little about the queue itself.

# Losing a node stalls machines that are short of cores

**Found by** [an independent check of the promises](../../checking-the-promises.md). It is still open.

**How it shows.** With up to 32 threads waiting for a core, 25 of 294 losses stalled the others for over 2 s, and one for 61 s. Nothing was lost.

**Cause.** [A loss is noticed later](../../stalls.md) among slow nodes, and each step of an election waits for a core. Only the longest stall was traced: a node that had returned still lacked two votes when the next one failed.

**Why it stays.** Shorter time-outs would depose sound leaders on just those machines. No fix was built.

**Test.** `test_losing_a_node_stalls_no_write_for_over_two_seconds_on_machines_that_are_short_of_cores` is expected to fail. Pauses give each survivor a twentieth of the time. It does not show the stall of a minute.

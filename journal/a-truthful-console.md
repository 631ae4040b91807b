# A console that tells the truth

A new user found seven ways in which the console or the demo misled. Each now has a test in a real browser or on the real demo, which failed before.

| what was seen | the cause | what was chosen |
| --- | --- | --- |
| The header was calm while copies were lost. | It counted only nodes that did not answer. `system.problems` was read only on the first page, and never reached the header. | The header shows the gravest of: no answer, nodes down, replicas lost, and the problems' severity. The overview counts lost replicas, since `system.problems` asks every replica and is read seldom. |
| It was calm for 31 s while its own node hung. | Nothing changed until the request timed out. The list of queries shared its loop, and could hold it as long. | After 4 s without an answer it says so, and counts on. A shorter time-out would have given up on large clusters that are only slow. |
| The slowest queries of a burst were missing. | The log takes the first twenty and then one a second, but the slowest end last. The console then showed the 200 that began last, but the slowest began first. | The table also keeps the twenty slowest that the log left out in each minute, and the console adds the fifty slowest. Logging each new record instead has no bound, since the waits of a stall rise one after another. |
| Node cards named the wrong layouts. | They counted all tables' replicas by position, under the chosen table's names. | The overview groups by the chosen table, and has one more row for all others. Showing only that table would hide the others' trouble. |
| An error in mid-answer was "network error". | After 256 KiB the status has been sent, so the server breaks the connection. | With `late_errors=body` the answer ends with the error. It is no default, since a client that does not look would take a part for the whole. A browser's `fetch` cannot read trailers. |
| Writes showed no count. | The editor ignored it. | It shows it. |
| Setting a password ended the demo. | The fleet wrote as `trefoil`, and any error of the fleet ended the cluster. | The fleet has its own user. After the tour, its failure is only a warning. |

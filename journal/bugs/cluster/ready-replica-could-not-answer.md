# A replica that could not answer was listed as `ready`

**How it showed.** A replica whose disk had been full was `ready` in `status` just before it had to be copied, and a query that was forced to its layout failed with `57P03`. It was not only a moment:
with writes of the log failing on one node, its replica was `ready` at entry 2 for as long as that lasted, while its peers were at 101. `system.problems` had the truth all along.

**The cause.** A replica judged itself by its own log. One whose log takes no entries knows of none that it lacks. One whose store had no room was allowed 64 entries of lag, although it refuses every query that needs one of them.

**The fix.** [`system.replicas`](../../../crates/query/src/system/replicas.rs) has the reports of all nodes. It calls a replica `catching_up` if a peer has committed more, and its leader says that it lags or its own log is full.
A replica says so itself if it needs a checkpoint, or has stopped applying for want of room.

**The tests.** `test_a_replica_whose_log_has_had_no_room_is_not_ready_until_it_can_answer` and `test_one_full_follower_holds_nobody_up_and_catches_up_later`.

**The cost.** None. A node's own metrics still have only its own view, and any report can be out of date by the time that it is read.

**Review.** An independent review paused a follower whose log had no room, while the others wrote. It copied a peer, was called `ready`, and answered with all rows. That is right, but the test of a full log had not allowed for it,
and failed once in five runs. It now accepts a replica that has every row.

**Review.** Another independent review checked that change. The old test was wrong, but the new one could end without ever seeing `catching_up`. It now writes another hundred times if the replica has copied every row, and must see it.
On the code before the fix, the first test and its first replacement each failed six runs of eight, and the present one, when it still wrote only once more, seven.

**A second case.** That review found that a follower whose log has had no room for only a few writes stays `ready`, although it cannot answer, and `system.problems` was empty. Its leader calls it lagging only once it lacks many entries, and
its own report did not make up for that.

A third independent review read the present test, and ran it six times. It must see `catching_up`, as the first test had to, and then checks every row that was written, so it is as strict.

**The second fix.** A log called itself full only by the free room of its file system, and a write can be refused although that shows room, as under a quota. A node now also reports that it has no room while the last attempt to write its log was refused.
Only the report has changed, and not what the log does, and a replica is still `ready` unless a peer has committed more. `test_a_replica_whose_log_has_had_no_room_for_one_write_is_not_ready` shows it, and that `system.problems` names the node.

**Review.** An independent review ran that test ten times on a busy host, and it passed. It read that a refused batch is tried until it is saved, so that the report cannot outlast the want of room.

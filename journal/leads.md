# Leads that nobody has followed

Independent tests saw each of these once, or read it in the code. None was repeated with a control, so none is among the [known issues](../docs/known-issues.md).

- At a host's load of over 80, rolling restarts gave `53000` on other nodes. One write stalled for 6.6 s while large packets were dropped.
- On a busy host, a node once took 14.8 s to exit, and a write got `40001` with "column c0 was dropped or changed meanwhile".
- A `SELECT DISTINCT` of 243 columns got `53200` while changes waited. So did a `row_number()` over 2 million wide rows on a node of 512 MiB.
- An `UPDATE ... FROM` of 345,000 wide rows spilled over 3 GB, and failed.
- With 10 ms for each read of a segment, `CHECKPOINT` on nodes of one thread and 512 MiB failed for up to 90 s, as "too far behind its log".

`test_the_demo_lands_three_queries_on_three_layouts_and_cleans_up` failed in one of four full runs, and in none of 133 runs of the demo alone. Within 30 ms of its `CHECKPOINT`,
the second question went to `by_sensor`, and the third to two layouts. The estimates suggest that two replicas of one partition were not yet in their own order.
The demo now waits until every replica is `ready`. The failure was never reproduced, so that is unconfirmed.

On d153e3d6, seed 23 of the main storm met the known [demotion beside an emptied disk](bugs/cluster/demoted-voter-commits-its-demotion.md). The other seeds that failed there [have been traced](returning-replicas.md#a-copy-that-never-ended).

At a load of 300 on 24 cores, three process tests failed once each, and passed when run again. The catalog lost its majority in one, and a differential query timed out.
In `test_large_overwrites_are_held_back_while_most_replicas_are_far_behind` no write was held back for 90 s, which is untraced.

On a busy host, a node that had lost its leads to elections over lossy links once had none back 90 s after the links were mended. It usually takes up to 50 s. That is untraced.

This was read in the code of format 20's fixes, and not reproduced: in `REPEATABLE READ`, a transaction that only truncates an *empty* table has nothing to commit. So it gets no `40001` if its later snapshot shows another's new row there. That row rightly stays.

Three other leads from that reading have been followed. [Two](bugs/security/aggregate-of-a-dropped-owner.md) were [bugs](bugs/statistics/moved-row-counted-twice.md).
A `COPY` does not go on after its user's password is replaced: it checks its user with each snapshot, and so within a second (`test_a_copy_that_is_under_way_ends_once_its_users_password_is_replaced`).

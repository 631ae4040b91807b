# Any user could hold up an admin's new password

**How it showed.** `trefoil` waited 29 s to change its own password, behind 30 requests of a user without a role.

**The cause.** Changes of one's own password are paced, and all users shared one queue without a bound.

**The fix.** Each user has one place in the [queue](../../../crates/cluster/src/audit.rs), and a second request is refused with `53000`. An admin does not queue.

**The test.** `test_a_user_cannot_fill_the_queue_for_new_passwords`.

**The cost.** None.

**Review.** An independent review read the change. A place is given up however its request ends, and the catalog refuses a change that has waited while an admin replaced the password. It found nothing.

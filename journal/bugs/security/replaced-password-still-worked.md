# A password that had been replaced could take its account back

**How it showed.** An admin replaced a stolen password while one node was paused or stopped. As that node came back, a request with the
old password or token ran `ALTER USER CURRENT_USER PASSWORD`, and the thief had the account again.

**The cause.** HTTP and Flight SQL log in against the node's own copy of the catalog. A statement is checked again once its snapshot has
brought that copy up to date, but only for the user's id and roles. A PostgreSQL login had the same hole if its node could not reach the
catalog, if it needed no password, or if the client put off its proof until the password had been replaced.

**The fix.** Each password has an id, and a client remembers the one that it logged in with. The check of every statement compares
them. Only a PostgreSQL connection outlives its password, as the guide promises, and only if its node saw a current catalog after the
proof. Even then it can change no user. The catalog itself checks who asked for a change of users when it applies it, so one that was on
its way during the reset does nothing.

**The tests.** In `test_logins.py`, the four from `test_a_replaced_password_changes_nothing_through_a_node_that_has_been_away` on.

**The cost.** A PostgreSQL login asks for one more stamp. One that needs no password waits up to 250 ms for it while the catalog has no
majority.

**Review.** An independent review read every way by which an open connection can reach the users, and found that
[a restore](restore-let-a-thief-back-in.md) was one.

**`RECOVER`.** Another independent review found that a connection which had outlived its password could still run it. That is now refused, as
`test_a_connection_whose_password_was_replaced_brings_no_admin_from_a_backup` shows. Such a connection kept its other rights, as in PostgreSQL, so that a gateway's password could be replaced while it wrote. [It no longer does.](lesser-holes.md)

**Still open.** A node that missed the change and reaches no majority lets `trefoil` recover it with the old password. No check on that node can help: it sees just what it
would if the others had been destroyed before any change, and then it must let that password in. Asking for the node's key as well would end it, but no client could then recover a cluster from
another host. `tests/test_known_issues_logins.py` shows it.

**Review of that.** An independent review found that such a recovery could take the whole cluster. The other nodes gave way to it if they had been down, or met it while one of them was restarting, and
the rows that they had saved meanwhile were set aside. The recovered node cannot know better, but they can. An [epoch](../../../crates/catalog/src/epoch.rs) now names the password that its recovery was ordered with, by an id
that is no secret, and the catalog keeps the ids of the last hundred that `trefoil` has had. A node that finds one among the other stays apart. `test_no_node_gives_way_to_a_recovery_by_a_password_that_it_has_replaced` shows it.
A recovery on a restored node is exempt, since its operator holds the disks. The cost is that an honest operator who recovers with an old password must empty the disks of lost nodes that return, and two of them can serve apart until then.

What is left cannot be fixed while a password is all that a recovery takes. The lone node has the same disk and gets the same messages in two histories. In one, the others were destroyed and no password was changed, and it must recover. In the
other they changed it. Waiting for every node before a new password counts would close the gap, but nobody could then shut a thief out while a node is down. With five nodes, one that had missed the change learnt it from a single survivor, and refused the old password.

**Review.** An independent review tried that fix with a password that had been replaced twice, and a thief who then set a password of its own and restarted the recovered node. Both other nodes stayed apart, and kept their row.

**Review of the proof.** An independent review found the argument sound for a node that nobody could tell, and found two cases that it was wrongly taken to cover. Both were reproduced, and are fixed.

- With two survivors of five, of which one knew the new password, the thief won if it asked the other before that had learnt it. The recovery fetched the later catalog, and never looked at its passwords. It now does, before any node is
  suspended (`test_a_replaced_password_recovers_no_survivors_of_which_one_knows_the_new_one`).
- A node that was up, and is no voter of the catalog, had the new password only in memory when `ALTER USER` returned. After a crash of all, it took the old one. A new password of `trefoil` now waits until each node that answers has saved it,
  for the 2 s after which a node counts as away (`test_a_new_password_of_the_first_user_waits_until_every_running_node_has_saved_it`). A voter has the change in its log, and refused the old password in that case already.

**Review.** Another independent review read the refusal of `RECOVER` and the wait for a new password to be saved, and ran their tests five times. It found nothing, and ordinary changes of tables did not wait.

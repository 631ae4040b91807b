# An emptied founder founded a rival after a reboot

**How it showed.** The founder had no `join` list. A power cut emptied its disk, and it was first up. It said that the tables did not exist, and the others waited for it.

**The cause.** Its list of peers was kept only beside the mark, which a reboot takes.

**The fix.** By default the list is kept beside the data directory too. A flag for founding was not chosen, since it would change the first commands that anyone types, and would stay in the founder's configuration anyway.

**Tests.** `test_an_emptied_founder_waits_for_its_peers_even_if_none_of_them_calls`, in its third case.

**The cost.** There is one more small file, outside the data directory. If that is lost too, or cannot be written, nothing tells the start from a first one, and
`tests/disks/test_unnoticed_disk_losses.py` shows that.

**Review.** An independent review ran what follows when the list is lost too, and the old members call later. A rival went on for ever, and said that it was healthy. A founder on a disk from before the others joined
was retired, and the rows that it had saved alone were then deleted with that disk.

The first start cannot be mended. The process has the same arguments, files and silence as at a true first start, which must found a cluster. Likewise a founder on an early disk, with no list of peers, has and hears just what one does that has always been alone, which must serve. What follows can. A rival that has no tables and no other nodes is now given up
at the first call, and the node joins the caller (`node/src/rival.rs`). Any other keeps its rows, and `status` has the problem `other_cluster`. It goes on serving, since it may just as well be a new cluster at an address that an
old one has not given up. A former disk on which the node was a sole voter is kept, even if it never ran again, since nothing on it says whether it did.

The tests are `test_a_founder_that_has_founded_an_empty_rival_gives_it_up_when_its_cluster_calls`, `test_a_founder_that_has_saved_rows_in_a_rival_keeps_them_and_says_so_when_its_cluster_calls` and
`test_what_a_founder_has_saved_alone_on_an_early_disk_is_kept_when_it_is_found_out`.

**Review.** A second independent review let the old members call a rival that had only a dropped table in its trash, and one that had only a user. The first kept its cluster and named the other.
The second gave way, since `rival.rs` looked only at tables and nodes. Its disk was kept and named in `status`. A second user now counts too.
`test_a_new_cluster_that_has_only_users_is_not_given_up_when_an_earlier_one_calls` failed 11 times of 11 without it.

**Review.** An independent review tried that with a second user who cannot log in, and the node kept its cluster. One whose only change was a new password of `trefoil` gave way.
Now a cluster counts as empty only if its audit log has no statement. Each is recorded before it runs, and the node looks once more after it has begun to refuse all changes, so none can slip in between. The second case of the test above shows it.

**A caller that is out of date.** A member that had missed its peer's move called the old address, where a new cluster had been started. That gave way, and then exited at every start with "node 1 is already at". Without `--id` it became a fourth member of the
other cluster. Now it asks only for the place that it was called by, at its own address. If it is turned down it takes its own disk up again, and does not give way until it is restarted.
`test_a_new_cluster_stays_when_its_caller_has_only_missed_that_its_peer_has_moved` shows both. It costs the new cluster one restart.

The same review read the argument about the first start, and found no hole. Only a flag, or a file on other storage, could tell the two starts apart.

**Review.** An independent review let an emptied founder found a rival, and it rejoined by itself, also with a new zone. One that advertised `localhost` for `127.0.0.1` was turned down, kept its empty cluster and named the other in `status`.
Its cluster compared addresses as text.
The review also read that the audit log keeps only its newest events, so that many thousands of new addresses would push out every statement, and a cluster with rows would count as empty. Tables and users now count again too
(`a_cluster_with_a_table_is_not_empty_although_its_audit_log_no_longer_tells_of_it`).
Another independent review saw that test fail with the fix switched off, and read that tables in the trash count too.

**Another name for its address.** The node that is applied to now resolves both names, and admits the founder under the listed one if they stand for one address. The founder gives its own name when it starts, as a node does that has moved.
`test_a_founder_gives_up_an_empty_rival_although_it_now_advertises_another_name_for_its_address` fails without that. It costs two look-ups, only for such an applicant.

That attempt does not reach a founder that advertises another *address* of its machine. It applies with its port closed, so its cluster sees just what it would of a stranger at an address that a member has left, while that member is down at its new one. To admit that stranger
would give up a sound disk. The caller would have to say which address it dialled, which changes the greeting and the record of a retirement, and was not tried. Nothing is deleted meanwhile, and `status` names the remedy.
`test_a_founder_gives_up_an_empty_rival_although_it_now_advertises_another_address_of_its_machine` is expected to fail.

**Review.** An independent review read that change. It applies only to a node that was called by that number and has an empty cluster, and the listed member is still asked first whether it runs. So another name admits nobody whom the listed one would not.

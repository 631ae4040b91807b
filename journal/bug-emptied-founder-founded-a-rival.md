# An emptied founder founded a rival after a reboot

**How it showed.** The founder had no `join` list. A power cut emptied its disk, and it was first up. It said that the tables did not exist, and the others waited for it.

**The cause.** Its list of peers was kept only beside the mark, which a reboot takes.

**The fix.** By default the list is kept beside the data directory too. A flag for founding was not chosen, since it would change the first commands that anyone types, and would stay in the founder's configuration anyway.

**Tests.** `test_an_emptied_founder_waits_for_its_peers_even_if_none_of_them_calls`, in its third case.

**The cost.** There is one more small file, outside the data directory. If that is lost too, or cannot be written, nothing tells the start from a first one, and
`tests/test_known_issues_disks.py` shows that.

**Review.** An independent review ran what follows when the list is lost too, and the old members call later. A rival went on for ever, and said that it was healthy. A founder on a disk from before the others joined
was retired, and the rows that it had saved alone were then deleted with that disk.

The first start cannot be mended. The process has the same arguments, files and silence as at a true first start, which must found a cluster. What follows can. A rival that has no tables and no other nodes is now given up
at the first call, and the node joins the caller (`node/src/rival.rs`). Any other keeps its rows, and `status` has the problem `other_cluster`. It goes on serving, since it may just as well be a new cluster at an address that an
old one has not given up. A former disk on which the node was a sole voter is kept, even if it never ran again, since nothing on it says whether it did.

The tests are `test_a_founder_that_has_founded_an_empty_rival_gives_it_up_when_its_cluster_calls`, `test_a_founder_that_has_saved_rows_in_a_rival_keeps_them_and_says_so_when_its_cluster_calls` and
`test_what_a_founder_has_saved_alone_on_an_early_disk_is_kept_when_it_is_found_out`.

**Review.** A second independent review let the old members call a rival that had only a dropped table in its trash, and one that had only a user. The first kept its cluster and named the other.
The second gave way, since `rival.rs` looked only at tables and nodes. Its disk was kept and named in `status`. A second user now counts too.
`test_a_new_cluster_that_has_only_users_is_not_given_up_when_an_earlier_one_calls` failed 11 times of 11 without it.

**Review.** An independent review tried that with a second user who cannot log in, and the node kept its cluster. One whose only change was a new password of `trefoil` gave way.
That is still open (`test_a_new_cluster_whose_first_user_has_a_new_password_is_not_given_up_when_an_earlier_one_calls`). No fix was tried for lack of time.

# An emptied founder founded a rival after a reboot

**How it showed.** The founder had no `join` list. A power cut emptied its disk, and it was first up. It said that the tables did not exist, and the others waited for it.

**The cause.** Its list of peers was kept only beside the mark, which a reboot takes.

**The fix.** By default the list is kept beside the data directory too. A flag for founding was not chosen, since it would change the first commands that anyone types, and would stay in the founder's configuration anyway.

**Tests.** `test_an_emptied_founder_waits_for_its_peers_even_if_none_of_them_calls`, in its third case.

**The cost.** There is one more small file, outside the data directory. If that is lost too, or cannot be written, nothing tells the start from a first one, and
`tests/test_known_issues_disks.py` shows that.

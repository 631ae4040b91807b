# Large overwrites can leave followers minutes behind

This bug is still open. An independent review found it, on a very busy host.

**How it shows.** One client overwrote a partition again and again, with writes of about 90 MB in memory that compress to almost nothing. A replica that was being rebuilt did not catch up within 90 s.
While the leader's own store was being repaired, a backlog grew that took three minutes to apply, and a damaged replica found no peer far enough along to copy. No answer was wrong.

**The cause.** Nothing bounds what a follower has yet to apply, except the size of its log.
A leader admits writes by their decoded size, but only against its own store (`replica/lead.rs`). Of its peers it learns whether they are past half of `--log-limit` (`replica/strain.rs`), and both that and the pace
that it then sets count compressed bytes. A full buffer holds writers back only if every replica has one. Each replica knows how long it has been behind (`replica/arrears.rs`), but writers are not paced by that.

This much was shown. With the flushes of two replicas of three hanging, and a `--log-limit` of 16 MiB, writes of random text were refused after the third. Writes of 20 MB that compress were all saved, without slowing, while those two applied none.

The rest was only read. A leader whose store is out of service gives back every write's allowance at once (`readmit`), and a peer whose store is out of service reports no strain at all.

**The test.** `test_large_overwrites_are_held_back_while_most_replicas_are_far_behind` in `tests/test_known_issues_harm.py` is expected to fail. It stops two replicas in that way, so the lag does not depend on the host's speed,
and fails once both owe ten times `--log-limit`, decoded. It does not cover a rebuild, or a leader under repair.

**Why it is not fixed.** No fix was tried. Each peer could report the age of its arrears with its strain, and a leader could delay and then refuse writes by the majority's, as it does for merges.
For a single replica that is being rebuilt to catch up, it would also have to count as a straggler by that age, and writes be paced by their decoded size.

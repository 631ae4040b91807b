# A large deletion took a row that was written during its commit

Found by an independent check of a record of requests. Both writes were acknowledged, and the row was gone.

**Cause.** The deletion was checked before the commit's new rows were saved, and its log entry then took all that was there. Only holds guarded the gap. A transaction that holds another table passes those, and a cut link loses them.

**Fix.** Each replica refuses the entry unless the rows that it covers are as they were counted, apart from the keys of the commit's own rows. A check of who has written to the partition was rejected: it would fail for writes to other series, and after each election.

**Cost.** A new kind of log entry. A large reload looks up its own keys twice more, and its partition applies nothing else meanwhile. A commit that is refused so gets `40003`, and leaves both the old rows and the new.

**Test.** The first two in `tests/transactions/test_racing_commits.py`, and `crates/store/tests/replica/recounts.rs`.

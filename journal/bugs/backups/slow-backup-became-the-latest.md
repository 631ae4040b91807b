# A slow backup became the latest

**How it showed.** An ordinary backup overtook a `--full --keep 1`. The slow one then counted as the latest and deleted the other, so a
restore lacked rows that a backup had confirmed.

**The cause.** A backup got its number when it was finished.

**The fix.** It gets the number at its snapshot: the place is read before and after the snapshot is taken, until nothing has changed in
between. Backups that overlap can have the same number, and then the stamp at the end of the name decides. Stamps alone would not do, since
a cluster that was restored, with another clock, may go on using the same place.

**The test.** `test_the_latest_backup_is_that_of_the_latest_snapshot` in `tests/backups/test_backup_safety.py`. The simulation in
`backup/src/simulation.rs` checks the order after every request.

**What it cost.** Names are longer, and two can begin with the same number. A slow backup with `--keep` may retire itself, and says so.

**Review.** An independent review restored a backup into a new cluster, and went on with `--keep` from there into the same place. The order held.
A forced recovery was only reasoned about: the number comes before the stamp, so a leap in stamps changes nothing.

# A paused prune deleted the files of a later backup

**How it showed.** A node was frozen while it pruned, until its marker lapsed. Another took a backup, which passed `--verify`. The first
woke and deleted that backup's files. A deletion that reached a bucket late could do the same, and so could a backup that was frozen
while a prune ran, and was finished afterwards.

**The cause.** Safety rested on a lease, and a file's name could be wanted again after a prune had chosen to delete it.

**The fix.** A prune now deletes only names that no backup can ever use again. Each prune begins a *generation*, and a file's name says in
which it was sent. A backup shares older files only if the latest backup lists them. Before it commits, it leaves a copy of its record
for prunes to see, and then checks that no generation has begun. The record that begins a generation also retires the old backups, so
one whose own record arrives late is never listed. `backup/src/prune.rs` has the argument. Markers remain, but only to save work.

A prune that fails now fails the command, with a message that says that the backup was taken. One that gives way to a running backup is still only a note.

**Tests.** `backup/src/simulation.rs` runs backups and prunes without any markers, and pauses or kills them before any request, in a bucket and
in a folder. After every request each listed backup must be whole. It failed at once when any one of five steps was taken out.
`tests/backups/test_backup_safety.py` has `test_a_paused_prune_spares_a_later_backup`
and a randomised test with real nodes, `test_overlapping_backups_prunes_pauses_and_kills_leave_every_listed_backup_whole`.

**What it cost.** About a dozen more small requests for each backup. A backup that a prune has overtaken fails, and must be taken again.
A file that only an older backup has is sent again. A backup that is killed between its last two requests keeps its files until `--keep` passes its name.

**What was rejected.** Checking the marker before each deletion leaves a gap, in which a pause can fall. Files' ages say nothing about a
request that is already on its way. Conditional requests are not in every store that calls itself compatible with S3.

**Review.** An independent review found a gap in the argument, which the random simulation had not hit. A prune is paused between its two listings. A backup
shares files of the latest, and is paused before its last request. A second prune retires that latest one. The first then sees neither record, and deletes the files,
and the backup is confirmed without them. A prune now deletes nothing if a later generation has begun by the end of its listings, which costs one request.
`a_prune_that_another_overtakes_spares_what_a_paused_backup_shares` shows it. Two prunes that begin the same generation were reasoned about, and are safe.
On real nodes, three overlapping jobs with `--keep 2` held, and so did forty backups in a row among deletes and changes of the table, with a restore after each.

**Review of the fix.** Another independent review read the last change, and found nothing.

**New seeds.** Once backups read what they share, the simulation passed 500 more seeds in a bucket and ten in a folder, and the test with real nodes ten more in each. `BACKUP_SEED` chooses them for both.

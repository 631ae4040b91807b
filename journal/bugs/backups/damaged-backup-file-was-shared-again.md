# A damaged file was shared again

**How it showed.** `--verify` found a damaged file, and `--full` was sent by another replica, so the file stayed. A later backup from the first
replica shared it, said "ok", and could not be restored. An ordinary backup right after the failed `--verify` shared it too.

**The cause.** Any object with the right name and length was trusted, and nothing remembered what `--verify` had found.

**The first fix** had a `--verify` or a restore that meets a damaged file leave a note in the place, so that the next backup sends that partition
again. Files that the latest backup listed were still shared unread.

**Review.** An independent review found that this was not enough. A check that cannot write leaves no note, and damage that nobody has read was shared
too, so a new backup said "ok" and could not be restored, and its `--keep 1` deleted what might have been.

**The fix.** No file is shared unread. A node reads each against its checksum, past the page cache if the place is a folder, and sends it again if it is damaged or
cannot be read. That mends the earlier backups too. A partition that has not changed is checked after the snapshot, by a node that has it, and is held and sent
if the check fails. If it can no longer be read at the snapshot by then, the backup fails. The notes stay, since two readers can get different bytes from caches.

**Tests.** In `tests/backups/test_backup_safety.py`, the five from `test_a_file_that_an_interrupted_backup_left_is_read_before_it_is_shared` on. By hand, eighty rounds of
random writes and deletes had a bit flipped in up to two stored files before each `--keep 1`, and every restore gave the table's rows.

**What it cost.** A backup still sends only what has changed, but it reads all that it shares, at `copy_rate`. So it takes about as long as `--verify`, and a bucket's
owner may charge for that.

**What was rejected.** A store's ETag and a file's time say what was written, and not what can be read now. Reading only a sample leaves most backups unchecked.
Checking before the snapshot would put the snapshot off for hours, and holding every partition beforehand would wake all the dormant ones.

**Review.** An independent review flipped, cut, lengthened, zeroed, exchanged or deleted a random file of the place, lists included, before each of about fifty backups. Every backup that was taken gave the table's rows.
With `--keep 2` and a damaged list in the older backup, the prune failed and said so. It also damaged a shared file and then, while the next backup ran, dropped the table, purged it, made it again, truncated it or deleted from it. Each backup had the rows of its snapshot.

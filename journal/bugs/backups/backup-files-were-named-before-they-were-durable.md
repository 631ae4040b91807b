# A backup's files had their names before they were durable

**How it showed.** After a power cut, an empty record hid the last good backup, or the next backup shared a torn file. After a failed fsync,
the same file was synced again and the backup said "ok". `--full` replaced files that earlier backups shared, and synced them only afterwards.

**The cause.** The library that wrote folders renames without syncing, and any file of the right length was trusted.

**The fix.** A file is written as a draft, synced, renamed, and then its folders are synced. A draft whose fsync fails is removed. After any
error of the folder, the partition's files are written again, since a second fsync proves nothing. A new place's own name is synced too.

**The test.** `test_no_file_has_its_name_before_it_is_durable` in `tests/backups/test_backup_safety.py`.

**What it cost.** Nothing in the usual case. After an error, one partition is sent again.

**Review.** An independent review cut a node's power, keeping only what had been synced, at over a hundred points of `--keep 1` with and without `--full`. Most were early in
the backup, and a few at its record, at the prune's record and after its end. The last confirmed backup or a later one was always listed, and each that was listed could be restored.

**Review.** Another independent review ran 38 backups and restores on a lone node, of which 33 met a kill or a failing call (`EIO`, `ENOSPC`, `EMFILE`), and cut the power after each. A backup or a restore that was confirmed was whole, and any other was
whole or absent. It also took and restored 20 backups of three nodes during 59 overwrites of 27 MB, which are applied in parts, among deletions and kills. Each had all of one write, and of none too old.
`test_a_backup_in_a_folder_outlasts_a_power_cut_as_soon_as_it_is_confirmed` keeps the simplest case.

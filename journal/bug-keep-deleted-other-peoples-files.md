# `backup --keep` deleted other people's files

**How it showed.** The first `trefoil backup PLACE --keep 7` deleted every file under `PLACE/data/*/*/`, files in `backups/` and
`running/`, and whatever a symbolic link led to, and said "ok". Given the parent of a node's data directory, it deleted the node's replicas.

**The cause.** Any folder or prefix was adopted as a place, and a prune deleted whatever it did not know.

**The fix.** A place is claimed only if it is empty, but for `lost+found` and the like. One that has lost the file which marks it is still known by a sound backup.
A folder is refused if it holds a node's data
directory, is one, or lies in one of the folders where a node deletes what it does not know. A prune deletes only names of our own forms
(`backup/src/names.rs`). A data file's name ends with a hash of its path, so neither a lookalike nor a copy in another folder passes.
Folders are now read and written by our own code (`backup/src/folder.rs`), which follows no link inside the place, and makes files
that other accounts cannot read. A deletion opens each folder on its way without following links, so swapping one in meanwhile gains nothing.

**Tests.** In `tests/test_backup_safety.py`: `test_a_place_that_holds_other_things_is_refused_untouched`,
`test_a_prune_deletes_only_its_own_files_and_follows_no_link` and `test_a_place_of_an_earlier_format_is_refused_untouched`.

**What it cost.** The layout changed, so a place from before format 12 is refused, untouched. A folder of any other name inside a data
directory is still accepted, since no node touches it, though it is a poor place for a backup.

**Review.** An independent review kept exchanging a partition's folder with a link to a copy of it, during forty runs of `--keep 1`. The copy lost nothing.

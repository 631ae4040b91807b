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

**Tests.** In `tests/backups/test_backup_safety.py`: `test_a_place_that_holds_other_things_is_refused_untouched`,
`test_a_prune_deletes_only_its_own_files_and_follows_no_link` and `test_a_place_of_an_earlier_format_is_refused_untouched`.

**What it cost.** The layout changed, so a place from before format 12 is refused, untouched.

**Review.** An independent review kept exchanging a partition's folder with a link to a copy of it, during forty runs of `--keep 1`. The copy lost nothing.

**A place inside a data directory.** Another independent review found that any such folder was still accepted, unless a node deletes in it. Operators are told to empty a node's
disk, and a place named like one of the node's small files, such as `recovery`, would stand in that file's way. A folder that one of the node's folders was a link to was not noticed either.
All of those are now refused. One case is kept, with a warning: a cluster of one node may have a place of another name beside that node's files. Its disk is never replaced as a matter of course, and the
shipped service can write nowhere else. From reading, neither a retired disk, a recovery nor a prune touches the other's files there. The tests are
`test_a_place_inside_the_data_directory_of_a_clusters_node_is_refused_untouched` and the one after it.

**Review of that.** An independent review held the list of a node's files against every name that the code saves, and found none missing. It kept a place in a lone node's folder while two nodes joined, and the node
lost its log and started afresh. The place was unchanged and could be restored, and new backups there were refused once the cluster had grown.

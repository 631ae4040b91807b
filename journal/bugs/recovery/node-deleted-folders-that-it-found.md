# A node deleted backups and other folders that it found in its data directory

An independent review of the fixes to backups found it.

**How it showed.** Folders that had been put in `DATA/backups` were gone eleven minutes after the node started. That is where an operator might well copy a place, to restore it on a new machine. A node that was
given a folder with other things in it also emptied `scratch` at once, and deleted any folder whose name began with `former-`.

**The cause.** Backups had been taught to keep out of the folders in which a node deletes what it does not know. But the node still did so, and only `trefoil backup` asked first.

**The fix.** In `backups`, only folders that are named like a job's lapse. A `former-*` folder is looked after only if the rest of its name is an id. A directory that no node has used is refused if its `scratch` holds anything but spills.

**The tests.** `test_a_node_deletes_none_of_the_folders_that_its_data_directory_held_before_it`, `only_a_jobs_holds_lapse_and_nothing_else_in_their_folder` and `a_new_node_does_not_empty_a_scratch_folder_that_was_there_before_it`.

**The cost.** None. Once a node has the directory, `scratch`, `log` and `replicas` are its own, whatever is put in them.

**Review.** A further independent review started a node after three power cuts, and on a folder that had been emptied of all but its own `scratch`. None was refused.

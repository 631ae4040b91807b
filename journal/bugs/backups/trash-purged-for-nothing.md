# Another program's file had the trash purged

A review of the manual found it. A node that was short of room purged even a table of one row. It now keeps a trash that would hardly help. `test_another_programs_file_does_not_have_a_small_table_purged` shows it.

A large one still went. Now the trash gives way only to what the node itself adds once the disk is low. A first fix counted as free all that others had added in a day. An independent test showed that nodes which share a disk then never purge, and stop.

**Cost.** Another program can fill the disk and stop writes while a trash is kept. A node that starts on a full disk purges nothing.

**Test.** `test_a_large_trash_gives_way_to_the_nodes_own_rows_but_to_no_other_programs_file`.

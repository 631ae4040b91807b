# Another program's file had the trash purged

A review of the manual found it. A node that was short of room purged even a table of one row. It now keeps a trash that would hardly help. `test_another_programs_file_does_not_have_a_small_table_purged` shows it.

A large one still went. Now a node notes each hour how much of its disk is not in its own folders, and counts what that has grown by in a day as free. Counting all of it would never purge on a shared disk. A node that starts short of room has no notes, and does count all.

**Cost.** Another program, or another node on the same disk, can now fill it and stop writes while a trash is kept.

**Test.** `test_a_large_trash_gives_way_to_the_nodes_own_rows_but_to_no_other_programs_file`.

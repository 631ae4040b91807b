# Another program's file had the trash purged

A review of the manual found it. A node that was short of room purged even a table of one row. It now keeps a trash that would hardly help. A large one still goes, since writes would otherwise stop. `test_another_programs_file_does_not_have_a_small_table_purged` shows it.

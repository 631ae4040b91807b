# A restored aggregate summed the column that had taken its own one's name

**Found by** an independent test of the operator's tools.

**How it showed.** After `RENAME v TO old` and `ADD v`, an aggregate from a backup or the trash of 0.2.0 summed the new `v` of a table that was made anew. One that was restored alone did so on its own table.

**Cause.** The first had no note of what its columns were last called. The second took any table that had not been restored for one that was made anew, and so went by names.

**Fix.** The upgrade and the restore take those notes from the old table. A table that has the past of the aggregate's own is read by position.

**Test.** `test_an_aggregate_of_the_previous_format_sums_its_renamed_column_in_a_new_table` and `test_an_aggregate_from_a_backup_keeps_to_its_column_of_its_own_table`.

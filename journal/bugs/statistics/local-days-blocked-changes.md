# An aggregate of local days blocked changes of columns and names

**Found by** an independent test of changing definitions.

**How it showed.** With days in New York and a retention, `ADD ... DEFAULT`, `ALTER TYPE` and the renaming of a turbine all got `22008`.

**Cause.** The oldest window always has rows of a final bucket, and every update of those was refused.

**Fix.** An update of columns that the aggregate does not read passes. So does a change of the tags that it groups by, which keeps the old and the new groups.

**Test.** `test_windows_that_return_undo_no_thinning_or_correction_and_local_days_block_no_change_of_a_column`, `test_a_renamed_turbine_counts_once_in_final_and_kept_buckets`.

# A lake's nulls became texts, and its deleted rows came back

**Found by** a reading of the code against the formats' own documents.

**How it showed.** DuckDB's folder `site=NULL` gave the text `NULL`. A partition of a Delta table, or any folder of an Iceberg table, was imported with its deleted rows.

**Cause.** Only Hive's name for a null was known. A log was looked for only below the named folder, and Iceberg's not at all.

**Fix.** `NULL` may be either, so it is refused until `--null` or `--set` says which. A log is looked for above every file that is not CSV, through links too.

**Tests.** `test_duckdbs_folder_for_a_null_is_not_taken_for_a_text` and `test_no_part_of_a_table_with_a_log_is_imported`.

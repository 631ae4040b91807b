# `import --create` refused versions, and took readings for tags

**Found by** an independent test of the tools.

**How it showed.** A column of `1.2` and `1.3.1` was refused as numbers that lack a flag. Readings that Parquet held as texts joined the key, so a correction made another row.

**Cause.** Neither rule knew of such columns.

**Fix.** A column is a text if it has a version of three parts for each ten distinct numbers. A text of many fractions that the key does not need is refused without `--key`, since it may be either. Ending the key before a text of varying fractions was built and undone: an independent test showed that it also drops a tag such as a firmware's version, so that one file replaces another's rows.

**Test.** `test_versions_are_made_a_text` and `test_readings_that_parquet_holds_as_texts_stay_out_of_the_key` in tests/files/test_import_forms.py.

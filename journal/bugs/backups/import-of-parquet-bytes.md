# `import --create` crashed on a Parquet column of bytes

**Found by** an independent test of the tools.

**How it showed.** The command panicked before it made the table.

**Cause.** Bytes became another of Arrow's kinds of text than the rest expects.

**Fix.** They become the same kind.

**Test.** `test_create_takes_parquets_bytes_for_a_text`.

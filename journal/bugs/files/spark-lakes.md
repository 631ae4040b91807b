# Spark's times shifted, and a partitioned lake lost rows

**Found by** an independent test with Spark.

**How it showed.** With `PGTZ=Europe/Berlin`, 12:00 UTC was saved as 10:00. Of the files `turbine=T1/0.parquet` to `T3`, only the last one's rows remained.

**Cause.** Arrow reads an INT96 as a time without a zone. Nothing read the names of a file's folders.

**Fix.** An INT96 is an instant, unless the file's own Arrow schema says otherwise, as that of pandas does. A folder's `name=value` becomes a column of the file, and a part of a guessed key. To refuse one that the table lacks would stop imports from folders such as `date=2026-03-01`, which lose nothing. Such a file is taken, but may change no stored value.

**Test.** tests/files/test_lakes.py.

# A damaged or miscounted Parquet file was imported

An independent test of files found it. The library checks pages only with its feature `crc`, and reads no more rows than the footer's total. The feature is on, and a total that differs from the row groups' is refused. The tests `test_a_parquet_*` in `files/test_value_fidelity.py` show it.

# Exports did not come back the same

An independent test of files found it. The null of a lone column is an empty line, which the import passed over. Infinite times were refused, or shifted to another epoch as if finite. Parquet had the nearest double for a `numeric`. The export now starts over with a wider type where a digit would be lost, so that files which lost nothing keep their type. `test_an_export_comes_back_the_same` shows all three.

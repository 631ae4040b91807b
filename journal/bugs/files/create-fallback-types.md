# `--create` fell back to a type that lost something

An independent test of files found it. Numbers with decimal commas became texts, and so tags. Integers of twenty digits and Parquet's decimals became doubles. The first are refused with the flag named, and the others become `text` and `numeric`. The tests `test_create_*` in `files/test_value_fidelity.py` show it.

# An aggregate followed a column of another type

**Found by** an independent test of the operator's tools.

**How it showed.** Its table was made anew with `timestamptz` for `timestamp`. Its stored buckets then differed from its query.

**Cause.** Only the stored types were compared.

**Fix.** The declared types are too, but for their lengths. The statement that would bring the two together gets `42P16`.

**Test.** `test_nor_onto_one_whose_column_has_another_type`.

# A recovery forgot a column that replicas had

**How it showed.** After a recovery from a node whose catalog lacked an added column, the next column to be added showed the old
one's values, or failed the partition if its type differed.

**Cause.** A node saves its catalog a little after its log, and replicas know columns by position. The plan never compared the
two.

**Fix.** The survey reports each replica's value columns, from its store and from the writes that it has yet to apply. The plan
adds those that the catalog lacks, under their names if a replica knows them, and otherwise as `recovered_N`. A replica whose
columns contradict the table's is no holder.

**Tests.** `test_a_column_that_only_a_replica_remembers_keeps_its_place`.

**Cost.** The survey decodes the writes that a store has not applied.

**Review.** An independent review read the fix, and restored copies of which only a damaged one knew of an added column. The column came back under its name, from that copy's catalog.

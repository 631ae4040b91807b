# An emptied node joined a rehearsal

An independent review found it.

**How it showed.** A rehearsal ran on a removed machine, which was still first on the cluster's join lists. A real node that was started with an empty disk joined the copies, and answered its clients with their old rows.
It did so even if the rehearsal had been declared.

**Cause.** Copies have the id of the cluster that they came from, and a new node joined through the first seed that would have it.

**Fix.** It now asks each seed for its epoch first. It passes over one that was restored from copies while another seed runs in an epoch before that, and over a declared rehearsal while any seed is silent.

**Tests.** `test_an_emptied_node_does_not_join_a_rehearsal_that_is_first_on_its_list`, with and without the flag.

**Cost.** One more call to each seed. After a real restore, an emptied node waits until the old machines on its list have given way, or been stopped or emptied too.

**Review.** A second independent review found that an emptied node still joins by itself after a restore of all nodes or of one, and after a recovery. It found two faults in the fix, and both are mended. A seed that was
starting, or waiting for a recovery, was not counted as silent, so the node joined a declared rehearsal (`test_an_emptied_node_does_not_join_a_declared_rehearsal_while_its_other_seeds_are_not_ready`). And a seed of another
cluster was taken for the one that the copies came from, so the node kept out of its own (`test_an_emptied_node_joins_its_restored_cluster_although_another_is_later_on_its_list`).

**Still open.** An undeclared rehearsal whose other seeds are all down looks just like a real restore, and is joined. `test_an_emptied_node_does_not_join_an_undeclared_rehearsal_while_its_other_seeds_are_down` is expected to fail.

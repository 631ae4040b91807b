# An emptied node joined a rehearsal

An independent review found it.

**How it showed.** A rehearsal ran on a removed machine, which was still first on the cluster's join lists. A real node that was started with an empty disk joined the copies, and answered its clients with their old rows.
It did so even if the rehearsal had been declared.

**Cause.** Copies have the id of the cluster that they came from, and a new node joined through the first seed that would have it.

**Fix.** It now asks each seed for its epoch first. It passes over one that was restored from copies while another seed runs in an epoch before that, and over a declared rehearsal while any seed is silent.

**Tests.** `test_an_emptied_node_does_not_join_a_rehearsal_that_is_first_on_its_list`, with and without the flag.

**Cost.** One more call to each seed. After a real restore, an emptied node waits until the old machines on its list have given way, or been stopped or emptied too.

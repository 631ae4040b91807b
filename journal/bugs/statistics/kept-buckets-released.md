# Kept and corrected buckets were computed again unasked

**Found by** an independent test of changing definitions.

**How it showed.** The manual's `refresh_continuous_aggregate(v, NULL, NULL)` halved the statistics after `drop_chunks`. A longer retention undid an `UPDATE` and a `DELETE` of final buckets, and took thinned rows out of them. The hint for a change of type had the aggregate dropped and made again.

**Cause.** A refresh released every kept bucket. A final bucket was never marked as kept, so it became live when its windows returned.

**Fix.** Only `force => true` releases. A deletion or a correction keeps its groups in final buckets too. Each hint says what its way out loses.

**Test.** `test_only_a_forced_refresh_computes_the_kept_buckets_of_its_range_again`, `test_windows_that_return_undo_no_thinning_or_correction_and_local_days_block_no_change_of_a_column`, `test_no_hint_for_a_change_of_type_has_an_aggregate_dropped_in_ignorance`.

# Salvage gave up on sound rows

**Found by** an independent test of the operator's tools.

## A bad bit at another place in each replica's pack

Every byte was sound in two copies, but the partition said "damaged in all 3 copies" for good.

**Cause.** A pack has one CRC, so one bit made all its chunks unreadable, and salvage refused their whole time for every series.

| option | verdict |
| --- | --- |
| Vote on each byte | Replicas flush at different moments, so their packs are alike only in a quiet test. |
| A checksum for each page | A new format, which would not help the packs that exist. Pages are also found by walking the ones before. |
| **Find one wrong byte by the CRC** | Chosen. The difference of the two checksums, shifted back a byte at a time, fits in eight bits where the byte is. There is a false place for every 16 MiB, so the chunks' digests must agree. It needs no peer. |
| **Take each chunk that matches its digest** | Chosen for wider damage. A chunk that fails is refused only for the series that it names. No digest covers the stamps, so the replica then serves no snapshot from before its last flush. |

Writes do no more than before. Damage of more than a byte to the same series and half minute in all three packs still ends the partition, as it does for a block of a segment.

## A bad bit in staged rows that were rolled back

**Cause.** Salvage wanted every staged part from a donor, and a quarantined store never applies the `Discard` that makes one needless.

**Fix.** Salvage reads the committed log from the last flush on, and drops a damaged part if the first entry that ends its transaction does not publish it. It does not go by what the store has applied: a part that was published
since the last flush is needed again after a crash. The partition is out of service until the transaction ends, and a damaged part that *is* committed still needs a sound copy.

**Tests.** `disks/test_salvage.py`, and the store's `one_wrong_byte_anywhere_in_a_pack_is_mended_without_a_peer_and_costs_no_snapshot`, `packs_that_are_ruined_at_different_places_mend_one_another` and `a_damaged_part_needs_no_peer_if_the_log_will_not_publish_it`.

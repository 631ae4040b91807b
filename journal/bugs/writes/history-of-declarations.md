# Comments on a wide table took every node past its memory

**Found by** an independent test of load and size.

**How it showed.** A comment of 8 kB on each of 250 columns made a catalog of 170 MiB, and took nodes of 512 MiB past 1 GiB. Every query then failed with `53200`, also after a restart, since each worker is sent the catalog.

**Cause.** Each change kept the whole earlier declaration, and only another change of the same table pruned those. Nothing limited the catalog's size.

**Fix.** From format 17 on, an earlier declaration is kept as its difference from the next, and any change of the catalog prunes those that no snapshot sees. So `FINISH UPGRADE` shrinks a catalog that 0.2.0 let grow. In either format, the catalog's leader refuses definitions beyond a sixty-fourth of its memory.

**Test.** `tests/definitions/test_large_definitions.py`, and `each_snapshot_sees_its_own_declaration_across_the_upgrade`.

# Fixing bugs while 0.2.0 is in the cluster

**Superseded** by [one format](one-format.md). No node shares a cluster with 0.2.0 any more.

0.2.0 promises a rolling upgrade, but its test ran one program against itself, with a made-up version whose small files had their bits inverted.
A review of the code pointed out what that cannot show. Every node applies each catalog change and log entry by itself, so a fix that changes what one does forks a
mixed cluster, although no byte of any format has changed.

| option | why, or why not |
| --- | --- |
| Ask for a full stop. | It breaks the promise. |
| Give messages a version, and fields a writing half of `since_15`. | It mends encodings, and says nothing of effects. Not built. |
| Have the leader log the resulting catalog. | 0.2.0 could not read it, and a catalog is too large to log for each change. Not built. |
| Refuse only where one node decides, and put new effects behind the catalog's own version. | Chosen. Most fixes are refusals, which so help before `FINISH UPGRADE`. Its cost is that the old effects stay in the code for one release. |

[Changing a format](../crates/model/README.md) has the rule. The made-up version is gone, and the tests build the real 0.2.0 from the repository's history.
They compare the nodes' saved catalogs byte for byte, since `system` tables show only a part of one.

# Rolling upgrades

## The problem

Every file had a version, and a node refused any but its own. Peers compared a fixed greeting. So the only upgrade was to stop
the cluster and load its rows again, which at 37 trillion rows is no upgrade.

Three things travel between nodes, and any of them can change in a release: messages, log entries, and whole files, since a
rebuild copies a peer's segments as they are. The last is why agreeing on a version for each connection is not enough. A new node that wrote
new segments would, sooner or later, hand them to an old one.

## Options

None of these was measured: they differ in what can go wrong, and not in cost.

| option | what speaks against it |
| --- | --- |
| Each connection agrees on a version, and each node writes its newest files | Copies would have to be converted downwards, and a node cannot be put back once it has flushed. |
| One version for the cluster, raised by itself when the last node has been restarted | The way back ends at the moment when the operator first sees the new release under full load. |
| **One version for the cluster, raised by a statement** | One more step, which can be forgotten. `trefoil status` warns until it is taken. |

CockroachDB and Kafka have the same last step.

## Why two steps

The first sketch asked every node for its release, and then changed the catalog. A node could be put back between the two. It would
then run the old program in a cluster that had begun to send it new entries, which postcard might misread instead of refusing. So each node
first saves a file in the new version, which the old program refuses to start on, by the check that it had already. Only then does the
catalog change. A round of asking comes before both, so that forgetting one node does not close the way back for the others.

## Testing it before there is a second release

A second build would add some ten minutes to every test run. Instead a hidden flag makes the program act as its own successor, with version 255.
That version inverts the bytes of the small files, so a reader that ignored the header would fail, and it marks segments and manifests
in their headers. [docs/upgrading.md](../docs/upgrading.md) says what this leaves untested. The real test begins with 0.2's files.

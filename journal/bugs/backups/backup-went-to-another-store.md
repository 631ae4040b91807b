# A backup went to another store, and `--keep` deleted another cluster's

**The store.** A node built its client from its own environment, and then applied the user's settings one by one. The library has two keys for an endpoint, so a node's `AWS_ENDPOINT_URL_S3` beat the user's `AWS_ENDPOINT_URL`, and the backup succeeded elsewhere.
The node's session token was likewise sent along with the user's keys. An endpoint, a set of keys and a region each come whole from one side (`backup/src/settings.rs`). An endpoint without keys is refused unless it is the node's own. To allow it would let any statement have the node's token sent anywhere.

**`--keep`.** It counted every backup in a place, so an empty cluster that was given the wrong place deleted the only backup there.

| option | verdict |
| --- | --- |
| A place belongs to the first cluster that uses it. | A cluster that is restored or recovered has a new id, and its nightly backup would fail. |
| The id is in each backup's record. | Backups are retired by a mark that is compared with their names, so that a record which arrives late stays retired. Every listing would have to read every record, and a damaged one would have no owner. |
| **The id ends the name, and each cluster has its own mark.** | Chosen. Names are 33 characters longer. |

Clusters still share files, so a prune reads the others' records too. The simulation of overlapping backups and prunes runs with three clusters as well as with one.

A backup of format 12 has no id. Its key for decoy salts looked like one, but a copy of a cluster has the same. So no prune retires such a backup. The release of format 12 does not parse the new names, and its prune would take their files for garbage. A place that has its backups therefore gets a record in `finishing/` that it cannot read, at which its prune stops.

**Smaller mismatches with S3**, all found by reading, have tests in `tests/backups/test_backup_stores.py`: a download that breaks after 30 s is resumed, a place is claimed by a conditional put, a prune deletes a thousand objects in each request, and an upload that fails or is called off is aborted.

**raft-engine's list of groups to truncate** was dropped, so it ended up copying their entries. Such a group is asked to flush, and drops what all its members have, however little that is. The tail for an absent member stays, and is copied: a checkpoint would cost more.

# What Trefoil promises, and whether it does

This is every promise of correctness, durability, availability, bounds and security that the project's aims, the README, the changelog and these
documents made at commit 860ddf4. Figures of speed are left out. **Only the last column changes.** A promise is not kept by rewording its document,
and a broken one is a bug even where a document admits it as a limit.

The *aims* are what Trefoil was set out to do. The *rule* stands above them: "Killing, pausing, cutting off or restarting a node may cost time, but never a
right answer. A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved."
The other sources are files in `docs/` at that commit.

The release 0.2.0 has [a later check](checking-the-promises.md#a-tenth-check-of-the-release-020), which also lists the newer promises. Many of the bugs below were mended before it, and [the known issues](../docs/known-issues.md) has those that are left.

The results here are those of [the seventh independent check](checking-the-promises.md#a-seventh-check), and of the known issues. It repeated the record, and the cases of former bugs
about failing disks and access. What is said of direct tests, the fault test and the other cases is still from [the sixth](checking-the-promises.md#a-sixth-check-of-2128ddf), of commit 2128ddf.
**Of the 93 promises, 23 are broken and 70 held, some of them only in the part that the result names.** At 2128ddf, 26 were broken. At 860ddf4, 64 were, 17 held and 12 had not been checked.
Seven promises were changed on purpose. Their results say how, and go by the new form.

- **Broken** names a bug that the check saw, one of the [known issues](../docs/known-issues.md), or a limit in [the guarantees](../docs/guarantees.md). One bug breaks a promise, however rare it is.
  Most of these are known from their own tests and from reviews. The result says so if the check itself met one.
  The old disks under P1 can also break any promise that rests on saved rows, such as P9, P16, P17, P28, P38 and P39, which are not counted again.
- **Held in the record**: every node ran as its own process and was made to fail under load, and all that clients sent and got back was checked against the promise.
- **Held in the fault test**: the same, by [the project's own program](../tests/faults.md#the-fault-test), with new seeds.
- **Held in a direct test**: one short test on real processes. It says what it covered.
- **The cases of its former bugs**: the steps that broke the promise at 860ddf4 were repeated, and no longer do. By itself this is weak evidence.

The project's other tests of each promise are named in [guarantees.md](../docs/guarantees.md), and are not counted here.

## The aims, and the rule

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P1 | aims; rule; README 1; guarantees | A write that is acknowledged is fsynced on a majority of its partition's replicas. It survives the failure of any one of them, or a crash of all. "Never lose data that was confirmed as saved." | None in the aims or the rule. Guarantees: not two replicas lost before the first is repaired, a disk that lies about fsync, or the old disks of P8. | **Broken** by the three [old disks that look like an honest restart](../docs/guarantees.md#what-three-replicas-cannot-do): a machine that is resumed while a second node is down; two bad disks in one power cut; a disk from when its node was alone. Otherwise it held in the record. |
| P2 | aims; README 2; guarantees | A query reads one cut across all partitions: with any write, it has all that were acknowledged before that one was sent. | None. | **Broken** by the old disks named under P1, which take saved rows back. Otherwise it held in the record. |
| P3 | aims; README 2; sql | At one snapshot the answer is the same, bit for bit, from any replica, layout, node and number of threads. | Free: the order of rows without `ORDER BY`, `random()`, and errors in rows that the answer does not need. | **Broken** by the old disks named under P1, which take saved rows back. Otherwise it held in the record. |
| P4 | aims; README 3; guarantees | A query has every write acknowledged before it began, through any connection and node, and all that an earlier query saw. | Unless it asks for an older snapshot. | **Broken** by the old disks named under P1, which take saved rows back. Otherwise it held in the record. |
| P5 | aims; README 4 | At one log position, all replicas of a partition have equal digests. | None. | **Broken** by the old disks named under P1, after which the sides differ and their group stops. Otherwise it held in the record. |
| P6 | aims; README 5 | Without a majority, no write is acknowledged. | None. | **Broken** by a disk that goes back, with its `join` list, to when its node was alone. Otherwise it held in the record. |
| P7 | aims; rule; README 5 | A query may be slow or refused, never wrong: no row that was not written, none twice. Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | None in the aims. Guarantees: a query forced to one layout fails while that replica is away; a well-formed but wrong replica is served until digests are compared. | **Broken** by the old disks named under P1, which take saved rows back. Otherwise it held in the record. |
| P8 | rule; README; guarantees; membership | A node that comes back with an old or empty disk catches up before it votes or answers. It is noticed and refilled without an operator. | None in the rule or the README. Guarantees, "Not caught": two bad disks in a group; one emptied and one rolled back in one power cut; a machine resumed with its memory; a receipt brought back after a run on an earlier copy; a reboot onto a disk from when the node was the only voter. | **Broken** by the old disks named under P1. Otherwise it held in the record. |
| P9 | aims; README; load | A partition's three replicas are in three sort orders over one log, and each query is routed by cost and load. Routing changes no answer. | A copy answers in its peer's order while `sorting`. One node alone has one layout. | Held in the record, and the cases of its former bugs hold. |

## Writes

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P10 | guarantees | A write (the rows of one statement in one partition) is all or nothing. | A statement over several partitions, or for a split site, is several writes. | Held in the record, and in a direct test of large overwrites while nodes were killed and emptied. A pinned stamp between two parts of a write was refused. |
| P11 | guarantees; statements | Only `40003` or a broken connection leaves a write in doubt. Any other error means that nothing was saved, now or later. | A small Flight SQL upload may end unknown for 250 ms after a cut. | Held in the record, and the cases of its former bugs hold. |
| P12 | guarantees; statements | An `INSERT`, or a `COPY` of up to 64 MiB, is checked whole before any of it is saved. | A longer one is saved in batches. | Held in the record. |
| P13 | guarantees; statements | The same key again replaces the whole row, the last in a statement wins, and sending again duplicates nothing, also where the leader skips rows that it holds. | None. | Changed on purpose: the same key again changes just the columns that the write names. That held in the record, and so did `DO NOTHING` from several clients at once. |
| P14 | guarantees | The cluster's own retries never undo a later correction. | A client's resend, or an attempt of unknown outcome, can. | Held in the record, and the cases of its former bugs hold. |
| P15 | guarantees; load | A node begins no statement whose client has hung up, even if it was frozen when that arrived. | It must have been told. A write that it had begun may land. | Held in the record, where it came up over ten times. |
| P16 | guarantees; statements | `DELETE` and `TRUNCATE` are writes, with all these promises. They remove the rows named, and none written afterwards. An earlier snapshot keeps the rows. | By tags and time only. A row written meanwhile may or may not go. | Held in the record, and the cases of its former bugs hold. |
| P17 | statements | The count of a `DELETE` is of the rows at its start. | As above. | Held in the record. |
| P18 | guarantees; statements | `ADD COLUMN` changes no row, digest or earlier snapshot's answer. Existing rows have null. | None. | Held in the record, and the cases of its former bugs hold. |
| P19 | guarantees; statements | Every error has a documented SQLSTATE and a hint. Under faults a query fails only with `57P03` or `53000`. | None. | **Broken** by a `$1` without a value, which gets `XX000`. Otherwise it held in the record, also without file descriptors and during forced recoveries. |
| P20 | statements | Consecutive `INSERT`s are saved in one write, and none is reported done before it is saved. If one is refused, those before are saved and those after are skipped. | Not a transaction. | Held in the record. No `INSERT` in the middle was refused. |
| P21 | statements | Line protocol: all lines are checked before any is saved, 204 means that all are saved, and the body's `sqlstate` says refused or unknown. | Up to 64 MiB. | Changed on purpose: the good lines are saved, and the others named. **Broken** by a quote that is left open, which costs the good lines after it. Otherwise it held in the record, with five kinds of bad line. |
| P22 | statements | Flight SQL: one call is one statement under the same rules, its error begins with the SQLSTATE, and a handle or ticket is good on any node. | An error without a SQLSTATE is unknown. | Held in the record, and the cases of its former bugs hold. |
| P23 | statements; backup | A long `COPY` or an import is saved in order. If it fails it says how many rows were saved, and nothing of the unfinished batch is saved. | Batches of 64 MiB, and of 16 MiB for `import`. | Held in a direct test: a `COPY` of 150 MB ended in a bad row, also after a node was killed, or its client hung up. Just the whole batches were saved, and the error counted them. `import` was checked only by the cases of its former bugs. |
| P24 | statements; sql | A column accepts the same by every way in, and values come back bit for bit. Nothing in a definition is accepted and then ignored. | Times are rounded to the microsecond. Drivers' settings are remembered and change nothing. | Held in a direct test: 2,000 rows of hard values came back bit for bit from each layout, after eleven ways in. Twelve definitions that would be ignored were refused. |
| P25 | guarantees | Late rows are saved in windows that have gone quiet. | Within the retention. | Held in the record. |
| P26 | statements | `ROLLBACK` after a write is the error `25000`. A read-only or pinned connection refuses writes. | No transactions. | Held in the record. |

## Queries

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P27 | guarantees; statements | A pinned snapshot keeps its answer through merges, corrections, deletions and rebuilds. | For ten minutes, unless purged, or wrong clocks move the stamps. Then `72000`. | Changed on purpose: a power cut ends earlier snapshots with `72000`. **Broken** by a resumed machine that loses a write unnoticed. Otherwise it held in the record, where no pin outlived a power cut, and none was refused unless two nodes had been without their marks at once or a recovery had been forced. |
| P28 | guarantees; statements | A read with `max_staleness` is a true earlier snapshot, within the bound, and not older than its connection's writes or reads. | At most ten minutes. | Held in the record. |
| P29 | guarantees | Such a read goes on through an election. | If the node has a snapshot that is young enough. | Held in a direct test: 961 such reads while the catalog's leader was killed or frozen, the slowest in 43 ms. |
| P30 | time; guarantees | Stamps only increase, and `trefoil_snapshot()` puts queries in order. | `now()` can go back. See P75 for recoveries. | Held in the record. |
| P31 | queries; load; CHANGELOG | Summaries, rollups, tiles, finished buckets, cached plans and subqueries, pruning and stages give the same bits as a scan. | None. | Held in the record, and the cases of its former bugs hold. |
| P32 | sql; CHANGELOG | Whatever PostgreSQL accepts gives PostgreSQL's answer, types and text, or fails with `0A000`. | The four exceptions and the few known differences in sql.md, said to be "the only ways". | **Broken** by a long literal beside `array_agg` of names; `DROP TABLE` in a pipeline that fails; a few tests that do not protect a subquery; some rare forms of syntax, expressions and lines of `COPY`; a subscript of a `name[]` parameter. |
| P33 | sql | `current_user` is listed as supported, so by P32 it names the user who is connected. | None. | Held in the record, and the cases of its former bugs hold. |
| P34 | sql | Sums and statistics are exact and rounded once. Ties, NaN, -0 and samples go by the data as documented. Sketches keep their stated error. | None. | Held in a direct test: sums, means and variances of 30 hard series with corrections and deletions, against exact fractions, by each layout. Ties under one `LIMIT` agreed everywhere. Samples and sketches were not checked. |
| P35 | queries | If a replica fails, another is asked at the same snapshot. A query that loses a node starts again by itself. | Unless it has begun to produce its answer: then `57P03`. | Held in a direct test: 24 long answers of twelve shapes went on while each of their replicas was killed in turn, and had the rows of their snapshot. The cases of its former bugs hold. P53 has the answers that cannot go on. |
| P36 | statements; backup | A cursor or an export reads one snapshot. A partial HTTP answer or export cannot be taken for the whole. | `72000` after 15 minutes. | Held in the record, and the cases of its former bugs hold. |
| P37 | guarantees; statements; clients | A table is listed on every node once `CREATE TABLE` returns. Changing `shards` or `split_by`, or moving large keys, changes no answer. | None. | Held in the record. `split_by` was not checked. |
| P38 | guarantees; time | A dropped table or an expired window vanishes at one stamp and can be restored whole, which changes no snapshot's answer. | For `trash_retention`, unless the room is needed. | Held in the record, and the cases of its former bugs hold. |
| P39 | statements; time | Rows are kept for their retention, and expire a window at a time on all replicas at once. | Up to one window longer. | Held in the record, and the cases of its former bugs hold. |
| P40 | guarantees | A sealed partition is read from any one whole replica, and is still verified, moved and repaired. A query needs no partition's leader if a replica has its last write. | A fresh query needs the catalog's majority. | Held in a direct test: sealed partitions were read while two of their three nodes were dead, in a cluster of five, and were then verified. Moves and repairs of sealed partitions were left to the record. |

## Time

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P41 | guarantees; time; CHANGELOG | Safety does not depend on clocks. One wrong clock changes no answer and expires nothing. | `now()` needs most voters' clocks right. | Held in the record with one wrong wall clock. P46 has a monotonic clock that jumps. |
| P42 | guarantees | Stamps do not outrun elapsed time. | 10% while slewing, 2 s after an election, five minutes for each time all voters were down. | Changed on purpose: `trefoil_snapshot()` leaps in a power cut or a recovery, and `now()` does not. That held in the record, and between leaps the old bound did. Most clocks were right. |
| P43 | guarantees; time | Clocks that are wrong together lose no rows. A cluster that was switched off resumes, and takes current rows. | Retention advances by up to an hour. | Held in the fault test, where all clocks were wrong together, also across restarts. A cluster that was switched off for long was not tried. |
| P44 | guarantees; time | There is a way back from any wrong time, and a snapshot keeps its `now()`. | Expired windows only while in the trash. | Held in a direct test: two wrong times were accepted and taken back, the expired rows returned, and four pinned snapshots kept their rows and their `now()`. |
| P45 | guarantees; time | One table's wrongly dated rows take none of the room that another needs. | A table without retention grows until the room ends. | Held in a direct test: one table was filled until it was refused, and the other then filled its retention. |

## Availability and membership

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P46 | guarantees | No fault of a peer, the network, a disk or a client crashes a node. | A failed fsync or another format stops it on purpose. | **Broken** by a monotonic clock that jumps ahead, which makes that node's peers start over. No node died in the record. |
| P47 | guarantees; README; rule | When faults end, every node serves and every partition has three ready replicas, without an operator. "A lost node is rebuilt from the other two orders." | None in the README or the rule. Guarantees: not with a second replica gone, all three damaged, or survivors rebooted uncleanly while the third is gone. A silent voter that is being replaced counts as a loss. | **Broken** by a lost node followed, within its `grace`, by a reboot of another, which the record saw; the loss of one of two voters before the third has its vote back; a log entry that no replica can apply. The record also met a needless demotion, which is fixed. Otherwise it held in the record. |
| P48 | guarantees; membership; commands | When `status`, `verify` or `/ready` says that any one node can be lost, any one disk can be emptied at once and the cluster mends itself. | Not if a second fails first, nor if an empty disk was taken away while its request to join was being committed. | Held in the record, and the cases of its former bugs hold. |
| P49 | commands | `/health` is 200 only if the node can take a snapshot and has its votes. `up` says `ready` only when every node serves. The `system` tables and the console need no majority. | None. | Held in a direct test: with two of three nodes dead, `/health` said no, and all twelve `system` tables and the console's page answered. An emptied node was not tried. |
| P50 | guarantees; membership | With one node down, another can be stopped with SIGTERM and started without its mark, and every group goes on. | The first must be down before, and the third keep running. | Held in the record, twice, and in the fault test. |
| P51 | guarantees | A copy of a disk taken during such a stop is trusted at most once. | One blind spot, under P8. | Held in the fault test, and the case of its former bug holds. |
| P52 | guarantees | A whole cluster comes back from a power cut, even if that emptied one disk. | All of three voters, or four of five, must return. | Held in the record, also when the founder's disk was emptied and its node was up first. |
| P53 | guarantees; membership; operating | A rolling restart with SIGTERM fails no request on the other nodes. "Clients of the other nodes lose nothing." | None in membership.md or operating.md. Guarantees: except queries forced to a layout, and those with a stage on the node that stops. | **Broken** by a rolling restart during a long answer that cannot be repeated. In the record, one long answer ran into its client's deadline at a load of over 200 on 32 cores, and no other request failed. |
| P54 | guarantees | When a node is lost, writes and fresh queries stall for at most 2 s: killed, frozen, cut off one way or both, black-holed, on a slow link or disk. | On machines that are not overloaded. A link of 70 ms gave 2.2 s. One that loses some packets "has not been measured". | **Broken** by a leader whose connections are reset again and again, and a node whose links lose one packet in five, both of which the record saw; a slow link to the catalog's leader. |
| P55 | guarantees; membership | A disk that is put back, after its node ran on an empty folder, brings its replicas back. | One node at a time, at the same address, not after a forced recovery. | Held in the record. |
| P56 | guarantees; membership | Nodes that come back at new addresses, all at once or exchanged, find one another and keep their replicas. | Their `join` lists must name one of them. | Held in the record. |
| P57 | guarantees; commands | A founder that has lost its disk founds no rival cluster. | Needs a `join` list or a `peers_file`. | Stronger on purpose: no empty node founds a cluster. That held in the record. |
| P58 | guarantees; membership | The replicas of a node that is gone for good are rebuilt, and count only once their digest equals a survivor's. | After `grace`. On three nodes, once a replacement joins. | Changed on purpose: a rebuild waits if it would overfill the disks, or is of a whole zone. Rebuilds held in the record, whose disks had room, so none had to wait. |
| P59 | guarantees | Nothing is moved for a node that is back within `grace`. | None. | Held in a direct test: the catalog's leader, one node of five, was away for 20 s of a `grace` of 30 s. |
| P60 | guarantees; membership | A new node takes an even share, a drained one ends with nothing and can be removed, and a partition's replicas sit in different zones. | Three other nodes; three zones. | Held in the record, where writes and queries also went on without one zone of three. Shares were not checked. |
| P61 | membership; repair | A node hands over for at most 2 s on SIGTERM, and exits. Copies keep to `copy_rate`, four at once, newest windows first. | Up to 2 s more for the receipt. | **Broken** by a SIGTERM that a container's first process can miss as it starts over, which was found by reading. Four stops in the record took 5 to 7 s, while the host was so busy that `kill -9` took 5 s too. The pace and order of copies were not checked. |

## Disks

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P62 | guarantees; repair; README | A damaged segment, manifest or log is never served, and is repaired from the other replicas. | A well-formed but wrong replica is served until digests are compared. | Held in the record, and the cases of its former bugs hold. |
| P63 | guarantees; repair | The scrub finds damage that nobody reads, two replicas outvote a third, and `verify` reports each repair once. It exits 0 only if every replica was compared and agreed. | A pass can outlast its interval. | Held in the record. Outvoting was not checked. |
| P64 | guarantees; repair | Three replicas that are damaged in different places mend one another. | Whole blocks; two readable manifests. | Held in a direct test: one bit was flipped in each replica's segment, at different places. No answer was wrong, and all three were mended. |
| P65 | guarantees; repair | A copy is checked before it counts, and resumes after a crash. | None. | Rebuilds in the record ended with equal digests. Whether a copy resumed was not checked. |
| P66 | guarantees; repair | Writes are refused while a majority has no room, and resume by themselves. One full disk holds nobody up. Queries go on. | A write under way may end unknown. One exception for queries. | **Broken** by a large write that was saved before no replica could flush, after which queries can fail. In the fault test, writes resumed by themselves. The cases of its former bugs hold. |
| P67 | guarantees; repair | A failed fsync is never retried as if it had worked, and needs no operator. | The node may stop. | Held in a direct test: six rounds of failed fsyncs of logs and replicas' files, on one to three nodes, each followed by a power cut of all. None of 965 saved writes was lost. |
| P68 | guarantees; repair | When merging or flushing falls behind, writes are delayed and then refused. No log grows without bound, and one slow replica holds nobody up. | Limits are for each replica. | **Broken** by a restore, which one hung disk holds up if a download on another node fails once. Writes held in a direct test: flushes hung on one replica, which held nobody up, and then on all, until writes were refused. P66 has the queries that can fail meanwhile. |
| P69 | guarantees; storage-format | A file of another format version stops its node, which changes nothing. | Over 20,000 files, some are found later. | Held in a direct test: an older and a newer version in a manifest, a segment and a series file. The log's files were not tried. |
| P70 | upgrading; CHANGELOG | A cluster is upgraded, or put back, one node at a time while it serves. `FINISH UPGRADE` is refused while a node is down or old. | No skipping; no way back after it. | Held in a direct test: nodes were killed, upgraded and put back between writes, and `FINISH UPGRADE` was refused while one was old or down. The next release was the same program with a rehearsed format. |

## Forced recoveries and backups

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P71 | guarantees; membership | A cluster never decides by itself to give up a saved write. `recover --lost` is refused if a named node answers, and loses only what the lost nodes alone held. | None. | Held in the record. The last copy of writes that a fork has lost is now set aside, which the record did not bring about. P1 has the losses that no node can notice. |
| P72 | guarantees | After a forced recovery every promise holds again, for all that is written and read afterwards. | What is left need not be one snapshot of the time before. | **Broken** by old machines that no node of their replacement reaches, which serve clients that name no cluster. Otherwise it held in the record. |
| P73 | guarantees; membership | A restore from copies keeps every write saved before the first copy was made, "and so is whatever else any copy holds". The nodes may be started "in any order". | None in membership.md. Guarantees: the latter only in a window that some catalog has, and not on a drained node that starts late. | Held in the record, and the cases of its former bugs hold. |
| P74 | guarantees | What was lost stays lost, and no row shows in another window. | None. | Held in the record. |
| P75 | guarantees; membership | A snapshot pinned before a recovery is refused with `72000`, and never has another answer. | Unless most clocks are behind, or were ahead. | Held in the record, with right clocks. The same copies were not restored twice. A pin from another such restore passes about once in a million. |
| P76 | guarantees; membership | A disk that missed the recovery neither votes nor answers. Copies that are started beside a cluster leave it alone. A recovery that crashes interrupt is taken up again. | Lost nodes that reach no survivor cannot know. | Stronger on purpose: a restore must say whether it is a clone or a replacement. **Broken** by the old machines of P72. Replacements held in the record, and clones were not checked. |
| P77 | guarantees; backup | A backup is one snapshot of all tables and users, is complete by itself, and goes on if a sending node fails. | Not if the node that was asked fails. No trash. | Held in a direct test: a backup under writes lost a node, and had one snapshot of three tables and a user. |
| P78 | guarantees; backup | A restore gives the same rows, digests, definitions and users on any number of nodes, and replaces nothing. | An existing user stays as it is. | Held in a direct test: a backup of four nodes was restored on one and on three, with the same counts, sums and user. A second restore was refused. |
| P79 | guarantees; backup | An interrupted or damaged backup restores nothing, nor does an interrupted restore. `--verify` reads every byte. | A later backup may share a damaged file, until `--full`. | Held in a direct test: a backup that was killed restored nothing. Nor did eight with one flipped bit, each of which `--verify` found. No restore was interrupted. |

## Bounds

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P80 | guarantees; load; CHANGELOG | Whatever SQL a client sends, the node lives, writes and stays within its memory, and no other statement is ended with it. | Many costly statements can have others refused. Memory is looked at every 10 ms. | **Broken** by the rows that idle cursors have read ahead; the largest writes on a small node. The cases of its former bugs hold. |
| P81 | guarantees; load | A cancel, a time-out, an error or hanging up stops a statement's work on every node. | None. | Held in a direct test: a join across nodes and a costly scan were each cancelled, timed out and hung up on. Three seconds later the nodes were idle. |
| P82 | memory; CHANGELOG | `--memory` covers a node and its workers. A node never gives up a saved write or stops voting to stay within it. | "Not a wall": too many series overrun it. | **Broken** by the bugs of P80. The cases of its former bugs hold. |
| P83 | statements; queries; security; load | The listed limits on messages, rows, depth, connections, logins, waits and spills end in their listed errors. Overload is refused, and a query that has begun to answer is never stopped for it. | As listed there. | Held in a direct test: ten statements that were too deep or too long ended in `54000`. The cases of its former bugs hold. The other limits were not checked. |
| P84 | monitoring | The number of metrics does not grow with the data, and the query totals are always whole. | Totals are lost at a restart. | Held in a direct test: about 100 more partitions added no series for a partition or a window, and 1,500 different queries were all counted. |

## Access

| | source | promise | limits in the documents of 860ddf4 | result |
| --- | --- | --- | --- | --- |
| P85 | guarantees; security | A stranger can neither read, write nor join, and no user can do more than its role allows, by any protocol. | With `--tls-dir`. The three probes are open. A node's key is the cluster. | The cases of its former bugs hold, among them that of a replaced password. |
| P86 | security; CHANGELOG | A node listens beyond loopback only with `--tls-dir`, and then takes only TLS on all four ports, or with `--insecure`. | On loopback, `trefoil` needs no password until one is set. | Held in a direct test: no start beyond loopback without TLS, and no plain connection on any of the four ports. |
| P87 | guarantees; security | Once `REVOKE` or `DROP USER` has returned, no statement that needs the right begins on any connection. A new password ends Flight SQL's tokens. | A node that is cut off can still serve stale reads, cursors and `system` tables. | Held in the record, and the cases of its former bugs hold. |
| P88 | guarantees; security | No statement changes tables or users, or drains a node, without a durable record of who sent it. Nobody can push out events above their rights. | The last 8,000 or so. `RECOVER` and `CANCEL QUERY` afterwards. | Held in the record, and the cases of its former bugs hold. |
| P89 | guarantees; security; backup; commands | A password or a store's key is never written to a log, a disk, a `system` table, the shell's history or an error. | Unless typed in place of a name or a value. | Held in a direct test: a secret in 13 statements, most of them refused, was in no error, `system` table or file of the nodes. The shell's history was checked only by the cases of its former bugs. Queries that build a statement from a password were not tried. |
| P90 | security | Failed logins are limited, a stranger elsewhere cannot lock anyone out, a wrong name looks like a wrong password, and `trefoil` cannot be dropped, demoted or locked out. | Behind a proxy all clients share an address. | Held in a direct test: failed logins were limited, a wrong name got a wrong password's error, and `trefoil` could not be dropped, demoted or locked out. All clients had one address. |
| P91 | queries; monitoring; security | Only an admin sees or cancels others' queries, or reads the audit log. The console can do only what its user can, and other sites cannot frame it or use its login. | None. | Held in a direct test: a reader could not see or cancel an admin's query, or read the audit log in four ways. Of the console, only the header against framing was checked. |
| P92 | statements; backup | No statement reads the server's files or runs a program, or makes a node write in a folder that the command has not prepared. | None. | Held in a direct test: eleven statements that name a file, a program or an unprepared folder were refused, and wrote nothing. |
| P93 | security | Certificates are renewed without a restart or a closed connection. Replacing the authority ends every connection made with an old one. | Three steps, in order. | Held in a direct test: an open connection outlived a renewal, and no connection between nodes outlived a new authority. |

## Promises made since

| source | promise | result |
| --- | --- | --- |
| guarantees; recovery | A client or a node that names its cluster is served by no other. | Held in the record for clients of the PostgreSQL protocol, also across restores. Other protocols, and nodes that name another cluster, were not checked. |
| guarantees; recovery | Of a cluster and its replacement, only one serves once they have met. A clone and its original leave each other alone. | Not checked. |
| guarantees; membership | Two nodes come back from a power cut by themselves once the third has been silent for `grace`. It gets its votes back when it has caught up. | Held in the record. |
| guarantees; clocks | A snapshot from before a power cut is refused, and one from before restarts, or reboots in turn, is kept. | See P27 and P42. |
| recovery | A node overwrites nothing that its group is not shown to have. | Not checked. No group forked in the record. |
| guarantees; ingest | A write changes only the columns that it names, and `DO NOTHING` counts only the rows that it added. | See P13. `DO UPDATE` was not checked. |
| ingest | Each line is judged by itself. Rows that only rounding would merge are refused. | See P21 for the first. The second is **broken** by two separate writes in one microsecond. |
| guarantees; membership | Any one of three zones can be lost while `status` says so. No repair takes a disk beyond 90% full. | **Broken** by a zone that is lost just as a move ends. The record lost a zone of two nodes twice, and it held. Disks had room. |

# The fixes from 860ddf4 to 9b22ba1

Each change of behaviour in that round, as of 9b22ba1. Much of what it says of old disks and recoveries has been
[replaced](naming-a-cluster.md) since. The fixes cost [about a tenth more CPU](cost-of-the-fixes.md).

## Old disks

- Peers remember how far each node's disk has got. A disk that goes back in time is given up and rebuilt as soon as any peer knows better, even if its mark went back with it. Two bad disks in one group, or one in a group of two voters, now wait for `trefoil recover`. Packets and the log's records have a new form.
- A node that starts while a voter of its groups is down waits 1.8 s before it votes.
- A group's only voter asks its seeds and known peers before it leads, so a founder's early disk no longer splits the cluster. A lone node serves 2 s later after a reboot or a forced recovery.
- Members that have committed different entries stop, keep their files, and show as the problem `forked`, which `trefoil recover --lost` ends. A forked catalog no longer crashes a node.
- A replica's manifest names its cluster and partition, and a folder in the wrong place is rebuilt. Replicas that differ without a majority are not served (problem `replicas_differ`).
- Without `peers_file`, a node keeps its list of peers in `DATA_DIR.peers` as well as in `mark_dir`, so an emptied founder founds no rival after a reboot. Remove that file too to start anew.
- A replacement with the lost node's `--id` ends the survivors' wait at a new address too.
- A node whose log has found the disk to be old starts afresh. A race could make it exit instead.
- A log remembers where its last 1,024 terms began, or up to 16,384 while a member is away, and checksums of some entries that it drops meanwhile. So a fork is seen however much of the log has been dropped, and within one term too. A member that has missed still more elections counts as forked, and a replaced one that has missed 1,024 keeps its replica. Appends carry a checksum of the entry before them. A commit that no entry follows is saved within 0.6 s, for at most one more fsync on a node in each 0.3 s. Terms can now be large numbers.
- A vote or an acknowledgement that arrives after its node has restarted and been heard from is ignored, since the disk may have gone back in between.
- A former leader that restarts helps to elect no log that is behind that of a voter which is up, since its disk could have lost its last write unnoticed. It waits up to 3.6 s for a node that is up and says nothing of the group, and 1.5 s for one that falls silent. It waits without limit for a longer log that answers and cannot be elected, also after an honest crash, and `status` names that node. A leader that was resumed with its memory stops its group (`forked`) at a follower that has its lost last write.
- A node that has no vote in the catalog tells one of its voters each second how far its disk has got, so two old disks are noticed even if they share no group with another node.
- A replica that was replaced while its node was away is deleted only once its successors have said that they have its entries. If they have not, it is kept (problem `lost_writes`).
- A disk with a receipt is refused once another copy of it has earned a vote, also on a node that is no voter of the catalog. After a reboot, a node's doubt ends one fsync later.
- A founder that has founded an empty rival gives it up when its cluster calls, also if it now advertises another name for its address. One that any statement has changed says so (problem `other_cluster`), and one that the caller's cluster does not miss at that address carries on. A former disk that could save writes by itself is kept, and its node finds the others again without a `join` list.
- A pinned stamp from a time when the cluster was not serving is refused with `72000`, since only disks that have gone back in time explain one. After a long outage, queries change to the other half of their epoch's stamps, so that those of a forgotten time are refused too. This halves the most snapshots that a cluster can take.
- A new leader no longer promotes a replica that cannot vote yet. A restart just then could leave a group that was growing from one node without a leader for good.
- The fault test has a new fault, `resume`.
- `status` has the warning `unproven_disks` when a group has come back from a reboot without an emptied disk, until the nodes that say so are restarted. A node that waits in doubt names the command that ends the wait.

## Errors of the disk

- The log survives a disk that is full for a moment, and a power cut while it purges old files. A purge now waits for room, and syncs each batch that it moves (one fsync for about each 128 KiB) and each deletion.
- A failed read, `stat` or listing at a start no longer truncates the log or retires the disk. The node leaves its files as they are, and as a rule exits with 1.
- A node whose log, identity or catalog has given `EIO` for 15 s starts afresh by itself, once its peers of the same epoch say that every group can do without it. A running node reports the warning `unreadable_log` meanwhile. Nodes have a new call for this.
- A failed call of the log is repeated for 30 s before the node exits, unless it is an fsync. Each change of the log's files takes one more fsync of its folder. A quota that is used up counts as a full disk.
- A replica whose flush hangs gives up its node's turn at large writes 30 s after it last applied anything, even while it is written to.
- A leader whose flush hangs no longer keeps its partition from taking writes for more than 5 s.
- While all of a partition's buffers are full, its writes are held, and refused with `53000` after 10 s. Queries go on, for which a node's buffers may exceed their share by half, or by 256 MiB at most.
- Damage to the last file of a purge, a missing log file, and a log that makes its parser panic now count as a damaged log. Each batch of the log records how far purges have written.
- The names of the log's first files, of a new data directory and of a disk that is set aside are durable.
- A replica that is moved away and back keeps its log and its files. None is removed until the saved catalog is as new as its departure.
- Copies and salvages never write into a file that a live replica shares.
- A replica that an error took out of service comes back once it passes an audit, also if all three were, or on a lone node. Replicas that lack different files mend one another after a restart too.
- A replica that cannot be started or removed is tried again each second, and one that is slow to stop holds up no other. A store that fails to open for an error other than damage keeps its member from voting for up to 10 s.
- A `former-*` folder whose files cannot be read at a start is kept, and `status` says so.
- A replica that its peers have outvoted stays out of service through a crash or a full disk. A note of damage that cannot be read for a while no longer keeps a sound replica out.
- A node that finds no room to join, to make a log, or to retire a disk and set it aside starts over each second, where it used to exit.
- The founder of a new cluster tries for 10 s to give it its own release's format. It used to give up if another node joined just then.
- A node whose `format` or `apart` file is damaged or cannot be read is rebuilt once. It used to exit or start over for ever.
- A node that can read neither `identity` nor `disk` no longer exits at every start. It asks its peers about the member at its address, and keeps the files that it cannot read. That call has changed.
- `system.replicas` and `status` call a replica `catching_up`, and not `ready`, while it is behind for want of room, or has yet to hear that it must copy a peer.
- That now holds from the first write that its log has no room for, also under a quota, and `status` says that the node has no room.
- A node deletes only its own folders in `backups/`, and only `former-*` folders that a node has named. It refuses (`22023`) a new data directory whose `scratch/` holds somebody's files.
- A query that finds no file descriptors for its stages fails with `53000`, and not `58030`.

## Recoveries and restores from copies

- A disk that was named as lost, came late for a restore, is ahead of the cluster or is another cluster's is no longer deleted. It stays in `former-*`, `status` warns of it (`kept_disk`), and membership.md says how to read its rows and free the room.
- Copies that are started beside a running cluster leave it alone, whichever nodes are down or removed. A restored node at a new address finds running nodes only through its `join` list.
- Nodes that have a majority and have been serving no longer give way to a recovery that was made elsewhere. The sides stay apart, and `status` says so (`recovered_apart`).
- Without the catalog's majority, only the user `trefoil` may run `RECOVER`.
- A new epoch waits for every node that has not been removed, drained ones too. An empty disk on which a majority depends must be named in `--lost`.
- A partition that no copy holds begins empty only when it is named: `trefoil recover --lost-partitions`, `RECOVER WITHOUT PARTITION`.
- A recovery keeps columns that only replicas remember (as `recovered_N` if the name is lost), and the trash's deadlines. It does not carry on from a replica that lacks its files. A query, `DELETE`, backup or restore that spans it may fail.
- If the clocks are behind the disks at a new epoch, stamps leap by one to two years (`now()` does not), so that earlier snapshots stay refused.
- A rehearsal on a removed machine that `join` lists still name no longer ends the real cluster at its next restart.
- A cluster whose only survivors of a recovery were being drained opens new windows on them.
- A recovery carries on from the longest log even if its replica is damaged. Where no sound replica reaches to that log, it waits until the partition is named in `--lost-partitions`. It lists the replicas that it sets aside.
- A restore waits for a trusted copy whose log or small files are damaged, until its node is named in `--lost`. It used to take it for an empty disk.
- A node saves the catalog, in the new file `hosted`, before it starts a replica of a new partition, so no recovery leaves out a window that a survivor holds. The first write to a window waits for those two fsyncs.
- A snapshot's stamp names its epoch in its lowest digits, so slow clocks no longer bring back one from before a restore. After a new epoch, only stamps that are a multiple of 40 away from an issued one are sure to be good, and the cluster takes at most 25,000 fresh snapshots a second (250,000 before any).
- `trefoil recover --trust-disk` has the flag `--rehearsal`. No node gives way to such copies or waits for them, at any address. Without it, a node that has not been serving and meets a restore that may be a rehearsal keeps its disk and refuses requests (`recovery_disputed`) until an operator decides. A node that was named as lost starts afresh by itself if the restored nodes have most voters' addresses, or a `join` list that names it or another lost node.
- A node with an empty disk does not join restored copies while another of its seeds runs in the cluster that they came from, nor a declared rehearsal while a seed is silent.
- A node notes its epochs beside its list of peers, in a file that ends in `.epochs`, so that up to ten restores on the same machines share no snapshots, whatever the clocks say.
- A recovery is refused while nodes that may be on different sides of a fork are left. That includes a node with no vote whose copy of a forked catalog is ahead of the remaining voters', and two nodes whose catalogs have given one id to different things. It used to choose a side by itself. And it sets aside a replaced replica that may have lost writes, which it used to delete, and one that only the catalog of a node with no vote shows to have been dropped.
- A statement that a forced recovery overtakes fails with `57P03`, and can be sent again. It used to get the `72000` of an old pin, and so did a connection with `trefoil.max_staleness` until its last snapshot was too old.
- A write that some partitions saved before a forced recovery, and others only after it, fails with `40003`. It used to succeed, although the recovery may have given up the earlier rows.
- A node that starts over, for a new epoch or with a disk that it has given up, is no longer killed by SIGPIPE if it writes to a broken connection just then. Nor does it miss a SIGTERM or SIGINT that comes at that moment.

## Large writes and requests

- A write is logged in parts of 16 MiB of a replica's memory (counting omitted columns and shared texts), each with its own stamp, and is still one entry and all or nothing. Columns that are all null are not logged or buffered. A statement is refused with `54000` beyond 128 MiB when compressed, or 8 GiB of text. One of over 64 MiB in memory is confirmed once its leader has applied it, and that partition's queries wait meanwhile.
- A forced recovery that loses a write's log entry takes back the parts that a store has of it. A pinned stamp that lies within a write is refused with `22023`. Manifests list those stamps.
- A query that read a text column could leave out rows without an error, after 4 MiB of text in rows that were replaced or deleted.
- A write of 256 KiB or more waits up to 20 s for a log that is overloaded, so one large load no longer fails by itself on small nodes.
- `COPY` has the option `ATTEMPT`, by which `trefoil import` keeps a batch that it gave up on from landing after a later one. Each partition remembers some 30 bytes for each import.
- A row's text may take a twentieth of `--memory`, which is 25 MiB on the smallest node (`54000`). `--max-connections` is by default two for each MiB of `--memory`, up to 5,000. A write that is larger than the share `loads` is confirmed once its leader has applied it.
- New limits, refused with `54000`: a tag has at most 4,096 bytes, a name 255, a row 80 MiB; a Flight pattern 510 bytes; a row of Flight parameters a million array values; a statement's `numeric` parameters a million digits beyond 400 each.
- New series are refused with `53200` once those of the partitions being written take a third of a replica's node's `--memory`. Large dictionaries of idle partitions are no longer kept for good, and may be read again.
- Flight SQL refuses structs, maps, unions, list views and run-end encoding, and any array longer than its bytes allow. Messages with LZ4 or text views are decoded twice. Only 64 KiB is read before a login, and the calls under way have one limit for the node (`53000`).
- The limits on connections shrink to fit the limit on open files, so that the log and the store always have descriptors.
- Prepared statements and portals have one limit for the node (`53200`). A message (5 s) or load (30 s) that has all but stopped while it holds memory that others wait for is ended. A dropped user's PostgreSQL connections are closed within 20 s.
- Flushes and merges are bounded by bytes. A segment with very many series and columns reads its inputs twice. `ADD COLUMN` no longer grows buffered rows.
- Cached plans' answers are reserved and sent in pieces; plans with over 1 MiB of constants, `gcd` or `lcm` run in workers. `statement_timeout` stops a query whose HTTP or Flight client has stopped reading.
- A panic while applying, flushing or merging fails that replica, not its node. `status` reports it as `replica_failed`.
- Flight SQL also refuses binaries of a fixed size over 64 bytes. The rows of a request in line protocol may take an eighth of `--memory` (80 to 256 MiB), where it was always 256 MiB.
- Writes that add series wait for one another when room is short, and are refused with `53000` after 10 s. `trefoil import` sends a batch again after `53200` too, and for 150 s instead of 60.
- The marks on replaced rows take at most about a sixteenth of `--memory`. Beyond that, segments are rewritten early and writers wait. Marks in a manifest leave out nulls, and it notes the memory of the series.
- Late rows and deletions for old partitions wait while other partitions are flushed and let go of their series. One partition's series may take a third of `--memory`, even if it rests between writes.
- Queries read old partitions with many series a few at a time, and fail with `53200` if idle cursors hold all the room for 30 s. A tag with over 4 MiB of distinct text in a partition is slower to scan.
- A cached plan whose last steps would make over about 250,000 calls of functions (a million beyond 20,000 rows) runs in a worker, where a time-out stops it.
- Aggregates and filters over long texts work on 4 MiB at a time. The edges of a panel that reads a text value are no longer cached as excerpts.
- Flight SQL parameters that inflate to over 256 KiB wait for memory, and are refused with `53000` after 10 s. A list with nulls that its type forbids, or of the fixed size 0, is refused as a parameter. The scan of an idle cursor no longer counts as load.
- Large loads in a row no longer add up in a node's memory. The log is read back by a few threads at a time, none of which keeps its turn for over 5 s, and a statement sends only as many of its writes at once as fit half of the share `log`. A node with under 512 MiB of room has its allocator keep nothing, which makes loads dearer.
- An idle cursor no longer keeps the series of a partition that was being written. Flight SQL's long commands, schemas and batches, and a long statement that begins a `COPY`, stay counted for as long as they are held.
- A Flight SQL call may send 85 to 512 KiB ahead, by `--memory`, where it was always 512 KiB. That slows one upload over a long link. Parameters wait for memory from 64 KiB on, and a command with its schema from 16 KiB on. Large `executemany`s at once no longer wait for one another until they are refused.
- A node that is short of memory refuses large answers with `53000` while many others wait for their clients. A cached plan's answer is reserved from 16 KiB on.
- A partition whose replicas have all failed refuses writes with `57P03`. Logged rows that do not decode now fail their replicas too, which used to try repairs for ever.
- Writers go at the pace of a majority's stores, by the memory that their rows take: large writes wait while two replicas have 128 MiB of them to apply, and small ones at 512 MiB, and are refused with `53000` if those apply nothing for 10 s. One replica that is so far behind, and is catching up, delays each large write by up to 1 s. Peers' reports of their strain have a new field.
- A node whose flushes hang no longer has large writes refused by the partitions that it leads and that wait for their turn to apply.
- A damaged replica is repaired even if its peers are always some seconds behind. A replica that copies a peer no longer keeps its node's other partitions from applying large writes, and one that cannot flush gives way sooner to those that queries wait for.
- A write by HTTP could be begun, and now and then saved, although its client had already hung up. The node now asks the kernel first, which costs each `POST` four system calls.

## Values and outcomes

- A value has one meaning by every way in. `INSERT`, `COPY`, line protocol and Flight SQL read times, integers and booleans as a query does, and round half a microsecond as PostgreSQL does. `1.234567890123456789e18` is saved in a `bigint`, and found, exactly: literals from 2^53 to 2^63 with a point or an exponent are now `numeric`. Flight SQL refuses text with zero bytes. A number such as `1e3` is refused for a text column.
- `EXECUTE` and parameters convert by PostgreSQL's casts, in the connection's zone. Before, `EXECUTE purge(2)` for a `numeric` meant NaN, and `$1::date` was taken in UTC. Arguments that PostgreSQL refuses now get `42804`. Flight SQL's parameters in nanoseconds are rounded, and `uint32` is a number.
- Numbers among JSON parameters keep every digit.
- `current_user`, `session_user`, `current_role` and `user` name the connected user. Queries with them do not use the plan cache.
- Time zones have the rules of IANA release 2026f (Vancouver, Edmonton, Casablanca, El Aaiun and Chisinau changed). In those zones a `RANGE` frame of days or months across a change of the clocks is refused with `0A000`. `date_trunc('minute')` is right in zones whose old offsets had seconds.
- Once a write or a `DELETE` has been cancelled, has timed out or has lost its client, nothing more of it is sent to any partition. Such a statement is therefore more often left done only in part, which `40003` always allowed.
- `CANCEL QUERY` stops a `DELETE` at any step before it is logged, and fails after that. A `DELETE` is one entry of `system.queries`.
- A Flight upload that has saved rows is never reported as refused. In HTTP/1.0, an answer that is cut short resets the connection.
- Casts to `name` and `"char"` cut their text. Outside queries of `pg_catalog`, a `"char"` can only be compared or cast to `text`.
- `0b11`, `0o17`, `0x1F`, continued strings and `E'\v'` are read as in PostgreSQL, and `1a` is a syntax error.
- Decimals round as a `numeric` after set operations, `unnest`, series and recursion. Aggregates with `DISTINCT` keep the spelling of numerics and intervals, and `min` and `max` of arrays put nulls last. Far dates compare with timestamps. A `LIKE` pattern that ends in its escape, and a `V` in `to_char` that overflows an `integer`, get `0A000`.
- A zone's abbreviation is first read as the connection's own zone uses it, as in PostgreSQL 18: `CST` is China's time in `Asia/Shanghai`, and `IST` India's in `Asia/Kolkata`. The padding of a `character(n)` parameter is dropped.
- An untyped parameter that was used as a time stays one in a sum, so `time >= $1 AND time < $1 + interval '1 day'` works. Parameters declared as `timetz`, `bit`, `varbit` or `money` get `0A000`, since they were read as other values. `t.user` is a column.
- Parameters declared as `uuid`, `jsonb`, `inet`, `cidr`, `name` or `"char"` are spelled as PostgreSQL casts them to text, so **an `inet` is now saved with its mask**, and a `jsonb` with its keys in order. In a query, a `json`, `jsonb`, `xml`, `inet` or `cidr` needs `::text`, and so does a `uuid` that is only selected. Parameters of other types that Trefoil lacks get `0A000`.
- `current_user`, `current_database()`, `current_schema`, casts to `name` and `pg_typeof` are described as `name` and `regtype`. `cbrt` is glibc's, as in PostgreSQL. A parameter that was used as a time stays one in a subquery. `UESCAPE`, `system_user`, `SHOW session_authorization`, `current_user` in `FROM` and abbreviations such as `WIB` get `0A000`.
- A column of `USING` rounds as the type that its two sides have in common. A literal takes the type of a `name` beside it in `CASE`, `coalesce` and `greatest`. `t.current_date` and the like are columns. `name 'a'` is a literal, and not the column `name`. `true::name` is refused (`0A000`).
- Parameters of the types `uuid`, `json`, `jsonb`, `inet` and `cidr` are also read in binary, which is how psycopg sends a UUID or an address. A `name` stays one in `CASE`, `coalesce`, set operations and `VALUES`, and there cuts a longer text to 63 bytes, as in PostgreSQL. `date_part` has PostgreSQL's last digit for seconds, milliseconds and epochs. A whole power of over 2,606 digits gets `0A000` instead of `22003`.
- Fixed misreadings, which could also make a `DELETE` remove the wrong rows: a stray `END` dropped the rest of a statement; `NOT EXISTS` bound too tightly; `(... LIMIT n) ORDER BY` now sorts first, as in PostgreSQL; `trim(LEADING a, b)`; a position in `ORDER BY` after a column called `values`. `x IN ((SELECT ...), 2)`, `time "Time"` and names such as `top` and `start` now work. `SELECT interval '5' minutes` gets `0A000`. So does `DELETE FROM t LIMIT`, whose last word was taken for an alias. As in PostgreSQL, a reserved word such as `and` or `user` is a table's alias only in double quotes, even after `AS`.
- `ILIKE` and `~*` ignore case by PostgreSQL's rules, so `İ` is an `i`, and `µ` no `μ`. `ILIKE` over text values is slower. Functions that go by case or by classes of letters get `0A000` for a value beyond ASCII that is a `name` or has `COLLATE "C"`. `x::text COLLATE "C"` now parses.
- `SET LOCAL` and `SET TRANSACTION` outside `BEGIN` hold for the rest of their message or pipeline, where they were ignored, and an error undoes the `SET`s before it in the same one. A cursor cannot be read after `TimeZone` has changed within its transaction, and `to_char` has no `TZ` in a zone that is only an offset, even of zero (`0A000`). `BEGIN READ WRITE` overrides `default_transaction_read_only`, and setting the session's isolation level no longer turns that off. `transaction_read_only` gets `0A000`.
- `COPY ... HEADER` refuses a file whose lines end in CR alone, which it took for one header. A binary array that does not start at 1 gets `0A000`. An untyped parameter beside a decimal is a `numeric` if the query rounds decimals.
- `COPY` refuses lines that end in CR CR LF, which added a CR to their last field, and CSV after a line of only `\.`, which it skipped. A comment in line protocol ends at a CR too. A binary array of another element type than its parameter's, or of another length than it says, is refused. `ORDER BY -(-2)` is a position. `CASE` protects an uncorrelated subquery from every error of its values.
- A `uuid`, `name` or `"char"` parameter gets `0A000` where a bare literal, an untyped parameter or a column of the answer would take its type. A statement that uses one without `::text` is prepared twice.
- A `name` keeps its type in recursive CTEs, `nullif`, `lag` and `USING`, and cuts an untyped parameter or the array of `ANY`. Outside queries of `pg_catalog`, other arrays of `name` or `regtype`, and a `regtype` among other values, get `0A000`. `pg_catalog.name 'a'` and the like are literals, and a parameter within `pg_typeof` gets its type from its use.
- Queries of `pg_catalog` and `information_schema` follow the C collation of names and `COLLATE`, in regular expressions too. One that also reads another table gets `0A000` where the case or class of a letter beyond ASCII in such a name would matter.
- A parameter that is declared as `name` or `"char"` keeps that type wherever it is used, and cuts a literal beside it. Outside queries of the catalog, a parameter that is an array of either gets `0A000` except in `column = ANY ($1)` and its like, and so does a `"char"` wherever a cast to that type would.
- A query that reads only the catalog cuts a text to 63 bytes where it becomes a `name`, unless a table, an index or a column is called so. A `name` followed by a text in `coalesce`, `UNION` and the like is a `name`.
- A query of the catalog that needs the planner gets `0A000` if it compares a column with a text of over 63 bytes whose cut is a name, or casts a table's or a column's longer name to `name`.
- `SHOW TimeZone` spells an offset of zero as PostgreSQL does, such as `<+00>-00`, and drivers are told the same. `global` is a plain name, and a stray `WITH` after `unnest` is a syntax error. `text ARRAY` is an array's type, where `ARRAY` was taken for an alias.
- As in PostgreSQL, **`default_transaction_read_only` takes effect with the next transaction or message**, and `SET TRANSACTION READ WRITE` works before a transaction's first query. A rollback closes the cursors that were declared since its transaction or savepoint began, even `WITH HOLD`.

## Query plans

- Fixed wrong answers, which could also make a `DELETE` remove the wrong rows: `ORDER BY ... OFFSET` in a subquery; several conditions on one column when one has a null or a constant on its left; `IN` lists over a null; `DISTINCT` above a grouped join or `unnest`; joins of two sorted subqueries; sort keys that turn out equal; limits above 32 bits in stages.
- A panic in a stage now fails or reruns the query. It used to pass for the end of the rows.
- A join without an equality that does not fit in memory now fails with `53200`. It used to spill, and could lose unmatched rows.
- A condition with `random()` is no longer moved below groups, windows and joins.
- `EXCEPT`, `INTERSECT` and correlated subqueries keep the form of numerics and intervals, and a recursive `UNION` drops equal ones.
- A `RANGE` frame over integers no longer overflows into the nulls. One with an offset over an infinite time is refused with `0A000`.
- `CASE` protects an uncorrelated subquery, and `FILTER` an aggregate's argument. A subquery's `GROUP BY` alias, `ROLLUP ((a)::int)`, `RANGE '1'::float8 PRECEDING` and joins on a column and its cast now work.
- A sort or grouping whose threads leave one another too little memory to spill is run again on one thread.
- Cost, not measured: rows above a join or a subquery's limit are always sorted afresh, `DISTINCT` always groups, and `first_value`, `last_value` and `DISTINCT ON` use Trefoil's own aggregates (whose states between nodes changed). Nine more of DataFusion's rules are off.
- One call of `random()` is drawn once: `DISTINCT ON ... ORDER BY random()` used to mix the columns of several rows, and `CASE`, `coalesce` and random keys of groups drew several times. `nullif` of a random value is refused with `0A000`.
- A correlated subquery sees the sign of an outer `-0`. One with aggregates or limits that is tied by a float now always reads the outer rows twice.
- A query whose plan for several threads DataFusion rejects (`42000`) is now run on one. `date_bin` of a null or infinite time no longer fails for an infinite origin.
- A correlated subquery draws `random()` anew for each outer row, and keys, aggregates, windows and subqueries that are written alike draw apart. `CASE` and `coalesce` protect a correlated subquery. Both kinds of subquery may now read the outer rows twice, and one that draws is refused with `0A000` if those are random too.
- A grouping or join on several threads could hang for ever once memory was short. Batches that are spilled between threads now have a file each. Sorts that failed with `53200` in 64 MiB of query memory now spill.
- A query that passes 1,000 scans only by expansion gets `0A000`, and so does a frame's offset of over 10,000 years, which could take in the nulls. An equality with `random()` is no longer the key of a join. A plan with a stage of over 40 levels runs on one node, where it could fail with `42000`.
- `AND` and `OR` protect a correlated subquery, and so does a test of a query further out. Any call on a column now counts as one that can fail, so more such subqueries read the outer rows twice. Six of them in a row have taken two to four times as long.
- A query that runs out of memory with a large `LIMIT`, in a union or while spilling is run again with a slower plan that needs less.

## Backups, imports and the shell

- **A place for backups has a new layout.** One from before format 12 is refused and left as it is: take new backups in another, empty place. Backups' names end with an id, and overlapping backups can have the same number.
- `trefoil backup` refuses a place that holds other things, or that holds, is or lies inside a node's data directory. Only a cluster of one node may have a place beside that node's files, with a warning. `--keep` deletes only files that Trefoil has named, and no link inside a place is followed. Other accounts cannot read a backup's files.
- A confirmed backup stays whole through overlapping backups, paused prunes, late requests to a bucket, `--full`, upgrades, failed fsyncs and power cuts. "The latest" is the one with the latest snapshot. A backup that was silent for ten minutes and was overtaken by `--keep` fails, and must be run again. Each backup makes about a dozen more small requests.
- If `--keep` fails, the command now fails, and says that the backup was taken. Giving way to another running backup is still only a note.
- **A backup reads every file before it shares it**, and sends those again that are damaged or cannot be read. It still sends only what has changed, but it reads about as much as `--verify`, at `copy_rate`. `--verify` and restores leave a note in the place when a file is damaged, and the next backup sends that partition again.
- A restore refuses a backup in a newer format until `FINISH UPGRADE`, names the users that it brings back, and refuses `--as` with a name that is empty or too long. A table that was backed up just after a `DELETE` of new series can be queried when restored.
- A restore no longer waits for a node whose disk hangs, or that is far slower than the others, once a majority has the files. That node's replicas copy their peers.
- Of an S3 store's errors only the status and the code are shown, since the rest can quote a session token. **Tokens that were used with a failing store may be in old logs.** The shell's history leaves out statements with `aws_` settings, and those that create or alter users.
- `trefoil import` converts Parquet's values by the server's rules, and refuses those that do not fit (5 into a `boolean`, a time into a `bigint`, 2.7 in a dictionary into an `integer`). INT96 times are read as microseconds. In CSV, a carriage return outside quotes and a line of only spaces are errors, and the header is checked even if no row follows.
- `trefoil export` refuses to replace a device or a pipe, and keeps the mode of a file that it replaces.
- `trefoil sql` sends a script's carriage returns, and exits 1 if its output is closed before the last statement. Errors and notices have their control characters escaped.
- A place or an endpoint with keys or settings in its URL is refused (`22023`), and is neither recorded nor quoted.
- A place that has lost the file `trefoil-backups` is still known by its latest backup.
- `trefoil import` refuses Parquet's lists, which it used to flatten into text. `trefoil export` refuses `/dev/stdout` (use `-`).

## Logins, the catalog and repair

- **Change the password of `trefoil`** if strangers could reach a node of an earlier release: two unfinished logins were enough to test guesses at it offline. The salts of unknown names and bearer tokens now rest on random secrets of the cluster. Tokens have a new form, and one that the cluster did not issue counts as a failed login. Backups hold the secret for salts.
- `system.queries` and the slow log also leave out a string of a `WHERE` clause that repeats a hidden one, and all strings of a query of over 4 KiB that has a sign of a secret.
- A replaced password changes nothing, through any node. An open PostgreSQL connection still outlives its password, but can then change no user, and take, verify or restore no backup (`28000`). A restore whose user is dropped, demoted or given a new password meanwhile brings its tables and no users, and says so. One that logged in at a node that could not reach the catalog ends with its password. A running `COPY` or upload stops when its user loses the right. A PostgreSQL login costs one more request for a stamp, and one without a password waits up to 250 ms while the catalog has no majority.
- `--url` reads `sslmode` and `sslrootcert` in the keyword form too, and `PGREQUIRESSL`, `PGCHANNELBINDING=require` and `PGSSLNEGOTIATION=direct`. It no longer connects without TLS when TLS was asked for.
- Every change of the catalog takes effect at most once, and never after a later change of the same table, node or user. The catalog is up to 25 KB larger. `DROP TABLE a, b` drops all or none.
- A current row is no longer refused as too old at the moment when the cluster takes a wrong time back.
- A write goes to the table that has its name, or is refused. Each small Flight SQL upload and each batch of several `INSERT`s costs one more request for a stamp. An upload to a node that has just been cut off is refused, where its outcome was unknown.
- A restart of all nodes after a rolling drain no longer kills the catalog.
- The catalog demotes a silent voter before a sound one. A replica or a voter is taken back if its successor is lost before it votes. A node on which a move gets nowhere for 20 s more than it has taken so far, as on a full disk, is passed over for five minutes.
- A node serves again after every voter was replaced in its absence, and votes again after the holders of its receipt were removed. A sleeping partition brings a returned member level. A restarted replica that has the last write answers without a leader.
- Requests go round a deposed leader that still answers pings, as one does whose disk hangs or that cannot call out. An old disk on one node no longer fails queries on the others with `XX001`.
- A long answer, or a query in stages, goes on when another node is restarted or lost. It is run again at the same snapshot, and leaves out the rows that were sent. Each row of an answer of over 256 KiB costs a hash, and 16 bytes of a scratch file.
- Such an answer also goes on if it has `random()` only in its last step, or more rows than its notes would fit in memory. The notes may take a sixteenth of the free disk, and as much again while the query is run anew.
- A connection that was reset at the far end alone is noticed in a quarter of a second, where it took up to two. A call that is kept waiting costs up to four more probes. A handshake that gets no answer is begun again after 150 and 400 ms.
- A leader whose links drop large packets gives up its leads, and a write goes round one such link. A node whose request has taken 400 ms sends its peer 10 KiB twice a second, on one more connection.
- New windows avoid a node whose disk is full or hangs. A late request to join no longer costs a running node its disk. A disk is taken back only if the catalog's voters reach it at its address.
- `status`, `verify` and `/ready` no longer say that a node can be lost while an empty disk's request to join may yet displace a running node. If that request comes to nothing, they wait up to 15 s.
- A port that one address floods with silent sockets closes that address's new connections at once, and lets others in.
- The audit log records statements whole up to 32 KiB, and longer ones are refused (`54000`), except `CREATE TABLE`. Only passwords and the values of a backup store's settings are hidden. Refused reads of `system.audit` and `trefoil_verify()` are recorded.
- Passwords that are sent by HTTP or Flight SQL count as failed logins even if the client hangs up, and many that are sent at once do not outrun the limit. A connection from before its password was replaced cannot run `RECOVER`.
- A node stays apart from a recovery that was ordered with a password of `trefoil` which it knows to have been replaced. It used to give up its disk, unless it was part of a running majority.
- The word `password` no longer hides the rest of a query in `system.queries`, `system.query_totals` and the slow log. No other user can push an admin's change of its own password out of the audit log.
- A query that has the word `password` anywhere is listed without its strings, but for those of other conditions in its `WHERE` clauses. So is one with an escape in `U&'...'`.
- `RECOVER` is refused (`28000`) if any node that takes part knows that the password of `trefoil` has been replaced. A new password of `trefoil` waits up to 2 s for each running node to save it.
- In a folder that all local accounts can write to, such as `/dev/shm`, a node neither believes nor writes to a mark or a list of peers that another account may have made.
- A user may have one change of its own password under way at a node (`53000`). Admins do not queue for theirs.
- A node with TLS refuses requests whose `Origin` is `http://`. A new data folder is closed to other local accounts, and in one that is open to all, a node warns and closes the files that it makes.
- A restore whose last step may have been taken ends as unknown (`40003`), and never as refused.
- A voter that is elected just after a pause no longer sets `now()` back by the length of that pause.

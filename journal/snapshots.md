# Snapshots

## The problem

Replicas trail one another, and a query reads many partitions, each from whichever replica suits it.
Without a common cut, routing would change answers, and a query could see a write without an earlier
one.

## Options

Only the last was built. The others fail a promise, which no measurement would change.

| the cut is | what goes wrong |
| --- | --- |
| whatever each replica has applied | Two layouts give two answers. |
| each partition's commit index, read in turn | A client writes to A and then to B. The query reads A's index before both and B's after both, and sees the second write without the first. |
| a time on synchronised clocks, with a wait for their error | Right only while the clocks are. |
| an epoch that closes every few seconds, as in C-Store | A client does not see its own write until its epoch closes, and one slow partition holds everybody back. |
| **a stamp from the catalog's leader, and a fence on each partition read** | Two round trips to leaders before each query, and each leader makes one to its followers. |

[Later](round-trips.md), the stamp came to take one round trip and to make most fences needless.

## How it is built

The rules are few, and each lives in one place:

| rule | where |
| --- | --- |
| Stamps increase across leaders | `catalog/src/stamps.rs`: a logged ceiling, renewed ahead of need |
| A stamp is newer than everything before its request | `node/src/catalog/witness.rs`, or else `oracle.rs`, confirms the lead for each request; `client.rs` never shares a request that has already left |
| A partition's log is in stamp order, and a stamp stays in its term | `node/src/replica/lead.rs`: one task, one batch at a time |
| A fence is behind every write that was waiting for a stamp | the same task |
| A query is told of the last write that it must see | `catalog/src/ledger.rs` |
| A replica answers only past that write, or past a fence | `node/src/replica/threshold.rs` |
| Only rows stamped at or before the query count | `View::scan` in `store` |

## What building it added

**Changes to the catalog need stamps too.** `SET trefoil.snapshot` must give one answer for ever, and
"no such table" is an answer. So `CREATE TABLE` and `DROP TABLE` are stamped, and the leader issues no
further stamp until the change is applied. That stalls stamps for one fsync for each change. We
accepted it, since changes are rare, and it means that a stamp's reply can simply carry the catalog.

**Two ways for a deposed leader to go wrong**, both found by reading and not by a test:

- It goes on applying the log, and so learns its successor's ceilings. It could have issued stamps
  under them, which the successor also issues. It now stops at the first entry of another term.
- If it loses the lead while a `DROP TABLE` is in flight, the drop may still commit. A stamp from the
  rest of that batch would be above the drop, with a catalog that lacks it. It now stops at the first
  entry whose fate is unknown.

**A ceiling must not be set from the last stamp.** A new leader starts above the old ceiling, up to
1.5 s ahead of the clocks. If it then logged "my last stamp plus 1.5 s", quick changes of leader would
push `now()` ever further ahead. Ceilings are set from the clocks, with only 0.1 s of room above the
last stamp. (They have [since](wrong-clocks.md) come to be set from a monotonic clock.)

**A leader checks for its majority before it appends.** A leader that has just lost both followers
does not know it for a second or so. What it appends in that time can only be reported as "unknown"
(40003). The check runs while the stamp is being fetched, and turns those into plain refusals (57P03).

**Retries are settled without a clock.** A gateway's retry must not undo a later correction, so
replicas remember the ids of writes. Forgetting ids after some minutes would make that depend on time.
Instead each write says below which number its gateway has stopped waiting, and replicas ignore, and
forget, everything below that.

**The horizon is a function of the log**: 15 minutes behind the last write applied. That is the ten
that a snapshot is promised and five for a query that starts late. Since it is the same on all replicas
at one position, `verify` can compare what lies above it. A scan that has begun holds its files, however
long it runs. One that begins below the horizon is refused (72000).

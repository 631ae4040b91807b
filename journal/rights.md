# Where grants and row policies are enforced

A turbine's maker must see only its own turbines, by every protocol and through every cache. Three places were weighed. Only the third was built.

| where a policy goes | for | against |
| --- | --- | --- |
| A condition that the binder adds, as in PostgreSQL | Any expression would do. Caches that are keyed by a plan need no change. | A filter that is too large, or has over 16 tests, leaves its conditions to DataFusion, which evaluates them on whole batches in any order. A user could then fail a cast on a hidden row, and read it in the error. |
| The table's provider | As above, and it reaches the store. | Templates make their filters in another place, so there would be two. |
| The filter, as a scan is routed | Every scan of every path passes there, on the node, after the snapshot has brought the catalog up to date. The store already raises a test's error only for a series that the rest of the filter selects. | A policy must be sets of tags. Caches above the route need the user's clearance in their keys. |

The test of errors has both of the tricks in the first row.

## Smaller decisions

- **A policy's condition is worked out once,** by the planner of `DELETE`, which already says whether a condition is exactly a box of tags. That planner would also have run a subquery, or read `current_user`, and kept
  the result for ever. So a condition may have only the names of tags and a short list of words.
- **Rights are read from the node's newest catalog,** and not at the query's stamp. Otherwise a pinned snapshot would undo a `REVOKE` for ten minutes.
- **The key holds the clearance, and not the user,** so that 2,000 dashboards with different logins still share plans. If the clearance changes between the key's making and the route, the query begins again. At first it got `40001`, and a busy reader met that whenever any materialized view was refreshed.
  Applying the newer one would have been safe for that user, but would have cached its narrower subquery for everyone else.
- **No restrictive policies.** Policies name users by id, and a restore beside a user of the same name loses the match. With permissive policies alone, that can only hide rows.
- **An `UPDATE` of a row that is visible but not changeable fails,** where PostgreSQL passes over it. Narrowing only the statement's own scan, and not its subqueries of the same table, would have needed a second place.

## What two independent reviews found

| way round | mend |
| --- | --- |
| A stored view came back from the trash beside a new table of its source's name, or a view that it read was replaced. Its hidden rows then showed, since sources are found by name. | Either step turns on the stored view's own row security. So does restoring it alone from a backup, by the policies in that backup. |
| A pinned snapshot read a materialized view's copy from before a refresh, which kept the revoked grant. | All copies go by the latest one's rights. |
| `INSERT ... DO UPDATE` changed an ordinary table without `UPDATE`. | It needs both. |
| `migrate` copied the rows of an inheriting table twice, and left out tables that were hidden from its user. | Children come only through their parents, and such a user is refused. |

## Migrating from PostgreSQL

`trefoil migrate` compared a range's digests, and sent it whole if they differed. That repeats rows in a table without a key, which is what most hypertables are. It now counts the target's rows by hash, and sends the others.
That costs about 25 bytes of the client's memory for each row of a range on a second run. TimescaleDB itself was not tried; partitioned tables were.

# One check of rights, on the definitions that are bound

## The problem

Independent tests of 0.3.0 read revoked or hidden rows in nine ways. Four had one cause. A connection's *clearance*
was worked out from the committed catalog, and predicted which views had owners who could still read their tables. The
binder then bound the connection's own definitions at its own snapshot, and trusted every source. Wherever the
prediction lacked a case, the query passed.

## The options

| option | why not |
| --- | --- |
| Add the missing cases to the prediction. | It can never see a connection's uncommitted definitions, and each new feature adds a case. |
| Put every owner's rights into the clearance. | That is owners times tables for each connection, and the clearance is hashed into the key of each cached plan. |
| Check in the binder's branch for a view's sources. | A materialized view's sources are never bound, so it needs a walk as well. Each cached plan would have to keep a list of what it reached. And the binder swallows errors where it only looks for a column's type. |
| **Walk the snapshot's definitions once, where the binder finds a name.** | Chosen. |

The walk and the binder find a source by one function, `Snapshot::source`, in one catalog. A cached plan calls the same
walk for the names in its text. A user with a role may read every table anyway, and skips it, so the fleet's dashboards pay nothing.
`Grant::of` answers for the client and for each owner alike.

## What the first sketch missed

- **The connection's catalog is no source of rights.** It has the connection's own grants, and it is rewound to the
  snapshot for each table that the transaction has edited, which would undo a later `REVOKE`. So it keeps a link to the
  committed catalog beneath it. Definitions come from the one, and rights from the other.
- **An uncommitted query has no owner to vouch for it.** A member could replace a team's view in a transaction, leave the
  team, and go on with the team's rights. Such a query needs the connection's own rights.
- **A stale snapshot has an old catalog.** The clearance used to come from the newest. A user without a role now takes a
  stale snapshot only if its catalog has the present users and rights. Comparing the stamps of the last redefinition is
  not enough, since late rows in an aggregate's closed buckets move that too.
- **Nobody records past memberships.** If an owner has joined a team since the snapshot, only its own grants count there.

## Successors, without a new format

A field for "replaced by" would protect only what is replaced after `FINISH UPGRADE`. The catalog of 0.3.0 already has
enough: the old table is named `replaced_ID_...`, and is dropped at the stamp at which a table with its columns appears.
If one transaction made several such tables, all of them bind it. If none is left, it is closed. Both err towards refusing.

For the same reason the lock of a materialized view stays its row security, which now binds its owner too.

## Owners who are gone

A view in the trash can outlast its owner. Giving it to the admins as it returns would run a dropped user's text with
all rights, beneath any view of an admin's. Refusing to restore it could lose an aggregate's final buckets. So it returns
with the missing owner, and reads nothing until an admin chooses another.

## Stored rows

The walk follows a view's present sources, but stored rows outlast those. So the rule for them is kept at the two moments
at which the walk stops being evidence: [as they are stored, and as an aggregate loses its table](bugs/security/stored-rows-outlasted-the-check-of-their-sources.md).

## The test

`crates/cluster/src/rights/model.rs` keeps every past state of a small model, in which a user may read at a snapshot
what it could then and can now. It draws grants, teams, nested and temporary views, new keys and types, row security, the trash and pins.
It has no restores from backups, and no policies with conditions.

With one fix taken out at a time, it finds the replaced temporary view, the grant on one column, the view at an earlier
snapshot and the replaced table by itself. It does not find the owner who is gone, which takes five steps in one order.
A test of processes shows that one.

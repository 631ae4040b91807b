# Teams and owners

## The problem

Only admins could define anything, and rights were given user by user. So an analyst's dbt project ran as an admin, and a new colleague needed a copy of every grant.

## Options

- **A fourth role, which may create tables.** It is small, but whoever has it may drop a colleague's tables, and tools still send `GRANT role TO user` and `OWNER TO`.
- **PostgreSQL's model:** roles with members, owners, and `CREATE` on a schema. We chose this, since operators' scripts and tools already speak it.

## Where it is checked

A check for each kind of statement would be forgotten for the next kind, and `CASCADE` reaches things that the statement does not name.
So the check looks at **the changes to the catalog** that a statement has come to. A change that it does not know needs an admin.

A view shows its tables only while its owner may read them. Otherwise a user could keep a right that was revoked, by a view made beforehand. For the same reason a materialized view is refreshed as its owner.

## What we got wrong

A node confirms that [a user's rights](rights.md) are current by comparing them with the committed catalog. A table that the user had just made in an open transaction is not in there,
so the owner's first `INSERT` got `57P03`. The comparison now leaves out what only the transaction sees.

## Left out

`WITH GRANT OPTION` needs a record of who granted what, to revoke in a chain. Owners cover the common case.
Policies with subqueries stay refused, since a policy is a condition on tags that the replicas check by themselves.

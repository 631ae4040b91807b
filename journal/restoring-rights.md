# Restoring rights into a cluster that is in use

**The problem.** Rights name users by ids, which each cluster draws. An operator often creates some users before a restore, and
[five bugs](bugs/backups/restore-skipped-the-checks-of-rights.md) came from what then happened to the backup's.

**Who is who.**

| option | why not, or why |
| --- | --- |
| refuse a restore if a name is taken | It refuses ordinary work, at the worst time. |
| match nobody, and say so | Safe, but the operator must then repeat every grant by hand. |
| match every name, as `pg_restore` does | Within one cluster it breaks the promise that a grant names no later user of the same name. |
| **match names only in another cluster** | Chosen. A cluster counts as the same if it took the backup, has one of its very tables, or has one of its users under the same id. |

The last test has a cost: after a whole restore into another cluster, a second one matches no namesake. That errs on the safe side, and is told.

Matching gives rights on restored tables, which the operator has asked for. It could give more in two ways, and both are closed.
A restored user would get all that its team's namesake has here, so it joins only one that is no stronger and has no rights on
the cluster's own objects. A restored view would read with its new owner's rights, so it passes to no stronger namesake.

**A missing owner.** A table or a schema goes to the admins. That was the first plan for views too, without their grants. But another
view that reads such a view would then show what its owner had been refused. So a view keeps its missing owner, and reads nothing.

**When to match.** Matching as the restore begins is simpler, since the tables could be created with their final rights. But a
restore may take days, and one `CREATE USER` meanwhile would waste them. So the last change edits the unseen tables' rights, and is
planned again if the leader refuses it.

**No new format.** That change consists of parts that 0.3.0 can apply. Only the leader's check is new, so under a leader of 0.3.0
a schema or a user that is created in the milliseconds between the plan and the change goes unnoticed.

# A late copy of a change to the catalog undid a later one

**How it showed.** One node's link to the catalog's leader was slow for a moment. `ALTER TABLE t SET (retention = '9 days')`
succeeded, and so did the correction to 90 days. Seconds later the retention was 9 days again, and rows expired. In the same way a
table that had been dropped and restored was dropped again. Nobody saw an error.

**The cause.** A call that is late is sent a second time by way of another node, and the first copy still arrives. Changes were
thought harmless the second time, which is true only if nothing came between. Only `CREATE TABLE` and changes of users had an id.

**The fix.** Every change that a node asks for travels as a [request](../../../crates/catalog/src/requests.rs), with a random id and the
version of the catalog that its sender had. The catalog remembers the last 1,024 requests. It applies one only if it can tell that
since that version it has applied neither the same request, nor another about the same table, node or user. So a copy that is older
than the memory is refused too, and a change whose sender gave up cannot land on top of its correction. A sender that is overtaken
while it still waits asks anew. `ACCEPT CLOCKS` goes the same way. Only sealing and reopening do not, since each of those steps names
the phase that it was made for. The users' own list of requests is gone.

The last step of a restore is sent again as a new request if its outcome is unknown. It now adds no users the second time.

**The tests.** `test_late_copies_of_changes_undo_no_later_ones` delays a real link. The tests in `requests.rs` try each kind of
change. In every storm of the simulation an [operator](../../../crates/node/src/simulation/orders.rs) keeps raising a table's option, while
the network delivers extra copies of petitions seconds late.

**The cost.** The catalog is up to 25 KB larger. Two changes to one table, node or user at the same moment cost one of them another
round trip.

**Review.** An independent review had twelve clients create tables and drop them in pairs, some 2,700 statements, while links were delayed
and cut and majorities paused. None that was refused took effect, and no pair was split. 800 changes of one table and one user, 400 at a
time, all succeeded. It read why the simulation copies only petitions that were granted: a caller counts every copy that it has sent as
unknown until that copy is turned away, so a refusal leaves none on its way. It found that [a restore](../backups/restore-ended-as-refused.md)
forgot this between its own attempts.

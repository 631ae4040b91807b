# An open write committed after a definition that it could not survive

**Found by** an independent test of transactions.

**How it showed.**

- A transaction inserted 42, and another changed the column's type. A commit within 15 minutes got `40001`. A later one succeeded, and the row had a null.
- After `ADD c int NOT NULL DEFAULT 7` and `DROP DEFAULT`, an open insert put a null in `c`.
- An open insert missed `TYPE ... USING` of a column that it left out, and replaced a row after `SET (on_duplicate = 'error')`.
- The transaction's own query showed a null for its value after the change of type. Only its commit failed.
- Two serializable transactions committed a write skew, if one swapped a table in by renaming, or dropped and added a column.

**Cause.** A premise knew two harmful changes, and passed all others. It rebuilt the old definition from the catalog's history, which gives the present definition for a stamp that it has forgotten.
Queries tested no premise, and a serializable read knew only commits of rows, and drops.

**Fix.** [Premises name what is harmless](../../harmless-definitions.md), fail past the horizon, and are tested at the snapshot of each query of own rows. A serializable read is tested as a premise on all columns.

**Test.** `catalog/src/transactions/premises/tests.rs` has each kind of open statement against 21 definitions and their pairs, at once and past the horizon. `transactions/test_open_statements.py` shows each way on real nodes.

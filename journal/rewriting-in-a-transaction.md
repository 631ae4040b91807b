# Changes that rewrite rows, and hypertables

## The problem

Renaming a turbine, changing a column's type, adding a column with a default, and `create_hypertable` were refused. Each changes stored rows as well as a definition or a key.

## The decision

We could have taught the store to convert values as it reads them. That makes the change instant, but every reader, digest and repair would have to know each column's history, and a value that does not convert would fail queries later.

Since [definitions are transactional](real-transactions.md), each is instead a few ordinary steps of one transaction:

| change | steps |
| --- | --- |
| `UPDATE` of the key | delete the rows, and insert them with the new key |
| a new type | add a column, fill it, drop the old one, and give the new one its name and place |
| a default | add the column, and fill it |
| a time or a key for a table that lacks it | make a table, copy the rows, and swap the two |

So rollback, snapshots, backups, aggregates and the loss of a node need no code of their own, and the store is unchanged. The price is a write of all rows, while the table's writers wait.
A writer that gives up waiting gets through, and then the change fails, since that writer's rows would lack the new value.

## Hypertables without a key

Most TimescaleDB schemas have no unique index, and their rows may repeat. Our tables of readings need a key.

- Guessing that the text columns are the key would silently merge rows.
- A number for each row makes each row a series, and the dictionary as large as the table.
- **Lanes:** a writer puts its first row of each instant in its first lane, the second in the second, and so on. The lane is a hidden tag. A partition then has about as many series as one instant has rows.

Such a table has no tags to sort by, so it gains little from three layouts. A unique index gives it a real key, and the guide says so.

# Answering queries of pg_catalog

Almost every tool begins by querying PostgreSQL's catalog. Without one, SQLAlchemy, ODBC and ADBC's PostgreSQL driver could
not connect at all, and psql's `\d`, JDBC's metadata and DuckDB's `ATTACH` failed. The aim was that the catalog's SQL should
really work, because the next version of each tool will send other text than today's.

## What the clients send

We ran JDBC, SQLAlchemy, asyncpg, ADBC, ODBC and DuckDB against PostgreSQL 15 with `log_statement = all`, and read the 97 different
statements in its log, along with those of 31 of psql's commands. The tables are simple, and the SQL is not:

- correlated subqueries without an aggregate, inside `CASE` and `ON` (psql, SQLAlchemy, JDBC);
- `ARRAY(SELECT ...)`, and functions in `FROM` whose arguments are another table's columns (psql, ADBC);
- several set-returning functions in one select list, and a field of a record that one returns (SQLAlchemy, JDBC);
- a recursive query inside a correlated subquery inside a recursive query (asyncpg, whenever it meets an array type);
- `regclass` and `regproc`, which compare as numbers and print as names, and `int2vector`, whose subscripts start at 0;
- a join of nine tables with all its conditions in `WHERE` (JDBC).

## The options

**datafusion-pg-catalog 0.19** was the plan, and was a dependency for a short while. We read it and did not run it, so this is
from its source. It has the tables, a dozen rewrites of the syntax tree, and a list of seven client queries that DataFusion
cannot plan. It recognises those by their tokens and substitutes a query that returns nothing. Three of the seven belong to psql's
`\d table`. A version of a client that changes one word of such a query gets an error again. Its parser and its planner rules
would also have had to run beside our own binder, which was being written to refuse whatever it does not know. We removed it.

**Our own tables under DataFusion, with rewrites.** Each construct above would need one, and the catalog's types would have to
exist in the planner that every panel goes through. When this was decided, DataFusion's planner could run none of the first four
items. (The binder has since learnt correlated subqueries and lateral functions, which would have made this option less bad. It still
has no `regclass`, no records and no vectors.) This option was reasoned about and not built.

**A row-at-a-time evaluator for queries that read only the catalog.** This is what we built, as the crate `pgcatalog`. With nested
loops, a correlated subquery is simply run again for each outer row, so the hardest constructs need no code of their own. It takes
every operator, cast and ordinary function from the `scalar` crate, so there is still only one of each. The price is a second, small
implementation of joins, groups and sorts, of about 2,400 lines. It runs in a worker process like any other query, and it counts its steps
and the values it keeps, so that a runaway query ends with `54000`.

Its only optimisations are the two that JDBC's nine-table join needs: each condition is tested in the outermost loop that can test
it, and an equality is looked up in an index that is built on first use.

If a query has something that the evaluator lacks, such as `FULL JOIN` or most window functions, it goes to the ordinary planner, which
is given the catalog's relations as tables in memory. So the evaluator need only grow for what comes together with the catalog's own types.

## How it is checked

`tests/clients/test_catalog.py` runs the queries of `tests/clients/catalog_queries.sql` on Trefoil and on a real PostgreSQL, and compares the columns'
names and types and the rows. `tests/clients/test_tools.py` does the same with whole clients. The lists of columns in `relations.txt` were read
from PostgreSQL 15's own catalog, with version 16's few additions made by hand.

On the first build, all of the logged calls of SQLAlchemy, asyncpg, ADBC and JDBC worked, and 27 of psql's 31 commands. Three lacked the
system column `tableoid`, and one called `current_setting` on a column.

We then tried tools whose SQL we had not read. Django's `inspectdb` and pg8000 worked at once, and so did psql 18 but for one of 25 commands.
Of 25 calls of pgcli's, 17 worked. Three of the failures were a real bug, in which `'{r,v}'` was read as one `"char"` and not as an array, and the
rest lacked a function, a type or a spelling. All but one were mended, but the rate says that the next unseen tool may well need something too.

## Wrong guesses

- We sent an `int2vector` as `text`, since its characters are the same. ODBC's `SQLStatistics` then ended the client's process without a
  message. With the real type's oid it works. A `regclass` is still sent as text, which no client that we tried minds.
- We expected DuckDB's extension to be out of reach, since it is downloaded from DuckDB's own site. PyPI carries it, but only up to DuckDB
  1.5.5, so that test installs a DuckDB of its own.

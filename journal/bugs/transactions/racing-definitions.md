# A commit took what its statement never named

**Found by** an independent test of tables, and a check of a record of requests.

**How it showed.** `BEGIN; DROP TABLE staging` dropped the table that another client had since renamed to `live`, or moved out of a dropped schema. A dropped materialized view stayed if it was refreshed meanwhile. A default landed on another client's new column.

**Cause.** A change has ids and positions, and nothing checked that they still had their names.

**Fix.** A statement puts what it takes for granted among its changes, and the catalog checks that at the commit. A lone statement is then decided again. It needs format 17.

**Test.** The first two in `tests/definitions/test_racing_definitions.py`.

# `inspect` left out rows, and misnamed values

**Found by** independent tests of returning replicas and of the operator's tools. The manual had an operator read a set-aside replica or a kept disk with `inspect`, write again what was missing, and delete the folder.

| how it showed | cause |
| --- | --- |
| 100,000 of 200,000 saved rows, and exit 0 | It listed segments. Packs, which hold the last minutes, came later, and nothing made anyone decide about them. Likewise staged files. |
| Two series looked like one | Its columns were the layout's order and the values. A layout does not name a tag that was added. |
| `kw` showed the value from before a correction | `ALTER TYPE` adds a column and hides the old one. Only the catalog knows that, and `inspect` read only the manifest. |

Following the recipes showed more of the kind:

- Below a folder, tails were passed over, and so was a replica that had lost its manifest.
- A kept disk's last 30 s are only in its log, which nothing showed unless a fork had been found.
- In a tail, a row that was *deleted* by its key was shown as a row to write, an `UPDATE` as a row with nulls, and rolled-back rows like saved ones. A staged range deletion was not shown, and a tail with only that was deleted as empty.
- Dates and times outside the key were bare integers. One damaged file hid all the others. A full disk under the output gave exit 0.

**Fix.** The store matches on every `Kind` of file, with no catch-all arm. The command walks replicas, tails and logs, takes names and types from the nearest `catalog` file above them, shows what it can, and then fails if there was more.
Changes that are not known to have committed lie one level down in the JSON, so a script that knows only `row` and `stored_rows` cannot take them for saved.

**Options for the names.** Writing each definition into every manifest would cost a write for each replica at each rename, and would not reach a folder that has been set aside. The catalog of the *present* cluster would hide the
column that a kept disk's values are in. So the nearest catalog is used. Without any, a swap of names cannot be seen, and the command says so.

**Tests.** `recovery/test_reading_folders.py`, and the store's `an_inspection_shows_the_flushed_rows_wherever_they_lie_and_names_what_it_cannot_read`.

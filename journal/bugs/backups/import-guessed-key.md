# One series' file replaced another's, under a key that `--create` had guessed

**Found by** an independent test of the tools.

**How it showed.** Two files of `time,site,kw,turbine` left the rows of one turbine. So did a name that was a number, and files of one row.

**Cause.** One file cannot tell a series' name from a status that never changes.

**Fix.** The second file can. Such a column gets a comment, and an import stops before a batch that would change a stored value in it. Asking at the first file would have refused most files with a status. Putting the column in the key would have made a second row of each correction.

An independent test showed that a wrong `--key` was ignored, and that a batch was not held against itself. Both are mended.

**Cost.** A query for each batch into such a table, which needs the right to read it. A correction of such a column needs `--key`.

**Second fix.** That missed a column with several names in the first file, and two imports at once. Now the table says that its key was guessed, and [its replicas refuse](../../duplicate-keys.md) any import that would change a value. The query for each batch is gone.

**Test.** tests/files/test_guessed_keys.py.

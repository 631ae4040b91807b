"""The tables in long_names.tar.gz, whose names are longer than those of any new table.

That is a folder `backup`, which a program of format 12 wrote after these statements.
"""

ALONE, COLUMN, STEM = "a" * 100, "c" * 255, "s" * 63

STATEMENTS = [
    f"CREATE TABLE {ALONE} (time timestamptz PRIMARY KEY, {COLUMN} int)",
    f"INSERT INTO {ALONE} VALUES ('2026-03-04', 1)",
    *(
        f"CREATE TABLE {STEM}{end} (time timestamptz PRIMARY KEY, {STEM}_min int, {STEM}_max int);"
        f"INSERT INTO {STEM}{end} VALUES ('2026-03-04', {n}, {n + 10})"
        for n, end in enumerate(["", "_a", "_b"])
    ),
]

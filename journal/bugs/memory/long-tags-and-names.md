# Tags and names had no greatest length

**How it showed.** One tag of 8 MiB in a million series was acknowledged, and its replicas then hashed it for hours. A condition on such a tag copied it 1,024 times.
Savepoints with names of 30 MiB took a node's memory.

**The cause.** Nothing limited them, and a tag is hashed for each series that has it.

**The fix.** A tag has at most 4,096 bytes, and a name 255. Each way in names the row and the column, and `Rows::encode` checks once more. A tag of over 128 bytes also
counts in each row towards the size of a write, which bounds the hashing that one entry can cause.

**The test.** `test_a_long_tag_or_name_is_refused_by_every_way_in`.

**The cost.** Longer tags and names are refused with `54000`.

**Review.** An independent review tried tags of 4,096 and 4,097 bytes with letters of two bytes, by line protocol, CSV, views and large strings, a `numeric` of 5,001 digits as a tag, and a long value
that no row of a dictionary uses. It also tried long names for a user, a prepared statement, a cursor and `RESTORE ... AS`. All held.

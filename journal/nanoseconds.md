# Keeping the nanoseconds

## The problem

A reading at 11:59:59.9999997 is stored at noon. In a table that replaces, a second reading at exactly noon then takes its place. A source with
nanoseconds falls on a whole microsecond once in a thousand readings. Its other collisions are refused, since a rounded row may change no stored value.

## What was tried

A hidden column would be stored just as a declared one is. So both designs were run with a declared `smallint`, on one node: a million readings of
100 series, with evenly spread nanoseconds, and then the two requests above.

| the nanoseconds are | bytes a row | series | load | after both requests |
| --- | --- | --- | --- | --- |
| dropped | 0.41 | 100 | 0.60 s | the second reading |
| a part of the key | 11.6 | 100,000 | 1.87 s | both rows, at one visible time |
| a value | 1.77 | 100 | 0.67 s | the second reading, but a replica could tell that the first was rounded, and refuse it |

**In the key,** both readings are kept. But a client sees two rows with one primary key, and a correction of the first adds a second row instead,
so every sum over it is wrong. That trades one wrong answer for another, at 28 times the room.

**As a value,** the second request can be refused. So is then every correction of a rounded row.

## Why neither is a fix

Take two clients. One sends a reading at noon less 300 ns, and then another reading at noon. The other sends the same reading, reads it back, and corrects it
at the time that it has read, as the manual has told it to since 0.2.0. PostgreSQL's protocol has only microseconds, so that time is noon, whatever is stored.
The server gets the same two writes from both. The first client needs the first value kept, and the second needs it gone. No stored bit tells them apart.

So only the user can say which client a table has, and [`on_duplicate`](duplicate-keys.md) is where that is said. With `'match'`, which is now the default, the second
request is refused and nothing is lost. That is all that the value column could give, without its fourfold room. With `'replace'`, the second request is the correction
that the table has asked for.

One bit for "was rounded" would take less room, and so would a note of the series that have had rounded times. Neither changes that argument: both refuse the correction that the manual describes, in order to keep a reading
that comes within half a microsecond of another. A source that fast has all but a thousandth of its collisions refused already, so it does not go unnoticed.

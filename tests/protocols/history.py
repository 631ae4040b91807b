"""What the clients record, and the promises of docs/guarantees.md as checks on that record.

Every write has a number, and `ROWS` rows of its own in several partitions. Row `i` has the value `2**i`, so
the sum of a write's values is the set of its rows that an answer includes, as bits, and their count exposes a
row that is there twice. A write first gives row 0 the value of a *decoy*, which its last row must replace.
"""

import bisect
import collections
import itertools
import time

TABLE = f"protocols_{int(time.time())}"
ROWS, SITES = 24, 4
EVERY_ROW, DECOY = (1 << ROWS) - 1, 1 << ROWS
ROWS_OF_SITES = [sum(1 << row for row in range(site, ROWS, SITES)) for site in range(SITES)]

#: The rows of a write in the order in which they are sent, as pairs of row and value.
SEQUENCE = [(0, DECOY), *((row, 1 << row) for row in range(1, ROWS)), (0, 1)]

#: The first `done` rows of `SEQUENCE` were acknowledged, and none after the first `possible` may ever show.
#: A write that `is_one_transaction` is all or nothing. Any other is so in each partition.
Write = collections.namedtuple("Write", "number way node began ended outcome done possible is_one_transaction")

#: `seen` has a count and a sum for each write in `range(first, end)` that the answer shows. The answer must
#: include all that was acknowledged by the time `since`. Its `stamp` is None if the query did not ask for it.
Read = collections.namedtuple("Read", "how began ended since is_fresh stamp first end seen")


def rows_in(total):
    """The set of rows that a sum stands for, whichever value row 0 has."""
    return (total | total >> ROWS) & EVERY_ROW


def progress(total):
    """The set of the steps of `SEQUENCE` that a sum has behind it. No later snapshot may have fewer."""
    return rows_in(total) | (total & 1) << ROWS


def first_steps(count):
    return (1 << count) - 1


def check(writes, reads):
    """Yields the name and the evidence of each violation. `writes` is a dictionary by number."""
    by_stamp = collections.defaultdict(dict)
    for read in reads:
        if strangers := [n for n in read.seen if n not in writes or not read.first <= n < read.end]:
            yield "StrangeRow", (read.how, read.began, strangers)
            continue
        # With any write, a snapshot has all that were acknowledged before that one was sent.
        cut = max((writes[number].began for number in read.seen), default=0)
        for write in filter(None, map(writes.get, range(read.first, read.end))):
            count, total = read.seen.get(write.number, (0, 0))
            if violation := _judge(write, read, cut, count, total):
                yield violation, (write, read.how, read.began, count, bin(total))
            if read.stamp and by_stamp[write.number].setdefault(read.stamp, total) != total:
                yield "TwoAnswers", (write, read.how, read.began, read.stamp, bin(total))
    for number, totals in by_stamp.items():
        for (_, earlier), (stamp, later) in itertools.pairwise(sorted(totals.items())):
            if progress(earlier) & ~progress(later):
                yield "RowsVanished", (writes[number], stamp, bin(earlier), bin(later))
    yield from _check_stamps([read for read in reads if read.is_fresh and read.stamp])


def _judge(write, read, cut, count, total):
    """The promise that one answer breaks by what it shows of one write, if it breaks any."""
    rows, steps = rows_in(total), progress(total)
    if count != rows.bit_count() or count != total.bit_count() or (count and read.ended < write.began):
        return "StrangeRow"
    if steps & ~first_steps(write.possible):
        return "RefusedButVisible"
    wholes = [EVERY_ROW] if write.is_one_transaction else ROWS_OF_SITES
    if total & DECOY or any(rows & whole not in (0, whole) for whole in wholes):
        return "TornWrite"
    if first_steps(write.done) & ~steps:
        if write.ended < read.since:
            return "MissedWrite"
        if write.ended < cut:
            return "NotACut"


def _check_stamps(reads):
    """A fresh query sees all that an earlier one saw, so its stamp is no lower."""
    reads = sorted(reads, key=lambda read: read.ended)
    ends = [read.ended for read in reads]
    highest = [0, *itertools.accumulate((read.stamp for read in reads), max)]
    for read in reads:
        if read.stamp < (earlier := highest[bisect.bisect_left(ends, read.began)]):
            yield "WrongStamp", (read.how, read.began, read.stamp, earlier)

# The note that a replica was outvoted could be lost, or invented

**How it showed.** An independent review found both. A replica that its peers had outvoted, and that could not yet copy one, found its disk
full and was restarted. It then served its wrong rows again. And a lone node that could not read an old note for ten seconds at a start
never served that partition again, although no file was damaged.

**The cause.** The file `damage` was emptied and written again before each attempt at a copy, so a crash or a failed write left it empty. A
note that cannot be read is taken to say that the replica was outvoted, to be safe, and that guess was saved in its place.

**The fix.** The note is written beside the old one, and renamed. A guess is never saved, and the note is read again before each salvage.

**The tests.** `test_a_replica_that_was_outvoted_stays_so_when_it_finds_no_room_to_note_that_again` and
`test_a_note_of_damage_that_cannot_be_read_for_a_while_does_not_end_a_replica`, in `tests/disks/test_failing_calls.py`.

**The cost.** None. If the very first note finds no room, the replica is still outvoted only by the comparison that follows each start.

**Review of the fix.** Another independent review read the change, and found nothing.

# A write landed after its node had answered 40003

An independent test of faults found the kind, and [its deadline](late-write.md) left this part. A write that was stuck on a link undid a correction that its client sent after the error.

**Cause.** The node gave up after 5 s, and the write was good for 10.

**Fix.** The node answers only once the deadline has passed, also to a cancel or a time-out. Just waiting would have doubled the time to each such error, so the first deadline is 4 s. A write that a leader refuses as late is sent once more, with the rest of its 10 s. Giving it a new 10 s let a node that had been frozen undo a correction, as an older test showed.

**Cost.** A write that takes over 4 s to be stamped crosses its link twice. A large one's error comes about 1 s later for each 4 MiB.

**Left open.** A client that has lost its connection cannot be made to wait, and no message can overtake a write on a link that is stuck. A leader still adds the time for which it holds a write back.

**Test.** `test_a_write_does_not_land_once_its_node_has_given_it_up`.

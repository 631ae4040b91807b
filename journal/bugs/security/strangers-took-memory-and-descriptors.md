# Connections took a node's descriptors, and strangers its memory

**How it showed.** With a limit of 1,024 open files, 620 silent connections left the log without a descriptor, and the node ended. Twenty Flight connections with wrong passwords took 2.5 GiB.

**The cause.** The limits on connections had nothing to do with the limit on open files. HTTP/2 buffers what its windows allow, and those were granted before the login.

**The fix.** The limits now follow from the process's limit, and leave a quarter of it, and at least 512, for files. Flight SQL reads 64 KiB of a connection and then nothing until it has logged in.
The calls that wait for a login, and those that are under way after it, are each limited for the whole node, besides one of each connection.

**The tests.** `test_connections_leave_a_node_the_descriptors_that_it_needs`, `test_little_is_read_from_a_stranger_by_flight` and `test_half_sent_calls_have_one_limit_for_the_node`.

**The cost.** A node with few descriptors takes few connections. A client whose first upload has a wrong password may have to connect again.

**Review.** An independent review read the change, and found nothing. It did not attack it.

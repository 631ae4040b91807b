# Answers that nobody read added up

**How it showed.** 750 Flight SQL calls, each for an answer of 800 kB that its client never read, took a node of 512 MiB to 750 MiB. Three connections were enough, and there was no bound.

**The cause.** A query's memory is given back when it ends, and its last pieces may then still wait in the gateway. A cached plan's answer of up to 1 MiB was never reserved, even in a cursor.

**The fix.** The gateway counts the pieces that wait, by every protocol. While the node is short of memory and those take a thirty-second of the budget, an answer that would take more is refused with `53000`.
A share of their own would have let one idle client keep large answers from everybody, on a node with memory to spare. A cached plan's answer is reserved from 16 KiB on.

The first attempt counted only what had reached the HTTP/2 server, and missed the piece that waits just before it.

**The test.** `test_answers_that_nobody_reads_do_not_add_up`.

**The cost.** A client that leaves enough answers unread can keep a node short of memory, and then others' large answers are refused until it hangs up. Before, it could end the node.

**Review.** An independent review read twelve answers of 100 MB at once by Flight SQL, and six by `COPY`, from a node of 512 MiB. This limit refused none. About as many as before were refused for want of memory for queries.

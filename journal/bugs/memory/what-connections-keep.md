# What connections kept was in no share, and a stalled one kept others out

**How it showed.** 400 prepared statements with 65,535 parameters each, or forty idle connections with one long statement each, killed a node of 512 MiB. Eight connections of a dropped user that
had stopped in the middle of a message had every large write refused, and so had 200 HTTP requests of one byte. An array of `9e16000` kept a core busy after its client had gone.

**The cause.** Statements were counted by their text, and only for each connection. The one reservation that may exceed a share was kept for as long as its client liked. Reading a numeric takes time by its digits, not its text.

**The fix.** Statements and portals are counted by what they hold, against one limit for the node, which refuses those that keep least last. The holder of the overdraft is ended if it has
all but stopped while others wait. Short HTTP bodies reserve nothing. A dropped user's PostgreSQL connections are closed within twenty seconds. The digits of long numerics are limited for each statement.

**The tests.** `test_what_connections_keep_has_one_limit_for_the_node`, `test_messages_that_have_stalled_keep_no_writer_out`, `test_a_load_that_has_stalled_keeps_no_writer_out_for_long`,
`test_a_dropped_users_connection_is_closed` and `test_numerics_that_are_short_to_send_and_slow_to_read_are_refused`.

**The cost.** A very slow client can lose its message or its load when the node is busy.

**Review.** An independent review read the change, and found nothing. It did not attack it.

**Review.** Another independent review tried, on a node of 512 MiB, 14 to 20 connections each with a statement, a bound parameter, a setting or a savepoint of 15 to 40 MiB, idle or with an answer unread. All were counted or refused,
but for [the statement of a `COPY`](idle-calls-kept-their-messages.md).

# The console applied a write twice, and misstated outcomes and values

**Found by** an independent test of the console in a browser.

**How it showed.** One click raised a counter twice if a proxy closed the connection as the answer came back. "Stopped." hid an `UPDATE` that was saved, and a held Enter on Run wrote 16 times. Charts dropped rows that shared a time, bars had rounded labels and no sign, and `{1,NULL,3}` showed as `1,,3`.

**Cause.** A browser sends a POST again if a kept connection dies before the answer, and no script can forbid that. Stop only aborts the request.

**Fix.** The editor gives each run a key, and a node answers a key that it has seen with `40003`. Only the node's own error counts as a refusal: anything else says that the statement may have been saved. A repeated time gets a line of its own, a bar has its row's text, and arrays are written as in PostgreSQL.

Sending the status before running the statement would not help, since the proxy may drop that too. A ticket from the node would cover a proxy that moves the repeat to another node, but would refuse most writes behind one that takes nodes in turn. So the manual asks for a proxy that keeps a browser on one node.

**Tests.** In `tests/operating/test_console.py`: `test_a_write_whose_answer_is_lost_is_saved_once_and_said_to_be_unknown` and the three after it, and the held Enter of `test_one_gesture_runs_a_statement_once`.

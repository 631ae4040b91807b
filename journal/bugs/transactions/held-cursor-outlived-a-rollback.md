# A held cursor outlived a rollback

**How it showed.** After `BEGIN; DECLARE c CURSOR WITH HOLD FOR ...; ROLLBACK`, the cursor could still be read, and its name stayed taken. So could any cursor after a rollback to a savepoint from before it.

**Cause.** The door knew only that a transaction had ended, and not how.

**Fix.** A connection numbers its cursors. Each transaction and savepoint notes the count at its start, and a rollback has the door close the later ones.

**Test.** `test_a_rollback_closes_the_held_cursors_of_its_transaction_and_no_others` in `tests/queries/test_syntax.py`.

**Cost.** None.

**Review.** An independent review held 1,500 random sequences of cursors, savepoints and errors against PostgreSQL, as messages and as pipelines. It saw no cursor that a commit or a rollback treated otherwise. A cursor without `HOLD` still needs `BEGIN`, even within one message.

# The shell changed a script, or skipped the rest of it

**How it showed.** `trefoil sql -f` turned CR LF inside a literal into LF, so two keys became one. With `| head -1`, later statements never ran
and it exited 0. An error that quoted stored text could send commands to the terminal.

**The causes.** Lines were read with `lines()`, any broken pipe was forgiven, and only cells were escaped.

**The fix.** Scripts are split at LF alone. A closed output is forgiven only in the last statement of all. Every command's errors and notices have their control characters escaped.

**Tests.** In `tests/operating/test_shell.py`: `test_a_script_is_sent_with_its_carriage_returns`, `test_a_closed_output_is_forgiven_only_in_the_last_statement` and
`test_an_error_that_quotes_stored_text_has_no_command_for_the_terminal`.

**What it cost.** Nothing.

**Review.** An independent review ran twenty scripts with lone carriage returns, nested and open comments, dollar quotes, escapes, zero bytes, and `exit` or `\q` inside
literals. Each ran whole or failed with an error.

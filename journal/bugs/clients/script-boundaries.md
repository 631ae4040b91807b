# A script's statements were sent together

An independent test of files found it. The shell waited for a line that ended in a semicolon, so an error undid earlier statements and named their line. It now sends all up to the last semicolon, and passes over a byte order mark. `test_a_script_may_have_a_byte_order_mark_and_a_comment_after_a_semicolon` shows it.

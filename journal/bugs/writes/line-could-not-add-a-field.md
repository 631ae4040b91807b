# A line that only added a field was refused

**Found by** an independent test of line protocol.

**How it showed.** It got 422 if an earlier line of the request had its key, and a tag that names a value column.

**Cause.** Such lines were compared by their keys alone.

**Fix.** A line is refused only if it would change a value that one with other such tags has given, which is the rule between requests too.

**Test.** `test_a_line_may_add_a_field_to_one_with_a_tag_for_a_value`.

# In line protocol, an open quote cost the lines after it

**How it showed.** `note="open` with no closing quote took in all up to the next quote. Good lines were lost, and counted as one. If that quote stood at a field's end, they were saved as a text, with 204.

**Cause.** A text may have line breaks, so the first bare quote was taken for its end, wherever it was.

**What clients send.** Telegraf's serializer and the Python client escape `"` and `\` in a text, and leave line breaks as they are. So the first bare quote does end any text of theirs, and a field, a time or nothing follows it.

| option | why not |
| --- | --- |
| end every point at its line | It refuses Telegraf's logs and stack traces, and reads the rest of such a text as points. |
| read the lines by themselves whenever the long point is bad | Clients send bad points too, as with `NaN` or an unknown column. Their texts would become rows. |
| between two stray quotes, save the lines that are points | The bytes are the same as those of a client's text that has such lines. Whoever can get a text logged could write rows. |
| **judge by what follows the next quote, and refuse what has two readings** | |

**Fix.** If what follows the next quote cannot follow a field, the quote was left open, and only its line is refused. If it can, the text goes on, unless one of its later lines begins like a point of a table that exists.
Then every line of it is refused, counted and named. Asking for the table keeps logs such as `WARN code=7` as texts.

**Tests.** `test_an_open_quote_in_line_protocol_costs_only_its_own_line` and the one after it in `tests/clients/test_http.py`, and `a_text_that_a_client_has_escaped_never_becomes_points`.

**Cost.** A true text with such a line is refused, and so are good lines between two stray quotes, but never without an error.

# The console ran a statement twice, cancelled the wrong query, and showed wrong numbers and dates

**Found by** an independent test in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| A double click applied an `UPDATE` twice. | Each click ran it. | A second click and a key's repeat do nothing. Disabling the button while it runs is not enough, since a quick statement ends between the clicks. |
| Cancel hit another query. | The list was drawn anew under the pointer. | It stands still while the pointer is on it. A button that has taken another's place waits 0.7 s, for fingers. |
| `99999999999999.99` showed as `.98`. | Numbers went through JavaScript's doubles. | The editor shows the server's text. |
| West of UTC, a chart's dates were a day early. | Its ticks were midnights in UTC, labelled in the browser's zone. | The axis uses the clock that the rows show. |

**Test.** Four tests in tests/operating/test_console.py, from `test_one_gesture_runs_a_statement_once` on.

# One point without room blocked its collector for good

**Found by** an independent test of collectors, with real Prometheus.

**How it showed.** At the limit on series, three new ones made Prometheus send one batch for ever, and none of its known series was saved. One line with a wrong year did the same once old windows had no room.

**Cause.** A leader refuses a whole write, and the request ended there with a status that says to try again.

**Fix.** `points/room.rs` divides such a write. Open windows go first, then each other window by itself. Known series go first, by a new call to a replica, and new ones in halves until one alone is refused. What is left is refused by name. Around the start of a window all series are new while the last window's still count, so there the request is sent again instead. So it is if the current window has no room, since all later points need that too.

**Test.** `known_series_are_saved_beside_as_many_new_ones_as_fit`, `test_series_that_have_no_room_are_refused_by_themselves` and `test_a_line_whose_window_has_no_room_is_refused_by_itself`.

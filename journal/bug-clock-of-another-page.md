# A run was given the clock of another page's vector

A run of the whole fleet had four wrong answers among 714 that were checked. Each lacked about one second of one model of one site, and a plain scan was right.

To save work, `Clocks::open` reused the last clock when the next vector had the same length and an equal beat. But a beat names its jumps by their places in its page. Two vectors of
*different* pages could so be equal while their pauses differed, and a run that began after the last pause was then shifted in time. Corrections give most vectors of a flush such pauses.

Only beats without jumps are reused now. `test_series_whose_clocks_differ_only_in_the_length_of_a_pause_keep_their_own_times` fails without that. The store's random tests and the differential test had both passed with the bug.

It was found by reading the code, and fits the symptom. The fleet's own files were gone, so it is not proven to have been the cause there.

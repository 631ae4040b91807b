# A run was given the clock of another page's vector

A run of the whole fleet had four wrong answers among 714 that were checked. Each lacked about one second of one model of one site, and a plain scan was right.

To save work, `Clocks::open` reused the last clock when the next vector had the same length and an equal beat. But a beat names its jumps by their places in its page. Two vectors of
*different* pages could so be equal while their pauses differed, and a run that began after the last pause was then shifted in time. Corrections give most vectors of a flush such pauses.

Only beats without jumps are reused now. `test_series_whose_clocks_differ_only_in_the_length_of_a_pause_keep_their_own_times` fails without that. The store's random tests and the differential test had both passed with the bug.

## Was it the cause?

It was found by reading the code, and the fleet's own files were gone. So the rows of that site's shard (seed 48113, shard 61 of 64) were generated again, and written in order to two builds whose stores differ only by the fix.
The fleet's flush times were not known. Each of 24 spans of 25 or 27 seconds was flushed, and second 1799428245 was then read alone, with 7 filters on 3 layouts, without tiles or plates, beside a plain scan.

| | spans with a wrong answer | wrong answers |
| --- | --- | --- |
| before the fix | 9 of 24 | 28 of 504 |
| after it | 0 | 0 |

All 28 lacked rows of site-0358, as the fleet's did, and of none of the shard's nine other sites. With a flush from second 1799428241 to 1799428266, `by_sensor` lacked all of model C149-4.5: 91 rows of
`winding_temp_03` with a sum of 8443.8, and 89 of `blade_load_09`. Those are the fleet's figures. It also lacked model C117-3.6, which the fleet's count did not, so no span gave the fleet's very segment.

Another site of the shard sent that second 25 seconds late, which has it read again by itself. The rows were missing, and not shifted. Going by the code, that is because the reused clock also brings the position at which the wanted time ends.

The first guess was that a flush had begun with that second. Fourteen such spans, read whole, showed nothing.

The regression test failed once in its first 20 runs, and that output was lost. It then passed 450 times of 450, on new clusters, of which 150 were in three sessions at once. That failure is not explained.

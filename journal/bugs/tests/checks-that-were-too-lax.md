# Three checks were too lax

**Found by** an independent review of the tests.

| check | what could pass | now |
| --- | --- | --- |
| `table_incomplete` in the fault test | Any swap that failed, however long before the copies, excused the warning until one succeeded. | Only a swap that may have landed, and was under way between the first copy and the restore. `only_a_swap_between_the_first_copy_and_the_restore_may_lack_rows` has the cases. |
| The last copy of an entry, in the simulation of nodes | Another term's entry at that index counted as a copy. | The terms must agree, where both logs still have them. |
| `test_the_largest_writes_fit_three_of_the_smallest_nodes` | Since the limit of a sixth of `--memory`, all its writes were refused, so no replica ever held one. | It sends the largest that are taken, and [fails](../memory/largest-writes-pass-the-memory.md). The refusals have their own test. |

The simulation still empties a retired disk, where a node would compare it first. An assertion there would judge the simulation, so that is left to `tests/recovery/test_last_copies.py`.

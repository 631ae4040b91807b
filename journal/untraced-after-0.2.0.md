# Failures that 0.2.0 left untraced

None of their logs was kept, so each could only be tried again.

| failure | what was done | outcome |
| --- | --- | --- |
| [The test of clocks of two pages](bugs/queries/clock-of-another-page.md) failed once. | 40 more runs on a host with a load of about 100. | All passed. Both of its queries name a layout, so a replica that was late would have failed it with `57P03`. That is only a guess. |
| [`no_tags`](checking-the-promises.md) failed once. | The same. | All passed. |
| Seed 31001 of the fault test was still sorting after 90 s. | That seed ran for 150 s on three nodes, with `--derived --changes --layouts`. Its first options are not known. | Every promise was kept. |
| [A process ended while its disk filled.](zones.md#the-process-that-ended-while-its-disk-filled) | Only the tests of full disks were run again. | No process ended. |
| [Stalls on 240 nodes, the leader's memory on 1,000](scale.md), and [refusals beside idle cores](measuring-the-release.md). | Nothing, since they need a machine to themselves. | Still untraced. |

**A second leap after a restore** was seen in one fault run of three on six nodes, and ended the first pins. By reading, the catalog goes on once four of its five voters have reported their reboots. A partition then reports the fifth's, as it would after a power cut.
To count refounded groups as free of doubt would end that. But it would also trust a copy of a disk that was made just before it adopted the plan, so it was not built.

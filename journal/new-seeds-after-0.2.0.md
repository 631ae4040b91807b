# New seeds of the simulations after 0.2.0

Seeds 2701000 to 2701499 of each simulation of the log and of nodes ran on d68fe4d5:

```sh
TREFOIL_SEEDS=2701000..2701500 cargo test --profile checked -p trefoil-node -p trefoil-log --lib simulation
```

None lost a write or gave a wrong answer. Six runs failed:

| storm | seeds | why |
| --- | --- | --- |
| wrong clocks | 2701057 | [A voter was emptied while another's demotion was under way](bugs/cluster/demoted-voter-commits-its-demotion.md). |
| zones | 2701218 | `replicas stop moving` |
| zones, during moves | 2701292, 2701358, 2701382, 2701492 | the same |

**`replicas stop moving`** was the set-up's own failure, before a zone is lost. It shrank each disk until it was 72% full, waited 5 s, and started over if a replica had moved, five times at most.

A trace of the planner's reasons showed one cycle in all five seeds. A disk that had held four replicas, and now held three, was shrunk to room for 4.17. The leader still went by its earlier size, and moved a fourth there. At 96% the disk gave one away, just as the set-up made it larger again.
With the sizes left alone, three of the seeds made one, two and three more moves in 150 s, and then none.

Each disk now claims to be 72% full whatever it holds, and its size is fixed once nothing has moved for 5 s. The storm begins from the same state as before, within the same five rounds.

## A second run

Seeds 2702000 to 2702499 ran on f8e28627. None lost a write or gave a wrong answer, and the storms of zones all passed. Two runs failed:

| storm | seed | why |
| --- | --- | --- |
| writes in parts | 2702323 | A leader was emptied 5 ms after it had [proposed a demotion](bugs/cluster/demoted-voter-commits-its-demotion.md). It still fails. |
| layouts across recoveries | 2702287 | A new assertion did not count a downloaded checkpoint as a copy, once its sender's disk had gone back. It now does. |

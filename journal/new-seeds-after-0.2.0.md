# New seeds of the simulations after 0.2.0

Seeds 2701000 to 2701499 of each simulation of the log and of nodes ran on d68fe4d5:

```sh
TREFOIL_SEEDS=2701000..2701500 cargo test --profile checked -p trefoil-node -p trefoil-log --lib simulation
```

None lost a write or gave a wrong answer. Six runs failed:

| storm | seeds | why |
| --- | --- | --- |
| wrong clocks | 2701057 | [A voter was emptied while another's demotion was under way](bug-demoted-voter-commits-its-demotion.md). |
| zones | 2701218 | `replicas stop moving` |
| zones, during moves | 2701292, 2701358, 2701382, 2701492 | the same |

**`replicas stop moving`** is the set-up's own failure, before a zone is lost. It shrinks each disk until it is 72% full, waits 5 s, and starts over if a replica has moved, five times at most. Each round gives the disks new sizes, and so a new reason to move.

To tell that from replicas that move for ever, three of the five seeds were run on for 150 s with the sizes left alone. They made one, two and three more moves, and then none. In 2701218, one of those took a disk to 96% for under 20 s. It was probably planned for that disk's earlier size, but that was not traced.
The set-up is unchanged.

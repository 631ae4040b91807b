# A full day, and ten fleets

## The questions

One host of 32 cores holds the targets only with [minutes of history](where-the-time-goes.md), and its disk cannot store a day. Ten fleets' panels need several times its cores. So it cannot answer these:

- **A. Do the targets hold with a full day of the whole fleet, through a reboot and a lost node?**
- **B. What is the p99 with ten fleets' 640 shards and 10,000 panels a second, on thin rows, and what is the next bottleneck?**

**The smallest cluster for A is set by the disks.** A day is 390 billion rows at 1.9 bytes, or 740 GB. A machine has 24 GB free for one node, and the fullest is expected to have 1.6 times the mean, and 2 GB of logs. So 54 are just full, and 64 leave room for merges and a rebuild.
Four cores each make 256, where panels were expected to keep 55 to 75 busy. Loading at 200 ns a row in the nodes and 80 in the drivers is 30 core-hours, or seven minutes if no core idles. One more machine drives the panels.

**For B it is set by the cores.** Three panels in ten span sites, and so most shards. One of those took 38 ms of CPU on 18 nodes and 94 on 54, with next to no rows. 3,000 a second then take 150 to 250 cores,
and 48 machines of eight cores are the fewest that would be under two thirds busy. *Thin* means 4,000 sites of one turbine each: ten fleets' 4,000 writes a second, with a hundredth of their rows. Four more machines drive.

B's cluster is needed once more: **does 47a67726 do better at 10,000 a second, and does dd95db5d mend the slow machine that spoilt 2,500?** Twenty nodes on eight cores of one host could not tell, since all were slow.

# What more machines give

## The questions

The whole fleet saturates one host of 32 cores with ten minutes of history, so that host cannot answer these:

1. **Given enough cores, does the whole fleet hold its targets with an hour of history, and while a node is lost and rebuilt?**
2. **Do four times the machines give 3.4 times the panels?** If not, what stops them?

For the second, six machines of four cores are about what the host gives its nodes, and the others are 24 of the same. The first has twelve of eight cores:
six would take half an hour to load over this network.

## The answers

**The first is no.** With an hour of history it nearly holds: a turbine's, a site's and the fleet's panels do, and a region's and a model's do not. A lost node makes it miss panels for half a minute.

**The second is yes.** On two seeds, four times the machines answered 4.3 and 3.9 times the panels within their targets. But only one stage of 16 answered 99% of its panels so, and the capacities at that bar are unknown.

No checked answer was wrong in any run. A full day and several fleets were not tried: an hour took ten minutes to load. [They were later.](a-day-and-ten-fleets.md)

## The machines

They are VMs with AMD EPYC processors, AVX-512 and 4 GiB for each core, and each cluster has one more of eight cores for the driver. Their traffic goes through tunnels on their own cores, and a round trip takes 2 ms or more.
Other guests took up to 1.6 cores from single machines for a whole stage. The program is the release build of 9cdc2146, and each row is one run.

    scripts/machines.py drive ... -- --panels varied --turbines 40000 --sites 400 --shards 64 --analyst-rate 5 --timeout 5s ...

## An hour, and a node lost

Twelve machines of eight cores, with `--panel-rate 1200 --seed 82613 --history 1h --warmup 150s --duration 90s --scenario loss`. The table ended with 20.8 billion rows, at 1.87 bytes each, and 1,539 panels were checked.
The process of the node with most of `by_sensor` was killed, and `grace` was 10 s.

| p99 in ms, or the share missed if that is over 1% | target | steady | the 90 s after the loss |
| --- | ---: | ---: | ---: |
| a turbine | 100 | 77 | 909 |
| a site | 100 | 82 | 935 |
| a region | 100 | **183** | 3.5% |
| a model | 100 | **143** | 3.1% |
| the fleet | 1,000 | 209 | 11% |
| all panels | | 118 | 1.7% |
| writes | 100 | **113** | 209 |
| panels missed, of 108,000 | 0 | 2 | 1,808 |
| the nodes' cores | | 34, without the node that was then lost | 44 |

The p99 of each 10 s after the loss was a miss three times, and then 600, 111, 108, 123, 262 and 132 ms. No write was refused, and the longest took 0.5 s. All 16 replicas had been copied after 24 s, and were ready after 37 s.
So the misses ended as the layout came back. With the default `grace` of five minutes they would probably last that much longer.

## Four times the machines

`--history 5m --warmup 60s --duration 40s --scenario ramp`, from `--panel-rate 200 --pools 3` on six machines and from `--panel-rate 800 --pools 12` on 24. Both take the whole fleet's writes.
Each cell has seed 82611 and then 82612. Each run had about 1,400 panels checked.

| machines | panels/s | within target | missed | p50, ms | p99, ms | write p99 | the nodes' cores |
| ---: | ---: | --- | --- | --- | --- | --- | --- |
| 6 | 200 | 97.1%, 98.6% | 0, 0 | 19, 15 | 230, 143 | 79, 61 | 9.6, 7.6 |
| 24 | 800 | 99.7%, 98.8% | 0, 0 | 14, 22 | 81, 123 | 63, 93 | 17.9, 16.3 |
| 6 | 400 | 93.1%, 97.7% | 0.01%, 0 | 24, 17 | 365, 194 | 91, 63 | 11.4, 9.4 |
| 24 | 1,600 | 98.5%, 97.5% | 0, 0 | 18, 18 | 131, 188 | 78, 69 | 28.5, 26.7 |
| 6 | 600 | 81.5%, 89.6% | 1.1%, 0 | 38, 29 | missed, 476 | 87, 97 | 13.4, 11.8 |
| 24 | 2,400 | 93.7%, 93.9% | 0.11%, 0.14% | 23, 25 | 322, 329 | 79, 87 | 36.9, 36.2 |
| 6 | 800 | 74.8%, 72.2% | 3.4%, 3.6% | 50, 57 | missed, missed | 76, 96 | 14.5, 13.7 |
| 24 | 3,200 | 81.2%, 67.4% | 0.23%, 2.6% | 43, 75 | 536, missed | 112, 228 | 47.4, 44.1 |

At most, six machines answered 598 and 577 panels a second within their targets, and 24 answered 2,599 and 2,255. That is **4.3 and 3.9 times**.
It flatters the large cluster, since writes and analysts do not grow with it. One more panel costs 9 to 11 ms of CPU on six machines and 12 on 24, so a CPU-second does about 80% as much.

We first used `--scenario capacity`. On these machines and an older build, no rate from 2,800 down to 350 held, so we gave that search up and wrote `ramp`.

## An earlier, worse run

bf39f63e ran on 24 other machines of four cores, at 1,200 panels a second with ten minutes of history and seed 7301. Its p99 was 660 ms, and 0.25% were refused, on 26 of 96 cores. After a node was lost, 2.4% were missed.

- One machine had about two of its cores taken by other guests. It was the slowest node of 73% of the sampled panels that took over 100 ms.
- One node had 1.9 times the mean of `by_sensor`. [Single swaps](changing-layouts.md#exchanges) were added for that. They give 1.42 on that placement, but seed 82611 still had 1.62.

We had expected the calls between nodes to be the cost of a large cluster. Their sockets took about one of those cores, and the tunnels five more.

## The next bottlenecks

1. **A lost layout.** Its partitions' scans go to replicas that are cold and read several times as much, and every wide panel needs those partitions. One survivor was the slowest node of 79% of the slow panels that were sampled, while the median machine was 58% busy.
   A site's panels then mostly waited in the client, for connections that wide ones held: 880 ms at p99. The leads are to split such a scan between both survivors, and to sort the newest hour into the lost layout without waiting for `grace`.
2. **The slowest machine.** A wide panel waits for all its nodes, and only one replica of a partition is cheap for it. At 2,400 to 3,200 panels a second one of the 24 was the slowest for 59% of the slow panels. It had only 0.7 of the mean of `by_sensor`, but lost most to other guests.
   So panels are refused while the median machine is half idle. Nothing moves a layout away from a machine that stays slow.

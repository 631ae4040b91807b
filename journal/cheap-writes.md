# What a small write costs, and what did not help

400 sites of one turbine write once a second to six nodes, with 64 shards and their logs on ext4. The host was busy, so the wake-ups are the better guide.

    scripts/bench.sh --profile wide --seed 11 --clocks uneven --turbines 400 --sites 400 --shards 64 --history 3s --panel-rate 0 --analyst-rate 0

| threads | µs a write | wake-ups | for what |
| --- | --- | --- | --- |
| control | 1,160 | 15.7 | two stamps with their witnesses, forwarding, the look for a majority |
| the log's driver | 1,060 | 13.4 | appends, acknowledgements, notes of the commit |
| intake | 960 | 5.3 | gRPC and Arrow |
| the log's writer | 760 | 15.3 | three fsyncs, of three or four sleeps each |
| apply | 580 | 4.0 | |
| all | **4,580** | **54** | |

The profile is flat, and a quarter of it is the kernel's switching. A wake-up costs 85 µs with its cold caches. **The aim of 2 ms was missed**: it allows some 24 wake-ups, and three fsyncs with their messages and the client's call are already more than 30.

Stamps, packets and fsyncs were already shared among all that a node has at one moment. But each node takes 67 writes a second, so there is seldom company.

**Waiting for company** (b94d966). Every write began on a beat of the wall clock, so that all nodes' stamps, packets and fsyncs coincide. One run each, between two without:

| beat | µs a write | wake-ups | p50, ms |
| --- | --- | --- | --- |
| none | 5,190, 4,900 | 63, 55 | 11.6, 6.2 |
| 10 ms | not recorded | | 22.8 |
| 20 ms | 4,270 | 49 | 24.1 |

That saves 0.3 cores of the whole fleet's 32, uses up most of the 30 ms that a write may take, and would hold a client that writes in a loop to 50 statements a second. It was removed. We had expected 35%, and got 15%.

**Writing the log over zeros,** so that an fsync changes no metadata, was tried outside the server, with 300 appends of each size, twice. It saved up to one sleep in four, and took more CPU: 513 and 573 µs for 60 kB, against 336 and 405. This disk's
fsyncs are quick, and one with a busy journal may differ.

**Not built.** A statement's first stamp only shows that the node's catalog is current. The partition's leader could check that with the second, which would save about 8 wake-ups. But every check of rights, columns and times
would then have to be repeatable after the rows have been read.

## Entries are no longer copied into packets

A packet is now a list of pieces, and a large entry's bytes are one of them. Protobuf's fields may come in any order, so the receiver is unchanged. The entry's own buffer is also sized before it is filled.
A leader of a write of 125 MiB no longer holds two packets of it. We took the known issue for ended after two runs in which three nodes of 512 MiB peaked at 497 MiB, but the next two reached 530. By reading, four copies are left: the parts,
the encoded call (even to the node itself), the entry and the log's batch. The gain in CPU was not measured.

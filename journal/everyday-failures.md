# Name servers, pipes, silent connections and bad links

## The problem

A record of 123 faults on 72c7a752 lost no write, but six ordinary failures stalled the cluster for over 2 s. Four had one cause: something that can block ran on a thread that others needed.
The rest had another: a path was judged by pings, which pass where real work does not.

| failure | stall on 72c7a752 | cause |
| --- | --- | --- |
| a silent name server and one lost follower | until mended | Each dial of the lost node left up to three lookups on the pool that also reads the catalog's log. |
| lookups of 1.2 s | until mended | The lookup counted against the second that connecting may take, and its late answer was thrown away. |
| a full pipe on standard error, and one lost node | until mended | The one control thread wrote its own messages. |
| one silent connection | 5.2 to 5.7 s | Pings have another connection, so the peer was never late. |
| reads of 0.3 s on one disk | 7 to 10 s | Small scans ran on the threads that serve clients, which a hedge needs too. |
| one packet in five lost; a link of 10 Mbit/s | up to 9 s; `40003` | Heartbeats and echoes of 10 kB mostly pass. |

## Lookups

A resolver library would make lookups cancellable, but reads neither `nsswitch.conf` nor what else the system's resolver does. So `getaddrinfo` stays, with a thread for each lookup, one lookup for each name,
and the last answer kept. A name that has moved costs one dial of its old address. The second and third attempts of that dial, after 150 and 400 ms, already take the new one.

## Messages

`tracing-appender` has a lossy queue, but returns before anything is written, and flushes only by ending. The last messages before a `kill -9` would be lost, and a script that looks for a message after its effect would race.
So a writer waits for its message for up to 20 ms, counted from the oldest one that is still unwritten. A blocked output thus costs 20 ms once, and not for each message.

## One silent connection

| option | why not |
| --- | --- |
| A shorter time-out | A busy peer or a long frame on a slow link looks the same, and all calls under way would fail. |
| `TCP_USER_TIMEOUT` | It sees nothing behind a proxy that acknowledges, and also ends a connection whose reader has been slow for that long. |
| **Probe over a second connection.** | |

After 375 ms without an answer to a probe, and only while pings pass, the caller dials again. The old connection goes if the new one answers and the old one stays silent for as long again. That compares like with like only if one
thread reads both, so scans, which have hedges, keep the 5 s. Two things had to change for it. A caller had taken each new call as a probe, so steady calls into a dead connection never made it probe early. And a reader showed life
only once a mebibyte, which would have condemned every slow link. It now does so every 100 ms while bytes arrive.

## Bad links

An earlier attempt had followers give up sooner on uneven heartbeats. It halved the stalls, and could depose a leader that was only short of cores. Timing the log's own entries has the same fault, and a leader cannot know how fast another would be.

Now a caller whose request takes 400 ms tells the leader, which times eight echoes of 128 KiB with each other member, and takes off twelve round trips. It gives up its leads only if every such link is 300 ms over,
and a link between two of the others is under 75 ms. So a cluster that is slow everywhere, or a node that is only far away, changes nothing. A leader's links can also be slow *because* it leads, and the leads would then go round and round,
each time ending the large writes under way. So a node whose links are quick at the first look after it has given way ignores slowness for 30 s.

## Slow reads

Once two reads in a row have taken 100 ms each, small scans and quotes go to the scans' own threads for 10 s. One is not enough, since a merge often loses its core for that long. A first version took the time from the gauge of reading ahead,
which caps each read and does not see quotes, and changed nothing: 9.3 s. The first such reads still hold a client's thread. Ending that needs a scheduler in which those threads never read.

## Memory and disk that nobody added up

A moving `corr` over 400,000 rows of 1e300 and 1e-300 took a node of 512 MiB past 1 GiB. Our own window operator charged its states, but gave way to DataFusion's when the rows did not fit, and that one counts nothing.
The accumulators now charge the pool themselves. Each worker could spill an eighth of the free room, so a look every 200 ms holds them to a quarter together.

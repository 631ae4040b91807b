# Between nodes

## The problem

Every query waits for a stamp and for fences, which are tiny. They share a network and a process with writes of
megabytes, checkpoints of gigabytes, and scans that keep every core busy. And a peer can fail in more ways than by
closing its socket.

## Lanes

One gRPC channel to each peer was the obvious start, and was not built. On one TCP connection a fence waits behind
whatever was written before it. Worse, a connection is served by the runtime that accepted it, so a heartbeat's task would
queue behind a scan's.

So a connection opens with a greeting that names its lane, and the socket is handed to the threads for that lane. Raft
packets are plain frames, since they need no reply. Our own calls are one HTTP/2 exchange each, with a serde body, which
needs no `protoc`. The query lane is real gRPC, because datafusion-distributed is. The greeting also carries the
cluster's id and the incarnation that is wanted, so a stranger, or a node that has lost its disk, hears nothing that was
meant for another.

## What the fault test changed

**Two nodes cut from each other stalled the third.** With only the link between A and B cut, no leader is replaced, since
each still has a majority. We had thought of a node as up or down.

- A could not reach a leader on B, and would have been refused for as long as the cut lasted. A member that names a
  leader which the caller cannot reach is now asked to pass the call on.
- That was our whole guess, and the stall stayed at 3.1 s. The rest was a replica on A that no longer heard from its
  leader on B. It answered pings, so it was chosen, and then waited its full 3 s for the fence. A full disk and a wiped
  node looked the same (2.9 to 3.4 s). A replica that has a rival now gets 0.3 s, and goes to the back of the line, where
  it is waited for in full if the others fail too.

**A deleted replica deleted its successor's files.** A replica was moved off a node and back within seconds. Views of the
old one were still held, and when they were dropped they removed `00000011.segment`, which by then was a file of the new
one. No wrong row was served, but the replica failed. File numbers are now never used twice in a process, and a folder is
removed only once nothing can write to it.

**A power cut that also emptied one disk needed an operator.** After a reboot, three voters wait to hear from all three.
The emptied one could not report, and could not rejoin without a majority. But waiting for the third is how we allow for
one bad disk, and a disk that is known to be gone is that one. Two are now enough in that case. The price is that an
emptied disk and a second, rolled-back one in the same group are no longer caught.

**An emptied node could not find its cluster.** Both of the other nodes on its `join` list had been replaced, so it asked
two dead addresses for ever, while the cluster pinged it five times a second. A greeting now carries the caller's address,
and a node without a cluster treats callers as seeds.

**A deposed leader could have had a voter's files deleted.** This was found by reading. The answer to "who has left the
group?" came from whichever member thought that it led. It is now confirmed by a fence.

## Left as it is

A node pings each peer that it uses five times a second, and the catalog's leader uses them all. That is nothing on six
nodes, and would be 10,000 calls a second at the leader of 1,000.

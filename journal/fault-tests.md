# The fault test

## The problem

The promises are about what clients see while things fail, so the test is a client. It was written
from the promises alone, by someone who had not read the server.

## A history that needs no search

Checking that a history of arbitrary reads and writes is consistent takes a search, and every write
of unknown outcome multiplies it. Faults make many of those. So the workload is shaped until every
answer says outright which writes it includes (`crates/faults/src/lanes.rs`):

- Registers alone would not do: a later correction hides a lost write. So each write also leaves
  receipts that are never replaced.
- A receipt's value is a power of two. `sum(value)` is then the set of visible writes, and
  `count(*)` exposes a row counted twice. One checker so covers both scans and aggregates.
- A client abandons its keys after an unknown outcome, unless it sees that the write has landed.
- Every read returns its stamp. Each write then has a highest stamp that lacks it and a lowest that
  has it, and most promises are inequalities between those. That compares all reads with one
  another, even those that ask for different rows, so reads can stay small.

## Cutting the network without root

Nodes listen on 127.0.0.1 and advertise 127.0.0.2, where a proxy finds the caller through `/proc`.
The server needed no change. The price is that a cut holds back bytes above TCP: the kernel still
acknowledges them, so TCP's own timeouts and back-off are not tested. Only separate machines do that.

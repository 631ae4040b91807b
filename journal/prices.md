# Prices, queues and shedding

## The problem

The router had three measures of a query. Replicas were chosen by blocks, a query was admitted by the processor time of the last ones with the
same text, and a node's scans took equal turns. Each failed on dashboards that were written without knowing the server.

- Blocks differ tenfold in cost, and say nothing of summaries or tiles.
- The text of a panel does not say how long its window is or whether its tiles are cached, and its first sight costs 100 to 1,000 times a refresh.
- A dear panel was classed as an analyst's and waited up to 30 s. It held one of its client's few connections meanwhile, so the cheap panels waited in the client.

With `--panels varied` on 1,000 turbines, six nodes on one eight-core VM were overloaded at 150 panels a second (733d5e4). The median wait was 5.3 s, of which 5.2 s was
the wait for a connection. Nothing was refused, and 7% timed out.

## Ordering the work instead of classing it

A replica knows what a request will cost once it has planned it, with its tiles taken into account. So the order of work is now decided there: shortest
job first, in the half-millisecond turns that scans already took. Processor time corrects a price that is far too low. No history is needed, and the one-second
limit that made an aggregate an analyst's is gone.

Pure least-attained-service needs no price at all, and we tried it in the model in `shedding/tests.rs`, by giving dear panels a price of 3 ms. At 2.7 times the
capacity **none of them finished**: each newcomer overtook those that were half done. With their true price 35% or more did, of a possible 37.5%. So a request
keeps its place until it has done four times its price. One that is mispriced by more can still be starved under overload, though it delays nobody.

## Where to refuse

The first design refused at the replica: a request that had starved for 200 ms was dropped, once that had gone on for 2 s. It passed its model, and **failed on
the cluster**: in the run above the median was still 3.8 s, and 10 s with twice the load. The queries that held the connections were not in the replicas' queues. They were joins
that ran on the analysts' threads, statements that waited for a worker, and workers that had been given a low priority.

There will always be another queue. What runs out is connections, and only the gateway sees those. So the gateway now counts its dashboards' slow queries, whatever they wait for,
and under overload stops the dearest. It knows a dashboard's connection by its having carried a refresh. Analysts' connections never do, so they still wait their turn, and a
closed-loop benchmark with random windows is never refused.

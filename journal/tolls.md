# Tolls: moving work off a node that is short of cores

## The problem

Routing knew only the layouts' prices. With one of six nodes on two of its five cores, 1.6 and 3.6% of the panels were missed while 12 of 27 cores idled.

## The design

[The router's README](../crates/router/README.md#tolls) has the rules.

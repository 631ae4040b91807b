# What more machines give

## The questions

The whole fleet saturates one host of 32 cores with ten minutes of history, so that host cannot answer these:

1. **Given enough cores, does the whole fleet hold its targets with an hour of history, and while a node is lost and rebuilt?**
2. **Do four times the machines give 3.4 times the panels?** If not, what stops them?

For the second, six machines of four cores are about what the host gives its nodes, and the others are 24 of the same. The first has twelve of eight cores:
six would take half an hour to load over this network.

# The cluster was called safe while an empty disk was about to displace a running node

**How it showed.** Seed 201110 of the simulation of an operator failed. Node 3 was started on an empty folder, and had its real disk back a moment later.
`status` said that the cluster could lose a node, so the operator took node 2 down and restarted node 4's container. Two partitions then had no majority until node 2 returned. Nothing was lost.

**The cause.** The empty disk's request to join had been passed on while node 3 was silent, and was still waiting for the catalog's slow fsyncs. The verdict
knew only of changes that had been applied. The request then took effect, and until the real disk was [taken back](late-request-to-join.md) the cluster
took it for lost. That was a second fault which the verdict could have foreseen. Node 4 had left its receipt with nodes 1 and 3, counted node 3 as refusing it, and stayed in doubt.

**The fix.** The node that passes such a request on, and the catalog's leader, each [note it](../../../crates/node/src/catalog/successors.rs). They report a risk until
their catalog shows that the request has taken effect or no longer can, or for 15 s. No protocol or format changed.

**The test.** `the_cluster_does_not_say_that_it_is_safe_while_an_empty_disk_may_yet_displace_a_running_one` holds up the other nodes' fsyncs while the disks are exchanged.
It fails with the new risk left out of the report, as does the seed, and both pass with it.

**The cost.** If such a request is passed on and then comes to nothing, the cluster is called safe up to 15 s later than it was. An ordinary replacement waits no longer.

**Not tried.** Letting a holder that was taken for lost still honour a receipt might have mended this seed too. But the verdict would have stayed untrue, and the receipt's
safety rests on counting each holder once.

**Review.** An independent review had two empty disks ask for a running node's place for 20 s, one with its number and one without. No risk was reported, since such a request is refused before it is noted.
Three ordinary replacements in a row never showed the new risk either. It read the change to the simulation, which only adds a story.

"""SQL that is meant to harm a node, and the watch that says whether it did.

`statements` has one example of each known kind of harm, `fuzzer` makes new ones, and `siege` sends
them to a cluster by every protocol while it watches the nodes from outside.
"""

# Another local account could forge a node's mark

An independent review of the fix for [open data folders](data-folder-open-to-all.md) reproduced it.

**How it showed.** Any account can make files in `/dev/shm`, and after a reboot the name of a node's mark is free. A mark that was far ahead made the node retire a sound disk, so that a lone node served nobody.
If the mark was a link, the node overwrote the first 20 bytes of the file that it led to. By reading, the same held for the list of peers, its draft and the list of epochs, and enough files named like earlier marks ended each start.

**The cause.** The node believed and wrote to whatever had the name.

**The fix.** In a folder that all may write to, the node [uses only a plain file](../../../crates/node/src/public_folder.rs) that belongs to itself or to root, and that others cannot change. It makes its files exclusively. Another's mark is replaced if it can be,
and otherwise the node runs without one. Either way the start counts as a reboot. Another's list of peers counts as one that cannot be read.

**The tests.** `test_a_node_believes_no_mark_that_another_account_may_have_put_in_place` and `another_account_can_neither_forge_a_list_nor_have_one_written_through_a_link`.

**The cost.** Another account can still take those names first, as it can take the node's ports. Each restart then counts as a reboot, and a node with an empty disk and no `join` list exits and names the file.
A `mark_dir` of the node's own prevents that.

**Review.** An independent review killed and restarted a lone node as root, and as another user with the umasks 000, 002 and 077. Each start kept its mark, and none warned of another account. It tried no container.

# Any local account could read a node's data folder

**How it showed.** The folder had mode 0755, so any account on the host could read the rows and the passwords' verifiers.

**The cause.** It was made with the default mode.

**The fix.** A node that starts on an empty folder takes all rights to it from the group and from others. A folder that holds anything may be
shared, so the node only warns if that is open to all.

**The test.** `test_other_local_accounts_cannot_read_a_data_folder`.

**The cost.** Whatever copies a node's folder must run as its user, or as root.

**Review.** An independent review found that the warning was given before the log was open, so nobody ever saw it, and that one stray file in the folder left all the rows
readable. The warning now shows, and in such a folder the node makes its files without any rights for others.
`test_other_local_accounts_cannot_read_what_a_node_keeps_in_a_folder_that_held_something` shows both.

# Any local account could read a node's data folder

**How it showed.** The folder had mode 0755, so any account on the host could read the rows and the passwords' verifiers.

**The cause.** It was made with the default mode.

**The fix.** A node that starts on an empty folder takes all rights to it from the group and from others. A folder that holds anything may be
shared, so the node only warns if that is open to all.

**The test.** `test_other_local_accounts_cannot_read_a_data_folder`.

**The cost.** Whatever copies a node's folder must run as its user, or as root.

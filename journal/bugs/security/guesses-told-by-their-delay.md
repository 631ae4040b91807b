# Guesses could be told from the right password by their delay, and were not counted

**How it showed.** An independent review of the logins found it in the code, and then on a real node. A stranger sent guesses by HTTP, and hung up on each that was not answered at
once. None was counted or recorded. And of forty guesses that were sent together, the right one was let in although it came last.

**The cause.** A node remembers each user's last good password, so that a dashboard need not derive its key for every request. That one was answered at once. Any other waited for the
catalog and for its key, and was counted only after that. So the wait itself said "wrong". Flight SQL shares the code.

**The fix.** A password that has been compared with the remembered one, and differs, is a [guess](../../../crates/gateway/src/login.rs). It counts as a failure if its request ends before it is judged.
While a name has such a guess from an address, other passwords for it from there are not compared until their turn comes.

**The tests.** `test_a_guess_counts_although_its_client_does_not_wait_to_be_refused` and `test_guesses_that_are_sent_together_do_not_outrun_the_limit`.

**The cost.** A client that gives up during its first login has used one of its ten tries. A request with the right password waits in the queue while a wrong one for its name and address does.

**What was rejected.** Counting every such password at once, and taking it back if it fits, would refuse the eleventh panel of a dashboard after each restart.

**What else that review tried.** It read the SCRAM exchange, the tokens, the throttle, the decoys and each check of a statement's rights. On a real node it flipped a bit in each byte of a token, gave it another user's name, and
used it after `NOLOGIN`, `PASSWORD NULL` and the same password set again. It tried a dozen odd headers, locked users and users without a password. None got in. A hundred honest clients
at once on a node that had yet to see their password all did, and of 600 Flight SQL guesses with deadlines of 4 ms, ten were looked at. It also found that
[a recovery took a replaced password](replaced-password-still-worked.md).

**Review.** An independent review attacked the logins and tokens again, starting from the code of all three protocols, and found no way in, and no guess that is not counted.

- *Guessing.* It began sixty SCRAM exchanges before it finished any, sent thirty guesses in one HTTP pipeline, mixed the three protocols, guessed on the paths that need no password, and logged in as another user between guesses. The limit of ten held each time.
- *Going round the login.* It sent a request without credentials on an HTTP and a Flight SQL connection that had logged in, seven odd paths, and empty and misspelt names. It tried a token in a cluster restored from a backup, and for a
  user made again with the same name and password. It kept trying the first password, once replaced, on a node whose disk or catalog was emptied or damaged, with the others up and down. All were refused. A restore that brings a dropped user back, and says so, brings its tokens back too.
- *Rights.* A reader and a user without a role tried twenty ways to get a role, write, or read the audit log or a file. None worked.
- *Honest clients.* A hundred at once got in by each protocol on a node that had yet to see their password, and by HTTP also just after a new password, beside a few with the old one, and without a majority. A hundred that hung up together
  locked nobody out. Twelve that hung up in turn on a node without a majority did, which is the cost named above.

Beside the logins it found that [nodes gave way to a recovery by a replaced password](replaced-password-still-worked.md), and that [some secrets were listed](a-word-hid-a-query.md). Both are fixed.

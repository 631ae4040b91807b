# Passwords, roles, TLS and the audit log

Before this, anyone who could reach a port could drop a table, and left no trace. This entry says what was chosen, and what it
costs. Only the costs were measured. The alternatives were reasoned about, and none of them was built.

## What TLS costs

Three nodes and the driver shared an eight-core VM (AMD EPYC), and talked over loopback. The load was a tenth of the fleet's rows
(460,000 a second, by Flight SQL) and a quarter of its panels (300 a second). Each run had a new cluster, from `trefoil up` with or
without `--secure`. Two VMs each made three runs of each kind, in turns, and in opposite orders.

    trefoil bench --url URL --seed 1 --turbines 4000 --history 1m --panel-rate 300 --analyst-rate 0 --warmup 15s --duration 40s

| mean of six runs, and their range | plain | TLS and passwords |
| --- | --- | --- |
| panel p50, ms | 2.42 (2.1 to 2.7) | 2.45 (2.2 to 2.6) |
| panel p99, ms | 8.0 (7.1 to 9.2) | 8.1 (7.0 to 8.9) |
| write p99, ms | 10.7 (9.8 to 13.5) | 10.4 (9.2 to 11.1) |
| the nodes' CPU-seconds | 41.9 (37.0 to 44.8) | 42.5 (40.3 to 44.7) |
| the driver's CPU-seconds | 5.6 (4.8 to 6.0) | 5.9 (5.3 to 6.2) |

So TLS cost about 1.5% of the nodes' CPU, which is well inside the spread between runs, and no wait that these runs can show.
I had expected over 5%, and had planned a larger read buffer beneath rustls, which these figures gave no reason to build.

Two cautions. The binary was built at `opt-level = 1` with assertions on. The ciphers are assembly and are as quick there as in a
release, while everything else is slower, so their share in a release will be somewhat larger. And this was not the full load.

Plain connections were not measured against the earlier code. They take the same path as before: a peer's stream is split into
the socket's own two halves, and written by whoever has a message. A query gained two lookups of its user and one small allocation.

## Users are in the catalog, and are looked up for each statement

Every node has the catalog already, so a check is one lookup in a local map, and works without a majority. Roles are not copied
into the session, since a `REVOKE` would then have to find every connection. A node's copy can be some milliseconds old, and two
things close that gap. A statement about users waits until every reachable node has its change. And a query or a write is checked
again once it has its stamp, which brings the copy up to date even on a node that was away.

The check is one `match` with no catch-all arm, so a new statement does not compile until it has been classed. That did not save me from
one hole: `FETCH` has a short cut in the gateway that never reached the session, and a dropped user could go on reading a held
cursor. The test of revoking found it.

## The first password is a file, and not a change to the catalog

If the founder set it by a statement, there would be a moment without it, and a rule for what happens when a cluster that exists
is secured later. Instead each node's folder has the verifier, which counts for as long as the catalog has no password for `trefoil`.
The password can then never be removed again, since that would bring the first one back.

## Tokens that no node remembers

HTTP and Flight SQL send credentials with every request, and deriving a key takes 4,096 rounds of HMAC. For passwords, a node
remembers one keyed hash for each user, of the last password that fitted. The limit on failed logins is checked before that memory.
Otherwise a guesser who was being refused could still tell the right password by its being let in.

For Flight's bearer tokens there were three options.

| option | why not, or why |
| --- | --- |
| a random token in a table | It is good on one node only, and until that restarts. The table needs a bound, which then logs users out. |
| a token signed with a key in the catalog | Whoever steals a disk or a backup can then be any user, which SCRAM is meant to prevent. |
| **a SCRAM proof over the name and the expiry** | Any node checks it with two hashes. Making one takes the password, and changing the password ends it. |

A single token cannot be revoked. That is the price.

## Nodes check a fixed name, and not their addresses

Each node's certificate has the name `node.trefoil.invalid` beside its host's. Peers require that name in both directions.
So a node that moves needs no new certificate for its peers, and a certificate that the same authority made for something else cannot join.

TLS checks a certificate only when a connection opens. A thief with a stolen key would have stayed connected through the very change of
authority that was meant to shut them out. So each read from a peer compares one counter, and checks the certificate again if the
node's files have changed. That cuts honest connections with old certificates too. In the test, which writes throughout, no write fails.

Files are polled, and not reloaded on a signal, because the tools that hand out secrets usually replace files and signal nobody.

## The audit log is a ring in the catalog

| option | why not, or why |
| --- | --- |
| a file on each node | It is lost with the disk, and cannot be read while the node is down. |
| an ordinary table | It could hold far more. But it needs a window, a partition and their leaders, so dropping a table on a full or broken cluster would depend on more than it does now. |
| **the catalog** | It is exactly as available as the changes that it records. It must be small, since every node saves it whole. |

A statement is recorded before it runs, and its outcome afterwards. One entry that held both the change and its record would take one
fsync instead of three. But not every such statement is one change to the catalog, and each would have needed code of its own.

Each change to the catalog holds up all stamps for an fsync. So whatever a stranger or a reader can cause is paced to one change a second
for each node, and is kept in a ring of its own. At first a user's change of its own password shared the admins' ring, where any
reader could have pushed out the record of a `DROP TABLE` by changing its password ten thousand times.

## Strangers cannot fill a port

The old limit stopped accepting at 6,000 sockets, so a stranger who held that many kept everyone out. A limit for each address would
not do, since 2,000 dashboards reconnect from one Grafana host when a node is lost. Now connections that have not logged in have a
limit of their own, and when it is reached, the address with the most loses its oldest, provided that is two seconds old.

Once logged in, a reader could still fill a port, so admins have eight connections beyond the limit. And HTTP's library would
buffer 400 kB of headers for each stranger, so its connections are now served with a buffer of 64 KiB.

## A leak that I did not expect

The test that searches every file for a password runs the nodes with `RUST_LOG=trace`. It found passwords in the log: the SQL parser's
library logs each text that it is given, and a misspelt `CREATE USER` falls through to it. That library's messages are now always off.

# One address with thousands of silent sockets kept nodes and clients out

**How it showed.** A stranger held 5,000 sockets on a port, sent nothing, and opened another for each that was closed. Logins took many
seconds, and a restarted node could not rejoin.

**The cause.** A full port stopped accepting from everyone until its oldest connection had had two seconds. So all shared 500 accepts a second,
behind a kernel's queue that the stranger kept full.

**The fix.** Once a [port](../../../crates/auth/src/listener.rs) has pushed out half as many connections as it holds, it is flooded. It then accepts at
full speed, lets in a newcomer from any lesser address at once, and closes those of the address that has most. A login from that address ends the
flood, so that a crowd of honest clients behind one proxy is queued as before. Parking the newcomers instead would have needed thousands more descriptors.

**The test.** `a_flooded_port_closes_the_floods_newcomers_and_lets_others_in_at_once`.

**The cost.** An honest client that shares the stranger's address is often turned away during a flood, where it waited.

**Review.** An independent review sent 4,000 honest clients from one address at once, also with a pause of a second before each login.
None was taken for a flood.

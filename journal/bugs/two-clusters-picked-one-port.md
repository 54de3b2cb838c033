# Two clusters picked one port

**How it showed.** On a quiet machine, `./dunlin test` failed in `FailoverTest`: a node of `cluster start --port=0` found its port in use.
That run could not be repeated, so the cause below is read from the code.

**Cause.** `--port=0` and the test rigs drew a range, checked that nothing listened on it, and let it go. A node's process binds about a second later.
Until then, and whenever a test had stopped a node, another process could draw the same port. Even its check could fail the node, since a check binds for a moment.
Ports of nodes that a test added later were never checked. The range, 20000 to 32000, also held the fixed ports of the stored folders and of the known issues' tests.

**Fix.** `PortReservation` locks a TCP port by binding the UDP port of the same number, before it checks it. A command holds its locks until it ends,
with three spare ports for new nodes, and `TestCluster` holds them until it closes. Tests of stored folders, whose addresses are fixed, wait for the lock.
Picked ports now lie from 15000 to 19999, where the project has no fixed port of a test.

**Test.** `PortReservationTest`. Without the lock, its 80 picks overlap, and a stopped node's port is given away.

**Other designs,** none of them built:

| design | why not |
|---|---|
| Pick again when a bind fails | A founded cluster's addresses cannot change, so it does nothing for a restart |
| Let each node bind port 0 | The founders need each other's addresses first, and an outgoing connection may take the port during a restart |
| Hand the node a bound socket | Java passes no descriptor to a child but the standard three |
| Lock files | They need one folder that all users may write, and that all containers on the host's network see |

**What is left.** Nothing holds the ports of a stopped cluster once its command has ended, and other programs do not know the lock. A start then names the port that is taken.

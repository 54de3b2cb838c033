# What a node runs after it was out

## The problem

A node was paused, and sent an `UPDATE`. The client gave up, and saved a newer value through another node. When the first node ran
again, the old value landed. `5bce8da` shows it with four nodes, `kill -STOP` and `curl`. Rosters fence what nodes send to each other, but
the request had waited in a socket, and so looked new.

## The options

None of the losers was built. Each fails on a case that can be named, so there is nothing to measure.

| option | why not |
|---|---|
| Skip a request whose client has hung up | A client may close its sending half and still want the answer. A proxy may keep the connection open |
| Judge a request by its age | The kernel of a paused virtual machine stamps nothing, and the client's TCP sends the bytes again later |
| Discard what waits in the sockets at the return | The same: after a partition, old bytes come many seconds after the return |
| Close every connection at the return | Safe, but it also ends readers and subscribers, which can do no harm |
| Refuse writes whenever the node has lost touch with a majority | The survivors of an outage would lose their sessions too, though nobody went on without them |

## The choice

A process counts its *tenures*. One ends when the node learns of a roster that leaves it out, which needs no clock. It also ends after a pause
of 5 s by the monotonic clock, for the case that no majority was there to vote. A connection belongs to the tenure in which it was made, and
can write only in that one. The gateway checks this on its own thread, and gives up its pending writes when a new tenure begins.

Two details were not obvious:

- The time of `accept` does not date a connection, since the kernel completes connections for a paused process. So the listener takes up a
  new tenure only after it has emptied the kernel's queue.
- Pending writes are given up at the return, and not when the node learns that it is out. Only the roster that takes it back is sure to fence
  the pieces that are under way.

## The price, and what is left

A node that is voted out by a false alarm costs each writing connection one error and a new connection. A write can still be late by less
than it takes to vote a node out, as in any database whose client stops waiting. A revision column orders those too.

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

A node that is voted out by a false alarm costs each writing connection one error and a new connection.

## A write whose client has left

Tenures cover a node that was out. A client can also give up on a node that stays in, and write the same key through another. We followed the old
write through each place where it can wait.

| place | what we found | now |
|---|---|---|
| the gateway's queue, a trial, an outage | dropped once the connection has closed | the same |
| between the pieces of a large write | **No check.** It went on for as long as it had rows, at the pace of an overloaded cluster | It stops at its next piece, unless it cannot overwrite |
| after any saved statement of the same text | **Exempt**, by a rule that was meant for commits | Only a commit's compare-and-set is exempt |
| a link | Pieces and barriers share one ordered lane. A link that stalls is dropped after 6 s, and the new term fences what it held | the same |
| the client's kernel | **Minutes.** A closed socket goes on sending, and the node's keep-alive was Linux's default of two hours | Probes end the connection after 30 s |

We saw the last row on real processes, with a client whose address was taken away after it had sent an `UPDATE`. After a partition of 5 s the old value still landed over the newer one. After 34 s the client got a
reset, and the newer value stayed.

Stopping a large write leaves it in part, which a lost connection has always allowed. Going on would undo a write that was acknowledged, which is worse.

No bound can be zero. The node learns that a client has left only by a message, and the client's next write may be faster than that message. Nothing ties
the two connections together, so to the cluster they are two clients whose writes overlap, and either order is right. PostgreSQL is the same: by default it
does not look at the connection while a statement runs or waits for a lock. A name removes the doubt, since the repeat settles the first try.

We did not build two other ways. A deadline in each piece needs a clock that the gateway and the owner share, or a round trip to learn the owner's. Refusing
a request that arrives together with its connection's end would not be reliable, since TCP sends the end again only after the request is confirmed.

One case has only TCP's own bound. Linux sends no probes while it has bytes that the client has not confirmed, and then gives up after about 15 minutes. The
client must have sent its write without waiting for the last answer, or in the instant in which the partition began. `TCP_USER_TIMEOUT` would cover that, but it also ends a client that
merely does not read, such as a pager.

# A second node for the Java client

## The problem

A [late guest](late-guests.md) holds up no other node, but its own clients waited for its whole pause. The Java client gave a silent node new writes for 750 ms, and moved the unanswered ones after 1.5 s.

## What it gains

In the runs of [late guests](late-guests.md#what-it-gains), the p99 of all writes' acknowledgments while a guest paused was 794 ms with format 8, and 261 now, against 267 with no fault. That includes the paused node's own clients.
The p99 of all results stayed high, at 823 and 744 ms, since the benchmark's subscribers follow on one node. Following on two has a scripted test, and no timed run.

## Choices

Only the first way of each was built.

- **A copy follows silence, and not a late answer.** On 800 nodes an answer takes 200 ms or more with no fault, so a copy after 60 ms would double every write. A node that is quiet for 40 ms is pinged instead, and has stalled if that takes 20 ms more.
- **The wait grows with the usual ping.** In an overload all nodes are slow, and copies would keep the overload going. A ping that takes longer counts only as the present wait, or one pause would hide the next.
- **The connection stays open.** Closing it would end its subscriptions, and the node usually answers again within a second. Both copies have one idempotency key, so the late one changes nothing.
- **A subscriber follows on two nodes, if the cluster has spares.** Moving it on a stall would take a ping every 40 ms on each idle connection, and its new node would fetch the missed versions from every shard, the stalled ones too.
  At first it did so only if asked. But one starved machine in 100 has 1% of the subscribers, which is the whole p99: on 120 nodes a freeze of 3 s left its subscribers 5 s late. Without spares every result waits for every node, so a second stream would gain nothing.
  The second node is on another machine, if the client knows one.
  A node may sum several versions into one. So a stream's version is taken only if that stream has also brought the last rows that were given.
- **A client avoids a node that refuses or lags.** With `prefersFirst`, a refused write went to the same node again for as long as that said it was ready. In two runs of 800 nodes the oldest write's wait grew by a second each second, while the usual number of writes was saved, which fits that.
  A node is now avoided for half a second after a refusal, and after each pong that lacks a version which another node had half a second earlier. If all are avoided, none is.

## What it costs

A connection with unanswered writes is pinged once for each 40 ms of silence, where it was pinged four times a second. That has not been measured on a large cluster.

## What is left among 800 nodes

In a run through a kill of 40 nodes, about 1,300 of two million writes took over 3 s to be acknowledged, and the longest 18.5 s. They came in runs of 20 a second that were all answered at once, so each run was one writer that stayed on one node.
The two longest began 15 and 19 s after the kill, before any node had returned. The traces name no writer. But the generators fit two live nodes of one machine that was 100% busy, whose spares were 5 to 9 s behind at about that time.

So a node can probably answer pings and still hold writes, and no rule above then moves its client. We did not find what held them.
A client could avoid a node on which a write has waited for 1.5 s. That was not built: it would spare under 0.1% of the writes, and would move every client in a stall of the whole cluster, which we could no longer try at that size.

# Live nodes voted out among 1,000 that start

On 40 machines with 25 nodes each, about 180 live nodes were once voted out and came back. The question was whether the protocol does that by itself.

The simulated world of the membership's tests ran 1,000 founders, with one seed. They started at random times within 20 s, and messages took up to 50 ms. It has no engine, and charges nothing for CPU.

| besides | rosters | voted out |
|---|---|---|
| nothing | 2 | 0 |
| 200 of the nodes pause once, for 1 to 2 s | 2 | 0 |
| 200 pause once, for 2.5 to 5 s | not known: it was stopped after six minutes, with its heap of 4 GB in use | |

So neither uneven starts nor pauses under the 2.7 s that such a cluster allows explain it. The likely cause is that cold JVMs, 25 to a machine, stood still for longer, and those are meant to be voted out.

## On real processes

One run had 66 founders with TLS, heaps of 128 MB and no code cache, on four cores of a machine that was busy with other work. That is over five times as many nodes for each core as in the first case. They took 11.6 GB.

| after | what happened |
|---|---|
| 96 s | the nodes had their cluster's id |
| 382 s | roster 2 had all 66. By then they had logged about 3,700 stalls of their own, with a median of 1.1 s and a longest of 12 s |
| 458 s | roster 3 voted out 14 |
| 513 s | roster 4 had 22 down. The run was then stopped, with the cluster not yet whole |

The logs name eight of the 14. In the 80 s before, seven of those had logged that they did not run for 3.5 to 8.7 s, where such a cluster allows 1.8 s. The eighth's longest stall was 1.3 s. The median of all nodes' longest was 2.7 s.

So the cause is still in the code, and it is the one that was guessed: a node that gets no CPU cannot be told from one that is paused, and the busiest time is just after the roster that opens all shards.
Nothing was changed then. A longer wait after a start would leave a node that really fails then in its shards for as long, and no wait would have covered these stalls. The same density as in the first case was not run, nor more nodes.

## With `SIGSTOP`

Three to five founders were paused at random for up to 10 s at a time. In 24 of 25 runs the cluster was whole within 14 s of the last pause, though in 5 of them a member had been down. The other run found [a real stall](bugs/founding-names-a-minority.md).
Three runs in which every node stood still for about two thirds of the time, in short pauses that never ended, were whole after 43 to 99 s.

## A grace for the start

Later, 81 founders on 29 cores, with a code cache, voted two of their own out 3 s after the roster that opened the shards. So it takes no extreme density.

| way | outcome |
|---|---|
| A longer wait for any process that is new | A node that returns to a serving cluster and hangs would hold everyone up for that long |
| **A longer wait by any process that is new, until its cluster is calm** | Chosen, past 64 members. It needs no message, and only a start of nearly all nodes makes all of a node's observers patient |
| Calm as 10 s with no late ping | Failed in the simulated world. One node of 70 happened to see no stall among its dozen peers, and one lasting complaint is enough to vote a node out |
| Calm also needs news of every member, and must last as long as the trouble did | Chosen. Pongs already carry that news |

`LargeStartTest` pauses a third of 70 nodes for up to 9 s, four times over, after a founding and after a cold start. Nobody is voted out.
The price is the one named above: a node that hangs or loses power during the start is voted out 20 to 30 s later. A killed one is not, since its port refuses.

The run of 66 founders on four busy cores was then repeated, with heaps of 96 MB, one shard each and only the first compiler. They logged 2,043 stalls, of which 289 were over the 1.8 s that such a cluster allows, and the longest 10.8 s.
All were ready after 201 s, and nobody was voted out. 1,000 were not run.

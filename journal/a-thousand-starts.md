# Live nodes voted out among 1,000 that start

On 40 machines with 25 nodes each, about 180 live nodes were once voted out and came back. The question was whether the protocol does that by itself.

The simulated world of the membership's tests ran 1,000 founders, with one seed. They started at random times within 20 s, and messages took up to 50 ms. It has no engine, and charges nothing for CPU.

| besides | rosters | voted out |
|---|---|---|
| nothing | 2 | 0 |
| 200 of the nodes pause once, for 1 to 2 s | 2 | 0 |
| 200 pause once, for 2.5 to 5 s | not known: it was stopped after six minutes, with its heap of 4 GB in use | |

So neither uneven starts nor pauses under the 2.7 s that such a cluster allows explain it. The likely cause is that cold JVMs, 25 to a machine, stood still for longer, and those are meant to be voted out. That was not shown, and nothing was changed.

# Compiling on many nodes at once

## The problem

On 120 and on 800 real nodes the compilers took 13 to 40% of a node's CPU, minutes after the start. All nodes of a machine compile the same code at the same time. [An earlier try](slow-machines.md#what-an-epochs-cpu-goes-to) had changed only thresholds and priorities.

## What is compiled

We expected code that is compiled again and again, and found none. In 220 s one node optimised 4,178 methods in 5,076 compilations, and no method of Dunlin's more than 7 times. Nothing is generated for a view.
The code is just wide and flat. Much of it runs 10 to 100 times a second, so it reaches the compiler's threshold only after minutes.

`machine.sh` had the code cache off because a JVM that starts with a flight recording refuses it. The recording now starts later.

## Options

Each comparison is of the spares of one cluster, which do about the same work at the same time, on four cores of a busy machine with TLS. Each was run once.
Figures are ms of CPU a second. The compilers' are the mean of the first 100 s under load, and the others are of the last 20 s.

Nine nodes with 1,000 views, at 12,000 events/s. The first row with the cache probably became an owner, after a hand-over.

| | compilers | event loop | worker |
|---|---|---|---|
| no cache | 138 | 75 | 57 |
| the code cache | 125 | 112 | 60 |
| the cache, and no optimising compiler | 3 | 107 | 91 |
| the cache, and that compiler only for the code that works on rows | 51 | 107 | 66 |
| the cache, with less inlining and fewer passes over loops | 47 | 86 | 58 |

Nine nodes with 600 views, at 9,000 events/s, with no cache:

| | compilers | event loop | worker |
|---|---|---|---|
| fewer passes over loops | 94 | 73 | 42 |
| `FreqInlineSize=70`, `InlineSmallCode=500` and a depth of 4 | 47 | 73 | 44 |
| those two sizes at the usual depth, with fewer passes | 47 | 73 | 47 |
| all of these, and three more phases off | 41 | 79 | 47 |

Three nodes with 3,000 views, at 12,000 events/s on one shard:

| | compilers | event loop | worker |
|---|---|---|---|
| the defaults | 65 | 79 | 147 |
| those two sizes | 44 | 82 | 152 |

## The choice

The two sizes are what matters. They cost the workers 3 to 5% for as long as a node runs, to save some 10 to 15 CPU-seconds once, so they stay off. We did not time them at five nodes' highest rate.
The cache shortens the start, but saved little under load. Its rehearsal lasts 20 s and has no spares, so most of this code is not hot there.

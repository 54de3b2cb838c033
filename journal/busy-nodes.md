# Busy is not dead

**Problem.** Twice, a healthy node was voted out while a benchmark loaded its history under 3,000 queries. The collector's pauses were short, so we
suspected the heap warmer. But the node's trace of long tasks showed the hub in four tasks of 526, 230, 530 and 327 ms just before the vote. Under such a load,
the hub's long tasks fold, split and encode parcels. A ping had a connection of its own, but was read by the hub, and its answer left at the end of the hub's turn.
So the last two tasks used up nearly all of the 900 ms that an observer waits.

## How load could evict a node

| way | now |
|---|---|
| A ping waits for long tasks of the hub: a large epoch, or a change of many views | Membership, its sockets and its disk's answers are on the sentry's thread |
| A sync's answer waits for the hub, so the disk seems slow (8 of over 250 ms) or stuck (2 s). A pause did the same | That watch's clock stops while the hub's tick is overdue |
| A busy hub reads no pongs, so the node thinks itself cut off | The sentry reads them |
| Pings queue behind data on a link | They never did: they have a lane |
| A data link is closed for being too full, or for 5 s without a confirmation | Unchanged. That renews the roster, and only about nine breaks in quick succession evict one end |
| One task holds a worker for 60 s | Unchanged |
| The disk itself is saturated | Unchanged. Nobody goes if over a quarter of the members say so |
| The collector stops all threads for 900 ms | Unchanged: nobody can tell it from any other pause. The node now logs it |
| Placement runs long on the sentry, in a very large cluster | Unchanged |

## Options

| option | |
|---|---|
| wait longer | Every real pause would cost as much more. Not built |
| cut the hub's tasks into slices | Good for latency, but it mends only the tasks that we know of. Not built |
| a stand-in that says "busy" for a late hub | It needs new connections just when the node is overloaded, and tests one direction only. Not built |
| membership on its own thread | Built. The engine already took rosters through a queue, so only "am I in touch" needed an answer at once. That is published as a deadline |

A paused process is found as soon as before. The price is that a hub which hangs alone is found after about 6 s, and not 1 s.

Four nodes of 4 workers and 2 GB were held to 4 cores together, on a shared machine, and loaded 600,000 payments with `dunlin bench --set full`. There was one run of each build.

| build | evictions | new rosters in all | loading took |
|---|---|---|---|
| before | 2 | at least 7 | 37 s |
| after | 0 | 0 | 24 s |

## The heap

The warmer used to start once 256 MB of the heap was in use, garbage included, and then warmed all that was committed. With the sizes of a 64 GB machine, a node that
had only just started counted 525 MB, so it warmed while idle. It now starts only after 3 s of allocating at 32 MB/s or more.

A heap that grows puts all new objects in untouched memory, and warming it then is too late. So the heap now has its full size from the start. New objects keep to its top
quarter, and old ones rise from the bottom. The warmer backs that quarter, and a sixteenth of the heap above the old objects. Smaller steps of growth would only spread the stalls, and were not built.

An idle node of three held 260 MB with the sizes of a 16 GB machine, against 243 MB before, and 355 MB with those of 64 GB. That misses the goal of 200 MB.
The effect on latency, and on a restart, has not been measured between machines.

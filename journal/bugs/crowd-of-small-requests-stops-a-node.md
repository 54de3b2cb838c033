# A crowd of requests of under 1 MiB each stops a node

**Found by** a fixer (a model), who tried a line of the README that was known only from the sums.

**How it showed.** On heaps of 256 MB, 240 clients sent one node the same request at once. Five such crowds ended it with an `OutOfMemoryError`, and a sixth left 175 MB in use.

**Cause.** The README blamed the rule that lets a request of up to 1 MiB pass the joint limit. Heap dumps showed something else: memory that no limit counted.

| each client | what was not counted | now |
|---|---|---|
| reads 900 kB over HTTP | A finished answer, until its session had a turn | It is counted as it comes, and dropped with `53200` if there is no room |
| selects 20 times `length(repeat('x', 900000))` | Constants that the binder has computed | They count until the next statement |
| selects a text of 900 kB, and does not read it | The encoded message. Over HTTP, a buffer that stayed as large as its longest value | The first counts while it waits, and the second is let go |
| sends 1.4 MB of statements behind a subscription | Messages that were read ahead | They count until they are taken |
| the same, beside 240 over HTTP | 256 KiB of unread bytes for each connection | All connections share a sixteenth of the heap, and past that each has 16 KiB |
| sends a statement of 900 kB that fails, and stays idle | That message, in a variable of the session's loop | No frame holds it |

**Tests.** `CountedMemoryTest`, `UnreadInputTest` and `JsonTest`, each case of which was seen to fail without its fix. All six crowds were run again, and the node lived. After the last, 29 MB were in use.

A test of a whole crowd was written and left out: it passed once on a build that such a crowd had ended.

**Cost.** In such a crowd more requests get `53200`. A statement's constants count beside its result, so the largest result that is made of constants alone is half as large.

**Left.** Each connection still has up to about 200 kB of buffers that are not counted. With 480 connections and the sessions' share full, 175 MB were in use, so full caches beside them might not fit. That was not tried.

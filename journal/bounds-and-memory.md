# A budget for memory

## The problem

State that outgrew the heap killed its node, and then each heir and each restart, since the input was already saved. Several queues had
no bound, and others had one in megabytes that took no notice of the heap: each shard could keep 64 MB for subscribers, on a node with 14
shards and 256 MB.

## Count the state, or measure the heap

| way | |
|---|---|
| the heap after a collection | Sees everything. But under G1 it includes old garbage, which reaches 85% of the heap in ordinary running. Only a full collection gives the truth, and that stops the node, and so the cluster. It also falls late after a `DROP`, and means nothing in the simulator. As the main rule, only argued |
| the containers' own counts | Cheap, known for each shard, and at once right after a `DROP`. Misses whatever nobody counts. Built |

Both are used: the counts decide, and the heap is a last defence that acts only at 90%, where G1 is about to make a full collection anyway.
It earned its place in the first trial, where it caught a subscriber that did not read, whose own limit was still 64 MB.

Each owner puts what it is short of in the word of each epoch, as it did for its disk, so there is no new message. A gateway cannot tell a
new row from a replaced one, and even a replacement may add a group to a view. So all writes but deletes are refused. Judging at the shard
would be finer, but a refusal must come before the log, and must hold for all of a statement's shards.

There are two shortages because they clear in different ways. State needs deletes. Recent changes need time, and deletes make more of them.

## What the trials changed

Five nodes of 256 MB, with 11 views, were filled by `COPY` until refused. One was then killed, and 60,000 rows at a time were deleted.

| first guess | what happened | now |
|---|---|---|
| state may take 55% of the whole heap | The heirs held 159 MB. An idle node takes about 25 MB more, and in one of two runs the deletes killed all four | 64 MB are set aside first, compaction scales with the heap, and a full node keeps half as many recent changes |
| the count is up to date | It passed the limit by up to a tenth. Operators put off input for as long as its version is readable | From three quarters of the budget, versions are readable for 0.5 s. It still passes by what one `COPY` adds |
| deletes lower the count | With three quarters of the rows deleted, scattered over all pages, writes were still refused | Free slots of pages and indexes count as room. They are room only for the same store, which is left to the watch on the heap |
| a full heap should refuse all but tiny answers | `DELETE` could not read the keys to delete | An eighth of the usual limit passes |

After that no node died in three runs. In the two where I looked, the most in use after a full collection was 188 MB.

## Refusing early

`dunlin overload` on three nodes of one core and 512 MB, for 60 s at three times the sustained rate. The machine's 32 cores were shared with other work, at a load of 14 in the
first run and 39 in the second. One run each.

| a write that finds no room | sustained rows/s | saved, of that | p99 from sending to result, worst 10 s | full collections on a node |
|---|---|---|---|---|
| waits 1 s, and is refused (30c63d9) | 850,000 | 78% | 2.4 s | 40 to 44 |
| the same, but once one was refused, the queue is kept to 0.1 s | 800,000 | 94% | 1.5 s | 5 to 7 |

Two thirds of the writes were decoded, split and held for a second only to be refused, and lived long enough to reach the old generation.
A short queue at all times would refuse writes in every pause of a few hundred milliseconds, so it starts only after a write has waited in vain.

## Sending again

After a failover, shards send their kept parcels in turns, and now wait between turns while the links are congested. Pacing by the heir's
progress would bound its memory too. I only argued that: the heir gets no more than its shards' part of what was kept, which is bounded now.

## Overload on nine machines

On nine machines of 2 cores the same command saved 99% to 145% of the sustained rate, but results took 1.7 to 2.9 s at p99 (8196aab). The bound on rows grew on
any epoch under 0.6 s and shrank only past 1.2 s, so lucky epochs raised it until it overshot, again and again. Now, for 30 s after a halving, it moves by a
quarter of the step, and also down between those two times. That gave 110% to 133%, and 0.9 to 1.2 s. One run each, and other changes lie between the two builds. I kept the
quick growth at other times, since a failover needs a high bound to refuse nothing.

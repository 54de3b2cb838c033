# Splitting shards

## The problem

The number of shards was fixed at the founding, at 40 or more, so a cluster could grow only until each node owned one. Three things
tied a shard to its range: stored rows with no hash, write pieces numbered by shard, and a log and checkpoints under one shard's name.

## How a half gets its start

Only the last way was built. The others were argued.

| way | why not, or why |
|---|---|
| Seal the shard at a safe cut, and start two empty logs | Writes wait from the cut until it is safe and a roster has followed |
| Cut pieces by halves for a while, and fork once such a cut is safe | The roster must then carry that cut, since a cold start can forget that it was safe |
| Let each half replay with the whole shard's tables | Twice the memory, and it must know the epoch of the fork after any crash |
| **Fork at any moment, and filter by hash** | No new recovery path, and no state in which a fault needs special care |

[The architecture](../docs/internals/membership.md#splits) has the rule that makes a fork safe. The log's manifest and the checkpoints' file
counts let both halves share the old bytes, so the fork itself copies nothing. Shards double as a whole, so at rest all are equal, and a
count of shards is a load.

## What it cost

**Writes are judged key by key.** A half cannot know that a row of the other half failed. So every statement of several rows that may be
rejected now gets a trial, even on one shard. One that loses a race saves its other keys, and gets `40003` on every repeat. Any other
SQLSTATE would say that none of it is saved, so that stays.

**Rows of a view with no aggregate on top now travel to their hash.** They used to stay where they were made, with no hash to split by. That is
one more exchange. Four pairs of 30 s runs compared `9e5b28c` with its parent: 3,000 queries, 3 nodes of 2 cores, 100,000 cards, 10,000
events/s, on a machine whose load was about twice its 32 cores.

| | events per CPU-second | p50 from revision to result, ms | p99, ms |
|---|---|---|---|
| rows stay | 3,033 to 3,343 | 38, 40, 53, 36 | 129, 133, 183, 106 |
| rows travel | 3,008 to 3,436 | 54, 49, 59, 47 | 173, 161, 201, 151 |

CPU time did not change, but every pair was slower, by 18 to 45 ms at p99. It was not measured on a quiet machine. Sending subscribers
their changes from the stage that makes them, and routing only the stored copy, should win that back. It is not built.

## Why growing stalled

A jump from 3 to 20 nodes had stopped writes for 5 s, and I first blamed the 17 new JVMs. On 32 shared cores there was no stall at all. On a
starved machine, the logs showed a roster every 0.55 s, while a new owner needed longer than that to replay. Each roster cut short the
recovery from the last. Now a node reports a warm shard only after a cut has become safe under the present roster, and as long again has passed.

Each row is one run of `dunlin bench --connect` with the core set and 200,000 cards, through 3 -> 20 -> 5 nodes of 2 cores, on one busy machine.
All had right answers and no refusal. All ended with 96 shards, and the busiest node at 1.04 times the mean, both at 20 nodes and at 5.

| code | cores for all processes | events/s | longest gap in acknowledgments | worst freshness | growing took |
|---|---|---|---|---|---|
| before the wait | 32, shared | 30,000 | 0.4 s | 0.7 s | about 18 s |
| before the wait (`b8f4e64`) | 8, shared | 20,000 | 7.6 s | 15.3 s | about 37 s |
| with it (`74b8888`) | 8, shared | 20,000 | 1.3 s | 4.3 s | about 47 s |

Before the wait, a run at 100,000 events/s and 1 million cards, with the machine's load near 100, refused 4.6% of its inputs. It was not repeated.
In the simulator, 3 nodes grew to 200 in 31 rosters, and ended with 3 or 4 of 768 shards each.

## Forgetting producers

Bounded memory cannot tell every new name from every forgotten one. A filter of fixed size would refuse more and more new producers. So a
shard keeps each producer's highest forgotten sequence, and past a limit only a floor. A name that carries a version escapes the floor, since
it cannot have been used before that version. Nodes differ in memory, and a half in its rows, so forgetting is a logged record.

## What the tests found

The first sweep found that a half answered an inherited piece under the whole shard's ticket, with only its own rows. Bugs were then planted,
for 100 seeds each: no filter in the replay failed 51, history given twice 23, and notices passed on by both halves 2. Keeping a split shard's
answer to a question was not caught. A repeat that ignores where the first piece ended fails `SplitCasesTest`.

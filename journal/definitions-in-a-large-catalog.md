# What a definition costs among many views

## The problem

Every node applies each definition on its event loop, and much of that walked the whole catalog. Among 10,000 views, five changes a second took a rule's p99 from 64 to 438 ms.

We had expected the copies of the catalog's maps to lead. With views that an ordinary user owns, a profile of the event loop showed otherwise:

| part of the loop's samples | what it did |
|---|---|
| 33% | worked out, for every relation with an owner, whether the change had opened a way to it |
| 9% | listed every view's inputs, three times for each `DROP` |
| 8% | searched all relations for staging tables, in every epoch and not only at a definition |
| 7% | listed the relations again for each small step that makes a new catalog |
| 5% | compared all names |

## Options

| option | why not, or why |
|---|---|
| Persistent maps with an index of readers, and every consumer driven by the change. Argued, not built | It is the only way to a constant cost. But about twenty classes walk the catalog, and the shards' plans of expiry walk all operators too |
| Plan on another thread. Argued, not built | The next epoch needs the plan, so only lookups of the latest version would gain |
| **Find the change cheaply, and look closely only at that. Chosen** | `CatalogChange` compares references in two lists. Versions of the catalog share their lists until a relation changes |

The results must be the same as before, since a start replays old definitions. So each shortcut only leaves out relations for which the old code did nothing.

## Measured

`bench/neighbours/definitions.py --views 10000 --as-analyst` ran on three nodes and four busy cores, at 1,000 payments a second. Each row is one run.

| | a change, p50 ms | the longest | rule's p99 with no changes | with five a second |
|---|---|---|---|---|
| before | 212 | 415 | 64 | 438 |
| now | 146 | 283 | 65 | 192 |

## Persistent maps

The profile was then flat: a dozen walks took 3 to 10% each. So we built the first option after all, at far less cost than we had feared, since nearly every walk asks one of two questions.

- *What has changed?* `Catalog.changeSince` compares two tries, and skips all that they share.
- *What reads this?* `Catalog.possibleReaders` follows an index of names and ids. A walker runs its old loop over that short list, which is in the catalog's order. So a replay gives the same results and the same errors.

The plan's `IntTrie` could already compare versions, so the catalog, the rights and the signatures use it too. PCollections was the other choice, and cannot do that.
The digest of the relations is now a sum that each change updates. On the workers, `RetractedReaders` follows the plan's changes, where each new plan had looked at all of a table's readers.

Both builds ran `definitions.py --as-analyst` once, on three nodes and four busy cores, at 1,000 payments a second. The samples are of all three event loops, during 56 changes.

| | views | a change, p50 ms | the longest | samples in applying definitions |
|---|---|---|---|---|
| before | 300 | 52 | 81 | |
| before | 10,000 | 85 | 182 | 913 |
| now | 300 | 33 | 117 | |
| now | 30,000 | 45 | 206 | 52 |

**That did not bring a view live any sooner under load.** Four nodes of four cores on a quiet machine had the 3,000 unlike views, 50,000 events/s and five changes a second, three times for each build. All answers were right.

| | create to live, p50 s | replace to live, p50 s | changes skipped, of about 105 | inputs refused |
|---|---|---|---|---|
| before | 15.2, 1.9, 2.4 | 7.0, 3.0, 4.0 | 61, 7, 9 | 8.8%, none, none |
| now | 1.8, 2.7, 2.6 | 2.6, 4.3, 3.0 | 7, 14, 3 | none |
| at 3f3410d6b, once | 2.0 | 2.6 | 5 | none |

The goal of 1 s is missed. The history grew to 1.8 million payments in these runs, and we take the time to be that of the builds' steps. We did not profile it.

## Larger steps in a crowd, which gained nothing certain

We logged each step of the pacer. With five changes a second some build joins at nearly every step, and each join caps the next step at 16,384 rows. Such a step took 10 to 70 ms of CPU, and came every 300 to 500 ms. So a table of 110,000 rows on a shard took seven steps or more.
In a profile, 7% of the workers' time went into indexing conditions for new plans, and most of the rest into the operators.

We raised that cap eight times: first for all builds, and then only where the new readers' expressions are sure to be cheap (eb0048568), which was so at 15 of 36 joins.
Each row is one run with the 3,000 unlike views, 300,000 payments of history and 1,000 events/s, on three nodes that shared four busy cores. All answers were right.

| | create to live, p50 s | replace to live | changes skipped, of about 103 | results' p99, ms |
|---|---|---|---|---|
| as it is | 3.2 | 3.4 | 27 | 622 |
| as it is, again | 1.8 | 2.0 | 2 | 447 |
| eight times, for all | 1.2 | 1.4 | 0 | 353 |
| eight times, for cheap builds | 1.7 | 2.3 | 33 | 1,008 |
| the same, again | 1.9 | 2.0 | 2 | 860 |

The first and third rows looked like a clear gain, until the second showed how much the same build varies. At the goal's 50,000 events/s, with four new nodes and the generator on 16 cores, the larger cap for all gave 6.3 s, and 8.1 s with twice the budget for a step. The run to compare those with was starved by its host.
**So the cap stays, and the goal of 1 s is still missed.** With only 100 views at 3,000 events/s, a view was live in 0.4 s at p50. The time is mostly the count of steps times the length of epochs, and 3,000 unlike views make the epochs long.

## Off the event loop

Only a node that had never had a catalog planned on another thread. One that had fallen behind did so on its event loop, and on real machines [such nodes were voted out](slow-machines.md). So did every node that made a catalog snapshot.

`Planning` now gives a worker a draft of the history, and the event loop takes that over when it is whole. To the rest of the node the barrier has just come later, so no protocol changes. Control records of under 4 KiB stay on the loop, since they take less than the way there and back.
The draft shares the state machine, which is far too large to copy. So it cannot be dropped, and a roster that gives up inputs waits for it. Three of four simulator seeds plan every control record in this way.

## What is left

**Writes still wait while a definition is planned,** since it governs the next epoch. A view of 38,000 conditions takes 0.6 s of CPU on each node, half of it to compile its expressions.
To plan it while epochs go on would need a second planner with the same state, or definitions that govern from a later, agreed epoch. Neither was built.

A definition still looks at every comment, and under a `max_views` at every view that has an owner. A change of users or schemas looks at all views. Workers index all of a table's conditions again for each new plan.

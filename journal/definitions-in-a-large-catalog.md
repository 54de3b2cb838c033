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

## What is left

**A definition's cost still grows with the catalog, and it is still planned on the event loop.** The profile is now flat: a dozen walks take 3 to 10% each. Among them are `CatalogDigest`, `Access.keeping`, `CatalogWeight`, `VersionClock`, `ViewWindows` and the copy of the maps.
Under a retention, `ExpiringOperators` also takes a third of the workers' time while views change.

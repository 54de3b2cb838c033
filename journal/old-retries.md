# Retries and clients of old releases get a refusal

**The problem.** Several hundred lines tried to give the retries of earlier releases their first answers, from records that kept too little. Each guess bred a rarer wrong answer:
a backup of format 7 hid a swap of two columns' names, and a Java client with no stamp filled another column after a restore. Every upgrade already says to let retries finish first.

**The rule.** What an old release did not record is not guessed. The request is refused, and nothing of it is applied again.

| request | gets | what went |
|---|---|---|
| A repeat that returns rows, under a key from before format 8 | `40003`, "the write is saved" | the guesses of `FirstReturning` from former names and functions' numbers |
| A transaction under a key that format 5 registered | `72000`, at its first write | `Format5Transaction`, which ran it and compared its counts |
| A Java client with no stamp | `0A000` | `TableAliases`, and the request for causes |

**Tests.** `FailedRepeatsTest.oneFromFormat7ReturnsNoRows`, `Format7Test`, `UnboundRepeatsTest.norIsOneThatFormat5HasSaved` and `RestoredClientTest`. `test_refused_debezium_sources_stall.py` upgrades sources of the real 0.6 and 0.7.

## What stays, and why

`Format4Names`, with `Format4Posts` and `Question.OldUses`, gives no old answer. It is the refusal of format 4's keys. That format registered no key, so only the shards of a write's rows know it, and under another spelling than its repeat has today.
These simpler refusals were weighed by reading, and none was built:

| option | why not |
|---|---|
| Refuse every key with no date in a cluster from format 4 | Format 5 did not note that origin, so it would take all clusters from either. Their programs, which work today, would stop for good |
| Refuse sequences up to the highest old one | The same for each new producer, which starts at 1 |
| Refuse new keys for a day after the upgrade | It stops those programs for a day, and a later retry in a transaction counts twice |
| Forget old outcomes at the upgrade, and ask only for traces | Named writes wait for that sweep, and a backup can bring such outcomes back. All shards must still be asked |

`UserFunctions.checkHasNoRival` stays for the same reason. Without it, a call of a function of format 7 that has a built-in one's name gives [the built-in one's value](bugs/built-in-function-replaces-a-users.md), with no error.
To refuse every call of such a name would be shorter, but would stop `lower(text)` in a cluster that has its own `lower(int)`, which works under 0.8.

So both were looked at twice, and both serve stored data rather than old programs: the outcomes and traces that format 4 left in shards and backups, and functions in the catalog. Each is already a plain refusal. They can go when those formats need no longer open.

## Where the readers are

One package for all readers of old formats would have to be imported by the lowest modules and import the highest. So a module has its own package `legacy` for those that need only public classes.
The other readers stay beside the code that they extend, and [the formats](../docs/internals/formats.md#readers-of-old-formats) list them. They work on their packages' private classes, such as a checkpoint's deltas and the node's disks. A move would make those public, and tie the two packages in a cycle.

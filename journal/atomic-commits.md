# Commits that are whole

Each shard used to decide its piece of a commit alone, and no record said that the whole had happened. A conflict in the second table, a full disk or a kill left the rest unsaved.

## Options

| design | verdict |
|---|---|
| Try and claim every table in memory, then save them in a safe order | A kill or a failover still splits it. It is kept only for commits that do not fit in an epoch |
| A commit record that other nodes finish | Needs stored locks, which every write, split and replay must respect. Not built |
| Claim keys at the trial, log the pieces, and let the barrier count them | One sync fewer. But plain writes would have to wait for claims that are in no log, so a replay could order them otherwise. Not built |
| **The barrier decides** | Built |

## How it works

1. The write is tried, with no trace, as before.
2. Its shards promise to keep an epoch open, and the gateway takes the highest.
3. Each logs its pieces as `Prepare`s in that epoch, judges them, and changes nothing. It answers with the outcome that each would have.
4. If all have passed, one shard logs a `Decide`, which travels with the barrier.
5. A shard that has `Prepare`s closes that epoch only after its barrier, and applies those of the winners. The gateway reads the same barrier, and answers its client.

Nothing is recovered after a fault. The barrier is made from the logs, so a new owner, a shadow and both halves of a split come to the same list.

## What needed care

- **Races.** Refusing the second `Prepare` of a key lets two writes each win one shard, and both start over, for ever. So a shard only names the rivals, and the barrier picks the oldest. One always wins.
- **What waits.** Between a `Prepare` and the close, its table must not change. Later pieces of that table or name wait on the worker, and so do ticks and forgetting, which could make a row too old or a name forgotten.
  That follows from the log alone. Holding only the contested keys would have made it follow from verdicts, which differ between a shard and its halves. Writes to other tables do not wait.
- **Trials.** The client is answered at the barrier, before every shard has applied the commit. So a trial waits until its shard has got to the epoch that was open when it came.
- **A promise must move.** A shard that has promised epoch e - 1 must close that before any shard can work on e.

## Names

A named transaction claims its name on the name's home shard at its first write, and saves a receipt there as one more `Prepare`. The receipt passes only for the latest claim.
So an earlier try has been committed, with its answers, or never will be.

A commit that is too large for an epoch could not be finished by running its statements again: `INSERT ... SELECT` then reads what the first try has half moved. Comparing a hash of the rows would only have let such a repeat fail clearly.
So the later parts are stored under names of their own before the first is saved. The store of outcomes is swept by counts of rows, so long outcomes are now cut into rows of 4 KiB.

## What the first form got wrong

| mistake | see |
|---|---|
| It dropped all claims of keys, though a commit in parts needs some | [a small write splits a large commit](bugs/small-write-splits-a-large-commit.md) |
| It prepared a shard's pieces one by one, against a fixed time | [a large commit never ends](bugs/large-commit-never-ends-on-a-slow-disk.md) |
| It left a transaction's definitions to a second step | [rows that move to a new table](bugs/rows-moved-to-a-new-table-are-lost.md) |

## Costs

One client on three nodes that share four cores, on a machine with a load of over 100. Each figure is the median of one run, and the builds took turns. So only the large differences mean anything.

| | 89464723 | 6b4049dd |
|---|---|---|
| `INSERT` of one row | 14, 19 ms | 17, 14 ms |
| `UPDATE` of one row, which now has a trial | 14, 15 ms | 22, 19 ms |
| `INSERT` of 100 rows | 19, 16 ms | 26, 23 ms |
| `COMMIT` of two tables | 32, 31 ms | 18, 19 ms |
| `COPY` of 200,000 rows | 467, 687 ms | 873, 525 ms |

Writes of several rows that share a key now take an epoch each. A tester's 24 clients, each sending five overlapping rows at a time, made 585 to 963 batches in 8 s, where they had made 1,712 to 5,739.
While an attempt holds an epoch open, writes to shards that have closed it wait too. The Java client's puts take no step more, unless their table has far wider rows or held keys. Their rate was not measured.

## What is left

A write over the size was still saved in several versions, and a fault could stop it between them. [Staged writes](staged-writes.md) have since replaced its parts, their copies and their holds.

## Tests

`Bank` in the simulator sends racing commits across two tables, statements of two rows and plain updates, under every fault. Every version that is read must total zero, and the final balances must be those of the acknowledged transfers.
With the shards naming no rivals, five of six seeds failed. A third of the usual writers' writes take this path too. `CommitTest` and `LargeWritesTest` cover SQL.

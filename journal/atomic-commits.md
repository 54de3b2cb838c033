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

## Tests

`Bank` in the simulator sends racing commits across two tables, statements of two rows and plain updates, under every fault. Every version that is read must total zero, and the final balances must be those of the acknowledged transfers.
A third of the usual writers' writes take this path too. `CommitTest` and `LargeWritesTest` cover SQL.

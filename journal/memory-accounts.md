# One tree of memory accounts

## The problem

A review counted 37 classes of limits. Those on the heap each had a counter of their own, and took their fraction from `Memory`, from a constant beside them, or from the JVM. Two flat totals tied some of them together.
Nobody could say what a full heap held: a spare once [stood still in a full collection](true-size.md), and we never learned why.

## Options

| option | why not, or why |
|---|---|
| One allocator that every use asks, with one rule for refusing. Argued, not built | The rules differ for good reasons. A write waits, a query fails, a subscriber is cut off, and a cache shrinks |
| Accounts by role, as for CPU. Argued, not built | Most of the heap is shared work, such as recent changes and caches |
| **One tree that only counts, and one table of its limits. Chosen** | Each user keeps its own rule, and asks its account what is held and whether the accounts above have room |

`MemoryUse` is that table, and `MemoryAccount` the one counter. They replace `RequestMemory` with its two kinds of account, five limits in `Memory`, and the fractions in `Workers`, `ClientMemory`, `CatalogWeight`, `SourceBudget` and `SinkBudget`.
Every limit has its old value, so this gains no speed and no room. Each account is now a metric.

The caches, which are the largest use, later got an account in place of `CacheBudget`'s own counter. It is a second root, since they take what the others leave. So did the messages that wait for a roster, which now count towards the joint limit.

## One pacer

Builds and overdue expiry share `StepBudget`, which says what a step may cost. Each still has its own rule for the next step's size: a build's follows the cost in proportion, up to four times, and expiry's grows by half or halves.
We gave expiry the builds' rule (edf2ae79c), and drove both real classes with 200 seeds of 100 steps. A unit of size cost 20 ms, with 30% noise, and a step might add 110 ms.

| expiry's rule | mean size | steps over their allowance | p99 of the added time, ms |
|---|---|---|---|
| its own | 4.2 | 27% | 265 |
| the builds' | 6.7 | 51% | 461 |

Those are with a step proposed before the last has finished, as expiry's must be. Without that lag the p99 was 215 against 292. A build waits for each step's cost, so it can afford the quicker rule, and with the slower one it would need 15 steps to grow from 32 rows to 16,384.
**So the two rules stay apart.** The slices of a retention scan and the moves of a large write are sized by bytes, and were not tried.

## What is left

`StatementMemory`, `ClientMemory` and `FilterMemory` are still classes, as rules over their accounts. Exchange messages, Kafka's fetched records, clients' unread input, and the limits on one view or one pass have no account.
The accounts of recent changes and of links are measured once an epoch, and `ResourcePressure` and `LinkBudget` still keep the counts that they act on.

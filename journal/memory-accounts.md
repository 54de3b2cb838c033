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

## What is left

`StatementMemory`, `ClientMemory` and `FilterMemory` are still classes, as rules over their accounts. Caches, exchange messages, Kafka's fetched records, and the limits on one view or one pass have no account.
The accounts of recent changes and of links are measured once an epoch, and `ResourcePressure` and `LinkBudget` still keep the counts that they act on.

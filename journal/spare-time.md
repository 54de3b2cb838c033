# Long work in the time that the stream leaves

## The problem

On [seven real machines](true-size.md#on-seven-real-machines), every build, the slow query and a cold start got writes refused. Long work had five brakes: a rule for scans on late shards, a gap of a second between steps while most shards were short of CPU, the lengths of builds' steps, those of overdue expiry, and the threads' priorities.

Long work comes in two kinds. Some runs on threads of its own, and may stop at any time. The rest is logged as steps, which every replica must apply inside an epoch. Each kind now has one rule.

## Work on its own threads

| option | |
|---|---|
| `SCHED_IDLE`, or a niceness of 19 | It is the rule that we want, in one line. But a thread that loses its core in the middle of Java code holds up every collection until it runs again. Only argued |
| Wait while the shard is two epochs late | The old rule. It acts once results are already 400 ms late, and covered neither builds nor expiry |
| **Run while some core has no worker to run** | It measures nothing, so it cannot feed on itself. After 18 ms of waiting, one task gets 2 ms |

Expiry's passes used to share the thread that encodes checkpoints, and now follow this rule too.

Merges keep their own pace. They took 2 to 11% of a real node's CPU time, at a fifth of a worker's weight, and the rules that protect a full disk rest on that pace.

The optimizing compiler had the event loop's priority, and so twice a worker's weight. It took 54% of a core in the first 20 s under load, and still 17 to 30% after two minutes. It now has half a worker's weight. We did not time that change by itself.

## Steps

A trace of each step showed two faults, which the simulator's tests had not.

- **The yardstick moved.** A step's cost was its epoch's time less that of the epoch before. But that epoch waits for the step too. Within five seconds the "ordinary" time had risen from 100 to 900 ms, and steps to 8 million rows and 2 s. The gap of a second had hidden this on busy machines, at the price of starving builds there: an aggregate took 48 s on a core that was half idle.
- **A selective build closed 30 to 50 epochs a second.** A step that found little read ahead wanted almost no rows, and the next was bounded by 32 times that. Those epochs kept the worker busy, so nothing was read ahead. One filter took 42 s.

`StepBudget` therefore compares with the epochs from before the work began. A lasting change of load would then starve a build, so a step always gets an eighth of its allowance in CPU time, and the yardstick is learnt again while steps are at their smallest.
Steps come no more often than live epochs, and may be three times as long while nobody writes.

We first bounded the rows that a step reads by itself to a quarter, since some steps took five times as long as others. That slowed builds among distant nodes, and we took it out. Those steps are probably the ones that meet the collector's marking, which took up to 19% of the core during a build.

## Measured

Three nodes, each pinned to one core, kept one shard of 49.6 million payments (`--share 0.35`) with 3,000 views, at the full 5,625 events/s. A script dropped each node's older files from the page cache whenever it had read or written 500 MB.
Each column is **one run, on a busy machine, with unchecked answers**, about a minute after a cold start. The last three columns are drafts of the landed code, whose format could no longer read those folders. Nothing was refused in any.

Each cell has the seconds that the task took, and the p99 of results meanwhile in milliseconds. That of the load alone was 290 to 410.

| | before | spare time, and [hints](files-beyond-the-cache.md) | also no gap | also the budget |
|---|---|---|---|---|
| `whole` | 10.8; 510 | 8.0; 327 | | 9.1; 360 |
| `filter` | 7.1; 1,360 | 6.0; 391 | 42.3; 581 | 14.6; 448 |
| `since` | | 7.3; 1,734 | 2.0; 393 | 2.7; 668 |
| `aggregate` | | 47.8; 818 | 10.9; 2,532 | 17.1; 921 |
| `join` | | 42.0; 1,393 | 17.6; 2,888 | 24.9; 937 |

In the last two columns, any build also started a pass for expiry over the table, which took most of the spare time of `filter`. Only a view that needs the expired rows does so now.

A second run of the last column had a burst of three times the rate during `filter`, which then took 31.6 s with a p99 of 1,049 ms. Twenty views took 64 s with a p99 of 974. The costly view of `beside` and the overdue hour of `shorten` had not ended after 70 s, and the p99 during the latter was 512.

**So the goal of 1.5 times the steady p99 is met for scans and a filter, and missed for dense builds, at 2 to 3 times.** Two spares that started cold under the full rate fell behind and rested.

# Upgrades with no stop

Every release up to 0.8 refused any other, so an upgrade stopped all nodes. [Keeping the views](upgrades-keep-views.md) made that stop short, but fraud detection was still off, and there was no way back.
[The manual](../docs/internals/upgrades.md) has the protocol. The options below were weighed by reading, and only those in bold were built.

## Choices

| question | option | verdict |
|---|---|---|
| when behaviour changes | On each node, as it restarts | Nodes plan and judge by themselves, so they would disagree |
| | By itself, once the last node has restarted | The operator could not watch the new release and then go back |
| | **At a command** | One more step, and the only one that cannot be undone |
| where the level is decided | In the catalog alone | Links and votes come before the catalog. An old process could be named between the check and the record |
| | **In the roster first, and then in the catalog** | The check and the raise are one decision. It takes two steps, but the second existed |
| what the roster knows of a member | Its release's levels | Any member's record changes with it, and only one bit is ever read |
| | **Whether it is ahead** | A list that is empty outside upgrades |
| members that are down | They do not count | Safe, but a node that flaps would be locked out by a step with no way back |
| | **They count as they last ran** | The operator must start or remove them |
| how an old process learns that it is too old | The handshake carries the present floor | Every link would need that state, and the simulator has no handshake |
| | **Each of membership's messages starts with it** | It replaced their format's number, so it costs nothing |
| a changed function | A `Meaning` for the thread | Views of two levels share operators and threads |
| | **A new name, which the binder picks** | A view keeps the old results until it is replaced |
| who replaces such a view | Its owner, as was first built | Nobody knows which of 3,000 views call a function, and a one-off query would disagree with them for good |
| | **The cluster, by an ordinary replace** | Subscribers get the difference, and a replace that would bring errors is refused |
| which views | All of an older plan version | That is the rebuild that this design was to end |
| | Those whose text binds differently at the two levels | It needs no list, but binds all old views twice in each routing term, and misses a fix of an operator |
| | **Those that the level lists, by a test of the plan** | Its author must not forget it |

The roster alone keeps an old process from acting. The mark in the folder is for the cases in which the roster is lost or goes back, as in a salvage.

Those replaces go one at a time, since each doubles a view's state, and they do not wait for users' builds, which may never pause. A view that may be wrong is suspended by the `Upgrade` record itself: its rebuild could otherwise share a damaged operator with one that is not yet suspended.
Level 9 lists no view. Its one candidate was the oldest window over a pre-aggregated join, which mends itself as that window leaves.

## What was found on the way

- A notice that could not be read threw the exception of a damaged message, after the catalog had counted its epoch. If the barrier had come by a message, the node would have hung up and gone on without it. A write of an unknown kind passed for a notice on a spare, and was skipped. [Both now stop the node](bugs/unreadable-write-is-skipped.md#two-more-ways).
- `Catalog.level()` had the newest level as its default, and three wrappers between a session and the catalog did not pass it on. A binder that asked would have used the new function in a mixed cluster. It has no default now.
- A dry run in a transaction judged by the newest level. It now takes the catalog's.

## How it is tested

The simulator has one build, so its two releases differ only in the levels that they claim. It raises the floor from 8 to 9, with the catalog at 9 all along. That tests the roster's part amid faults. The catalog's part needs a tenth level, which only the second build has. With that build's classes on the simulator's class path, seeds 7000 to 7023 each raised the catalog to level 10 amid crashes, partitions, pauses and old disks, and none failed. CI does not repeat that.

That build was to be a patch file. But a patch breaks when a line near it moves, so it is a list of short anchors with their replacements. Only the edited classes are compiled, which takes seconds, and they come first on the class path.
In that build, views and an index that call one function get new answers, and those that call another count as damaged. A subscriber of the first kind must get the difference, and one of the second the suspension.
The changed message is membership's. The engine's messages take the same gate from the roster, but no edit tries one.

Golden files of messages were meant to be samples from the simulator. But messages have no common reader, and any change of timing would move the samples. So that file lists the calls of `WireWriter` in the bytecode, which covers every writer and depends on no run.

## Measured

`bench/maintenance/upgrade.py --payments 300000 --cards 100000 --rate 2000 --seconds 330 --quiet 8 --nodes 4 --cores-per-node 1 --heap-mb 1500 --seed 7101` is one run, with 3,000 views and 400 subscribers.
The nodes and the generator shared four cores, on a machine whose load average was over 100. The waits are from when a write was due until its last subscriber had it.

| step | p50 | p99 |
|---|---|---|
| before | 172 ms | 389 ms |
| seven restarts by `SIGTERM`, two of them back to the old release | 137 to 179 ms | 688 to 998 ms |
| a kill, and a start with the new release | 195 ms | 1,717 ms |
| `raise-level` | 147 ms | 740 ms |
| all steps, 274 s | 165 ms | 957 ms |

The answers were right, and no subscriber needed a snapshot. Seven of 33,000 writes got one `57P03`, and the client saved each within 170 ms. For that, the benchmark calls the run not sustained.
Each was due within 90 ms after a stopping node was voted out. A later run of eleven plain restarts logged where each such error was made: all six came from the stopping node, just after that vote. No member refused a write.

### With spares and witnesses

`bench/maintenance/upgrade.py --nodes 9 --nodes-per-shard 3 --cores-per-node 2 --heap-mb 5000 --payments 1000000 --cards 200000 --rate 10000 --seconds 250 --quiet 3 --warm-up 15 --seed 8311` is one run, with 3,000 views and 400 subscribers.
The nodes and the generator had 19 cores of a machine whose other 13 ran a test of backups, on the same disk. Before and after, six nodes ran a spare, and all three shards had witnesses.

| step | p50 | p99 |
|---|---|---|
| before, for only 3 s | 94 ms | 162 ms |
| sixteen restarts by `SIGTERM`, four of them back to the old release | 39 to 110 ms | 181 to 918 ms |
| a kill, and a start with the new release | 68 ms | 714 ms |
| `raise-level` | 42 ms | 510 ms |
| all steps, 207 s | 56 ms | 658 ms |

The answers were right in 850,570 rows. Three writes of about 30,000 got one `57P03` and were then saved, so the benchmark again calls the run not sustained. None of its views was one that the second build changes.
No run had more than one machine.

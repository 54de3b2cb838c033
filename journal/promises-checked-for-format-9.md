# The promises, checked for format 9

An independent tester (a model), who wrote none of the code, recorded clients under faults while the wide log, spares, late guests and the new scan landed. The records were checked against [the guarantees](../docs/guarantees.md).
None showed a loss or a wrong answer. One showed [a copy of a shard that stopped its node](bugs/late-copy-stops-its-node.md).

Nodes were real processes of one core. Up to 19 of them shared four cores of a busy machine, so no time here says anything about speed. Each record was made once.

## What is promised, and what put it at risk

| the brief | promises | new risk | fault that was aimed at it |
|---|---|---|---|
| A saved input is durable on three nodes, and counts once | P1 | A commit is on only four of seven keepers | Two or three keepers lag. Two of the others go back to old folders, and the rest of the quorum is late |
| The same | P1 | A new owner may lack the last commits | Both followers lag, and the owner dies with up to two witnesses |
| Versions rise, and equal a recomputation | P2 | Spares race their owners | A spare stalls or restarts, and then its owner fails. Owners pause for 0.05 to 2.5 s |
| A query changes at one position everywhere | P3 | A guest's catalog may be old | A guest is paused while a definition returns, and is then asked at once |
| Results are fresh, or carry their version | P4 | A guest may be many epochs behind | The same after a write. Guests are cut off from the owners, one way or both |
| Refused input is never saved | P5 | A quorum can be a minority | A shard's three replicas are cut off together |
| No master | P6 | Recovery needs four keepers | Four are killed at once |

Epochs close all the time, so pauses fell on both sides of closes. None was timed to one.

## The records

The first three checkers share no code with the project. *Promises* races small writes by every protocol, *ledger* mixes commits with large writes, and *features* covers time, indexes, serials and migrations.
With guests, one node in three owned a shard. Spares rest on a busy machine, so the builds marked † had that rule taken out.

| checker | commit | seed | nodes | size | faults | result |
|---|---|---|---|---|---|---|
| promises | the wide log, just before `c9578b20` | 201 | 9, with guests | 11,771 writes, 2,546 reads | 10 | all held but B8 |
| promises, with 40 large views | `5a00cb2b`, upgraded under load to `c9578b20` † | 202 | 6, with guests | 12,401 writes, 2,797 reads | 8 | all held but B8 |
| ledger | `c9578b20` † | 203 | 9, with guests | 1,995 writes, 174 of them large | 12 | 53 of 53 |
| `dunlin chaos` | `c9578b20` † | 301 | 9, with guests | 102,948 saved rows, 22,926 results | 9 | passed |
| promises | late guests, just before `2f8e19d8` † | 204 | 9, with guests | 13,114 writes, 3,241 reads | 9 | 40 of 40 |
| features | the same † | 205 | 6, with guests | 1,504 writes, 667 reads | 6 rounds | 83 of 83 |
| features | `2f8e19d8`, with the cheaper conditions that were later parked | 206 | 5, growing to 7 | 471 writes, 295 reads | 3 rounds | 56 of 57: two nodes stopped |
| `dunlin chaos` | the same | 302 | 5 | 94,168 saved rows, 21,291 results | 7 | passed |
| `dunlin chaos` | `cd71985f`, with the Java client's second node | 303 | 9, with guests | 158,603 saved rows, 48,293 results | 14 | passed |

B8 was missed with p99s of 8.9 and 2.4 s. The first came from the ten seconds after the nodes' start, and the second from before the first fault and just after the last.
Chaos does not judge B8. Its p99s between faults were 26.9, 3.2 and 7.1 s, and their causes were not looked for.

Three scripts aimed at one change each:

| change | what was compared | result |
|---|---|---|
| Late guests, on 9 nodes | A paused guest got a read, write or subscription that had to see a write, revoke, new column, replace or new table from during its pause | 220 of 220 right |
| Shared feeds, just before `b6180373` | Subscribers with 16 kinds of filter came, lagged and resumed through a kill, pauses and two replaces. Each was held against an unfiltered one | 1,476 versions of 524 subscribers right |
| The new scan, at `cd71985f` | Random conditions on times against the same ones hidden from the planner, and `LIMIT`s | 690 of 690 right |

The simulator ran 24 seeds of each of its eight workloads with `--guests` at `c9578b20`, from 730,000,000, 730,001,000 and so on. None failed.

## Old folders had become too easy

A node has told a copied folder by its mark since format 7. `dunlin chaos` and the checkers rolled folders back by copying them, so each such node knew that it was behind.
The hard case is a snapshot of a volume, which looks sound. Most of their old folders now lose the mark, and `rollback` makes the other keepers of a wide log lag first.

## Not covered

- Lost syncs and full disks on real nodes. Only the simulator has those.
- Over nine members with guests, several hops, zones and machines, five of nine, and a log that widens at an upgrade.
- `salvage` and forced removals with witnesses.
- Connectors, and backups of a cluster with guests.
- Subscribers that follow on two nodes, and rows in error in shared feeds.
- No bug was planted to prove that the aimed faults would find it.
- No record is of the last commit, and the stop's fix has not run on real nodes.

# A POST is one commit

The rows of a `POST` were saved key by key, so [a request could show in two versions](bugs/post-shows-in-two-versions.md), or be saved in part. It had to become whole without becoming slow.

## Options

| design | verdict |
|---|---|
| Send it as a SQL statement is sent | Right, but commits that share a key win one epoch each, and a `POST` of busy keys is common. Nor could a stage take a key twice |
| Fold each key's rows on the gateway first | It would need the rules of revisions, tombstones and merges a second time, without the stored rows |
| Name pieces by key, so that a key's rows share one | One busy key makes one piece of any size, and a repeat of an earlier release's request would be cut at other places |
| Answer before the barrier | Only the barrier knows that a commit has won |
| **A commit, in which puts of whole rows are no rivals, and a stage lays a key's later rows over its earlier ones** | Built |

A put of whole rows passes whatever is stored. So two of them may win one epoch, if every shard applies them in the same order, which is that of their attempts.
In the order of each shard's log, 3 of 4 seeds of the simulator found a table with some rows of each.

Rows that leave columns out do depend on what is stored, so they keep their rivals. If they repeat a key over several pieces, the request is staged, since an attempt judges each piece alone.

## Costs

Three nodes and a Python client shared four cores of a busy machine, with one aggregate over the table. Each cell has the median wait in ms, of two rounds after one to warm up.
`?write_mode=parts` is the path that every `POST` took before, and the two took turns on one cluster.

| clients | rows in each | in parts | whole |
|---|---|---|---|
| 1 | 1 | 2.3, 1.8 | 1.7, 1.7 |
| 1 | 2 | 1.9, 1.8 | 7.9, 7.4 |
| 1 | 1,000 | 3.9, 4.2 | 9.8, 9.6 |
| 32 | 10 | 14, 11 | 24, 21 |
| 32 | the same 10 keys | 46, 47 | 88, 89 |
| 1 | 100,000 | 48, 44 | 54, 53 |
| 1 | 500,000 | 177, 244 | 1,491, 1,433 |

One row costs what it did. More wait for an epoch, and past 262,144 they are [staged](staged-writes.md).
The last row first took 3,200 to 3,400 ms. A move went round its stage three times, for new, changed and deleted rows, and two of those turns found nothing. [Nobody sees that order now](whole-versions.md), so one turn takes all kinds.
It still goes kind by kind under `write_mode = 'parts'`, and when room is short, since only deletes may take the last of it.

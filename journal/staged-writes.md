# Writes that do not fit in an epoch

A [whole commit](atomic-commits.md) keeps its epoch open until every piece is judged, and its rows must fit in memory with all that views make of them. A larger one was saved in parts, and a fault or a race could stop it between two.

## Options

| design | verdict |
|---|---|
| Refuse it | The manual promises commits, `COPY` and `UPDATE` of any size |
| Store the later parts, and let another node finish them | Built before, for named commits. After a fault nothing holds their keys, so a part can only overwrite a later write or fail |
| Stored locks, which a logged write obeys by waiting or failing | After a split each half replays only its own keys, so a piece cannot fail for one of them |
| Stages in stores of their own, with their state on each shard | Needs a way to agree that one has begun or ended, to list them, and to sweep one that is given up. The catalog does all that already |
| Run a large statement as a transaction | It would get `40001` from any other writer, and read every row to its gateway |
| **Hidden tables, committed by one definition** | Built |

## How it works

A stage has the key of its table, so each change lies on the shard of its row. The shard computes it there, so an `UPDATE` still works on the row as it is. Dropping a stage is all that a failure needs.

No write ever waits once it is logged. One that meets a staged key *overtakes* it before the seal, which then fails. After the seal it first moves that row to its table. Both go key by key, so halves and replays agree.
Waiting at the trial only makes overtaking rare: a stage holds its keys in memory from their trial on, and by its rows once they are staged.

## What needed care

- **The seal's own epoch.** The catalog shows the commit from the next epoch, but writes that waited behind the seal run at this one's close. So the prepared `Seal` marks the stages itself.
- **Names.** A piece's outcome is remembered under a name of the stage, and the seal copies it to the write's own. If another try has settled one of those places meanwhile, the seal fails. An outcome names its stage, so a repeat waits until that is gone.
- **Two large writes.** Each could wait for the other. Only the older waits.
- **New tables.** A table that the commit itself names is hidden until then, so it is filled directly and appears whole.
- **A column that is added meanwhile** has no place in the stage, so later pieces fail and the write starts over.

## Costs

Each row is written to its stage, taken out of it, and written to its table. A large write also takes three definitions, and so uses up a table's number. Other writers of its rows wait for all of that. Writes that fit in an epoch take no step more.
The time was not compared with the earlier design's. There are two new commands and two new kinds of store.

## What is left

**It showed over several versions,** until clients were [kept from seeing those](whole-versions.md). One version is one epoch, whose changes every operator holds in memory. So no bound on rows alone can promise one version: 4,096 rows may take 64 GiB. The last release saved a commit of over 16 MiB in parts too, and that much fits on every heap from 256 MB.
Lifting the bound on bytes for commits of up to 4,096 rows was tried, on three heaps of 256 MB with one view. Alone, 32 MB and 64 MB were saved, and 128 MB got `53200`. Three commits of 64 MB at once stopped a node, where staging saved all three. So it was left out.
We thought that only a `SELECT` could be spared the parts, since a subscriber's versions are the epochs. That was wrong.
A table that the transaction drops goes with the decision, so for a few versions the rows that were copied from it may show in neither place.

**A delete with no room** for its keys [stages its condition](bugs/delete-with-no-room-is-saved-in-part.md) instead.

## Tests

`Payroll` in the simulator stages named and unnamed writes beside single-row updates, under every fault. With overtaking unnoticed, 11 of 20 seeds failed. None reached a logged write of a committed key, so `StagedRowsTest` has that.
`CommittedStagesTest` has another node finish a write, and `LargeWritesTest` covers SQL.

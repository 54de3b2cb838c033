# Remembered answers fill the disks, and a `DROP` does not free them

**Found by** an independent tester (a model) of full disks.

**How it showed.** 77 named `UPDATE ... RETURNING *` of a table of 1 MB took disks of 120 MB to their reserve. After the table was dropped, every `INSERT` still got `53100`. Writes with no name did the same.

**Cause.** A shard kept the returned rows of each piece for its repeats, in one store, and forgot them by age alone.

**Fix.** An outcome of over 256 bytes with returned rows no longer goes to that store. A small record does, so the piece still counts once.

| the write has | its rows are | the record says |
|---|---|---|
| a name | in a store of their table, which goes with it. The sweep of the outcomes takes them too | which table. Once that is dropped, the answer is `42P01`, as for any write that meets a `DROP` |
| none, and is saved by a commit | not kept. The gateway has had them since the piece was prepared | `40003` |
| none, and is staged | not kept | a conflict, so a statement that asks again starts over |
| none, otherwise | in memory: 2 MiB for each shard, for 1,024 epochs. A replay brings them back | `40003` |

A gateway's producer now starts with a mark that no client's name can have. Logs of earlier releases replay as they did.

| option | verdict |
|---|---|
| Forget early at the reserve | Every named write would lose its first answer in any full disk, just when its client needs it |
| A sweep that cuts out the rows of dropped tables | It writes each row once more, on a disk that is full |
| Forget unnamed outcomes after a minute | The same, and a slow write would then be too old, since a later one of its gateway is forgotten |

**Tests.** `RememberedAnswersTest` and `ReturnedRowsTest`. Both cases of `theirDiskIsFreeOnceTheirTableIsDropped` failed without the fix.

**Cost.** A new kind of store. If a change of owners cuts off the answer of an unnamed write of one row, and its shard has returned over 2 MiB before it asks again, it gets `40003`. A large unnamed write with `RETURNING` may start over at such a change. Not measured.

## Named transactions

That fix left out named transactions, whose answers were all in their receipt: the known issue `answers_fill_disk`. A receipt must outlast any `DROP`, but the rows need not, since a repeat whose table is gone gets `40003` anyway.

**Fix.** A statement's returned rows of over 256 bytes travel beside the receipt, by table, in `ReceiptParts`. The name's shard puts each part in that table's store of answers, and joins them again for a repeat or a backup.
A quota before the commit was not built: it would refuse transactions that work today.

**Tests.** `ReturnedRowsTest.theRowsOfAReceiptOutlastARestartAndGoWithTheirTable`, which needs the new code to compile. `UnboundRepeatsTest.aTransactionGetsTheManyRowsThatEachOfItsTablesFirstReturned` guards the repeats. The script is now in `fixed/`.

**Cost.** A new form of receipt in format 8, and one more copy of the rows in memory. Not measured.

## What is left

Rows stay in the receipt for the day if their table does not exist yet as the commit is applied. So do all answers that a restore has loaded: the known issue `restored_answers_keep_their_disk`, in which 70 MB stayed after the `DROP`. While its table lives, nothing frees an answer early, since its repeat is promised.

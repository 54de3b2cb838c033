# An upgrade refuses a retry, or a resume

Both were found by independent testers (models) of the latest fixes. Each is a refusal that loses nothing acknowledged. The first is fixed in part, and the second is open.

**A named transaction that the stop cuts off.** Of 40 clients of 89464723, 20 got `40003` for every repeat after the upgrade, nearly all with no row saved.
That release registered the name, and then saved each table under a name of its own. `Format5Transaction` only recalled those, and saved nothing.
Now, if every shard says that it has no row of the first table, which also closes that name, the repeat commits under a name made from its own. Later repeats find that commit. `CutOffTransactionTest` shows it, and was seen to fail without the fix.
It costs one more claim for a transaction whose name is registered. One that is saved in part is still refused: to finish it, a repeat would have to cut its rows into the very pieces that the old release made. That was not built, and `upgrade_strands_named_commit` shows it when the stop meets one.

**`AFTER` the last write's version.** It gets `72000`, though the write is kept. `upgrade_doubts_last_write` shows it.
The first [skip of versions](../versions-that-skip.md) doubts every epoch that was open at the stop, since the earlier release may have gone on from a copy of the folders, and given those numbers to other rows.
Taking them would let a subscriber of that other history resume in silence.

## Why the rest cannot be saved

The test was run again on real nodes: 1 of 40 repeats got `40003`. What follows is from reading, and nothing of it was built.

The rows that did not reach a log were only in the stopped node's memory. A repeat can compute them again only from what the first try read, and the saved part may have overwritten that.
Take a transaction that adds one account's balance to another, and then sets the first to 0. If only the 0 is saved, the amount is on no disk. It can be neither finished nor undone.

| option | why not |
|---|---|
| Send the repeat's rows to the shards that lack theirs, as 89464723 did | In that example it adds 0, and says that the transfer is done |
| Do so only for statements that read nothing | It could be right. But a keyed `INSERT` meets the first try's rows, which cannot be told from another client's, and rows with no key would need that release's ids. The risk of a wrong result outweighed a rare refusal |

## Why the last version cannot be taken

This holds for `upgrade_doubts_last_write` and `last_position_is_refused`. A write is acknowledged at version p, and all nodes stop while p is open. Take two histories from there.

1. The folders are upgraded, or one of them is salvaged. The writer sends `AFTER p`, and should resume.
2. The folders are copied. The cluster starts again as it was, puts another write into p, and gives p to a subscriber. Later the copies are upgraded or salvaged. That subscriber sends `AFTER p`, and holds a row that this history lacks.

The disks and the request are the same in both, so one answer must serve. A refusal costs the first a snapshot. Taking it leaves the second wrong for good.
A plain cold start meets the same choice [only with copies of running nodes](../versions-that-skip.md#what-no-fix-can-reach), and takes the version. An earlier release skips no versions, so there any copy does it. After a salvage or a forced removal, the lost logs themselves may have had more of p.

## From format 9 on

A transaction under a key that format 5 has registered is refused with `72000` at its first write, and nothing of it runs. `Format5Transaction` and its tests are gone: see [old retries](../old-retries.md).

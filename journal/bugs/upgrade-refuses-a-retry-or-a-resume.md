# An upgrade refuses a retry, or a resume

Both were found by independent testers (models) of the latest fixes. Each is a refusal that loses nothing acknowledged. The first is fixed in part, and the second is open.

**A named transaction that the stop cuts off.** Of 40 clients of 89464723, 20 got `40003` for every repeat after the upgrade, nearly all with no row saved.
That release registered the name, and then saved each table under a name of its own. `Format5Transaction` only recalled those, and saved nothing.
Now, if every shard says that it has no row of the first table, which also closes that name, the repeat commits under a name made from its own. Later repeats find that commit. `CutOffTransactionTest` shows it.
It costs one more claim for a transaction whose name is registered. One that is saved in part is still refused: to finish it, a repeat would have to cut its rows into the very pieces that the old release made. That was not built, and `upgrade_strands_named_commit` shows it when the stop meets one.

**`AFTER` the last write's version.** It gets `72000`, though the write is kept. `upgrade_doubts_last_write` shows it.
The first [skip of versions](../versions-that-skip.md) doubts every epoch that was open at the stop, since the earlier release may have gone on from a copy of the folders, and given those numbers to other rows.
Taking them would let a subscriber of that other history resume in silence.

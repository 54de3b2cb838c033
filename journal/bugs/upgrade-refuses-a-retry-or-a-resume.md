# An upgrade refuses a retry, or a resume

Both were found by independent testers (models) of the latest fixes, and are open. Each is a refusal that loses nothing acknowledged. The ways out were weighed by reading, and none was built.

**A named transaction that the stop cuts off.** Of 40 clients of 89464723, 20 got `40003` for every repeat after the upgrade, nearly all with no row saved. `upgrade_strands_named_commit` shows it.
That release registered the name, and then saved each table under a name of its own. `Format5Transaction` only recalls those, and saves nothing.
To finish one, it would have to cut the rows into the very pieces that the old release made. To run it afresh, it would need every shard's word that no piece was saved, and a commit under a name that is already registered.

**`AFTER` the last write's version.** It gets `72000`, though the write is kept. `upgrade_doubts_last_write` shows it.
The first [skip of versions](../versions-that-skip.md) doubts every epoch that was open at the stop, since the earlier release may have gone on from a copy of the folders, and given those numbers to other rows.
Taking them would let a subscriber of that other history resume in silence.

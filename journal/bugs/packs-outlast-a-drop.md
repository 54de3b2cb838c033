# A `DROP` gives back little of a small disk

**Found by** a fixer (a model) who measured why the bound of `KeptChangesTest` had been raised from 16 to 24 MiB.

**How it showed.** A minute after the only large table was dropped, one node's disk held 20.9 MB, and the others' 11.4 and 12.0 MB. Under 0.1 MB of the checkpoints was live.

**Cause.** On that node, 19.8 MB lay in three packs whose large deltas had been merged away. A pack stays while any of its deltas is needed, and only merges at the reserve counted those bytes.
On the others, each shard's garbage was just under the 4 MiB that a merge for garbage needs.

**Fix.** If no other merge is due, one runs that frees 1 MiB, and 32 times what it writes. The dead bytes of packs count.
Counting them in every merge for garbage was not built: under load, it would write the last deltas of each pack once more.

**Test.** `KeptChangesTest`, with its bound of 16 MiB again. It failed without the fix.

**Cost.** Some more merges, which write next to nothing. Their effect on speed was not measured.

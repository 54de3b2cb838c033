# A spare reads whole runs for each step of expiry

**How it showed.** With a long history, a spare that had just started fell 25 to 30 s behind, and read 700 MB/s from its files. A cold start's replay of five epochs took 9 s.

**Cause.** An owner proposes no step of the horizon until it has read that step's rows ahead. A spare or a replay must apply the steps as they come. Its tables run ahead of its operators, and a pass started at the tables' version. So it never served a step that was already waiting, and each of those read the oldest runs whole, which took longer than the next step took to come.

**Fix.** A pass starts at the last finished epoch, and takes the later rows from the memtables. A step that still lacks its rows makes the pass itself, in slices, and keeps it for the steps that follow.

Our first version stopped a node: a memtable with the rows of only one epoch keeps them only as runs.

A history that was loaded while the horizon stood still also had no cutoff in its files, so merges made two segments of half the history each, and every pass read one of those. A store now records its first cutoff at once.

**Test.** `StoreHorizonTest`.

# A cold start voted out the node that loaded the catalog last

**Found by** a cold start of seven nodes of one core, with 3,000 views.

**How it showed.** Three guests asked to be voted out for being behind, 15 s after the roster. One was, for two minutes, and its shard had to catch up without it.

**Cause.** A node has 30 s for its first catching up, which end once it is level with its peers. Before any had loaded the catalog, all named epoch 1, and so all were level.

**Fix.** Being level at that epoch does not count.

**Test.** `SlowStartTest`.

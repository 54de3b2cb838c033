# A large version stopped its subscriber's node

**How it showed.** From `78cf44bd` on, `LargeVersionTest`, `KeptRowsTest` and some seeds stopped a node with "the data ends early". It was never released.

**Cause.** A shard sends an empty marker in place of changes that are too many. `Feed` had begun to weigh each version once for all subscribers, and did so before it acted on that marker.

**Fix.** It handles the marker first (`726f19fa`).

**Test.** Those two classes.

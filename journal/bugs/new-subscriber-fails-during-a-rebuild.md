# A subscriber fails if it starts while its view is built again

**How it showed.** About one seed in 24 of `seeds.sh --windows` failed. A subscriber started just as `RESET (retention)` built its view again, and got `55000` or `72000`, where a read would have waited.

**Cause.** There were two. A feed ends at a suspension, and only a subscriber that had had a version was carried across the rebuild. And one that asks for no snapshot asks no shard for rows, so it could be given a first version from within the suspension, from which no difference can be worked out.

**Fix.** A subscriber that has had no version waits as long as a read does, and then starts over. One without a snapshot checks in the catalog that its view was live at its first version.

**Test.** `RetentionRebuildTest` starts subscribers of both kinds every 5 ms across a reset. It failed with `55000`. Its other two cases script the earlier fixes `bb01231e` and `3dc71868`.

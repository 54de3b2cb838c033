# A `POST` with bad lines counted twice after an upgrade from format 4

Found by reading, by the model that [fixed other old names](name-counts-twice-after-two-upgrades.md). Another reproduced it on folders of that release.

**How it showed.** A user with no credentials posted a good and a bad line under a key. After the upgrade her repeat saved the good row again.

**Cause.** Format 4 logged the good rows under a name made from the key and the bad lines' numbers, and with no credentials under no user. The shards were asked only about the key itself.

**Fix.** The name of the good rows is registered too, so the shards are asked about it like any other, and the repeat gets `72000`. That is left out if format 5 registered the key, since its rows under that name are the same write's.

**Test.** `UpgradesTest.aPostThatHadBadLinesCountsOnce`, on folders of both releases. That of format 4 was seen to fail.

**Cost.** One more logged record for a named `POST` that has bad lines, which was not measured. For a day after an upgrade from format 5, a user gets `72000` if `admin` had used her very key with the same bad lines.

## What is left

If the repeat has other bad lines than the first try had, nothing in it leads to the old name. It then counts twice, as it did under format 4. `old_post_has_other_bad_lines` shows it.
Outcomes are found by the hash of the whole name. To match only a name's end, every shard would have to scan all that it remembers, for each named `POST` in the day after any upgrade. That was not built.

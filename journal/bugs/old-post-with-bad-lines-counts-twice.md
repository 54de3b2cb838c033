# A `POST` with bad lines counted twice after an upgrade from format 4

Found by reading, by the model that [fixed other old names](name-counts-twice-after-two-upgrades.md). Another reproduced it on folders of that release.

**How it showed.** A user with no credentials posted a good and a bad line under a key. After the upgrade her repeat saved the good row again.

**Cause.** Format 4 logged the good rows under a name made from the key and the bad lines' numbers, and with no credentials under no user. The shards were asked only about the key itself.

**Fix.** The name of the good rows is registered too, so the shards are asked about it like any other, and the repeat gets `72000`. That is left out if format 5 registered the key, since its rows under that name are the same write's.

**Test.** `UpgradesTest.aPostThatHadBadLinesCountsOnce`, on folders of both releases. That of format 4 was seen to fail.

**Cost.** One more logged record for a named `POST` that has bad lines, which was not measured. For a day after an upgrade from format 5, a user gets `72000` if `admin` had used her very key with the same bad lines.

## A repeat with other bad lines

The model that made that fix saw that it misses a repeat whose bad lines are now others, or none, as after an `ADD COLUMN`. On real nodes its good row was saved twice. Nothing in such a repeat leads to the old name, and outcomes are found by the hash of the whole name.

**Fix.** Each shard scans its old outcomes once, and keeps the keys of such names in memory (`Format4Posts`). Each question about a name takes the scan about 100,000 rows further, and the gateway asks until all shards are done.
Format 4 registered no name, so the scan leaves out all that is later than a registration. That bounds the memory by what format 4 held. When format 6 forgets such a name from before the upgrade, it leaves a trace of the key too. The repeat gets `72000`.

**Tests.** `ProducersTest.theKeyOfAnOldPostWithBadLinesStaysUsed` and `manyOutcomesAreScannedInStepsForTheKeysOfFormat4`, and `UpgradesTest.theKeyOfSuchAPostIsRefusedWhateverLinesAreBadNow`. The last was seen to fail on the folders of format 4.
The case on real nodes now passes, also through `89464723`, and after a direct upgrade once format 6 has forgotten the name.

**A regression,** which the fixer found in those runs. The keys were kept by their place on the ring, which `a0:2` and `a1:1` share, so a new write got `72000`. They now have a hash of all 64 bits. The first test has such a pair, and was seen to fail.

**A second regression,** found by an independent tester (a model) of this fix. A producer of format 5 such as `20270107143000/orders` looks like such a name, and barred the new writes of `orders`, once it was forgotten for good.
Each shard now gives the epoch of what it has found, or of its first registration, and rows count only if they are older than all registrations. The trace has a name of its own, and counts only where the cluster is known to come from format 4.
`ProducersTest.aNameOfFormat5ThatLooksLikeThatOfGoodRowsBarsNoKey` has the first half, and the first test the second. They use the new tags, so they were not run on the old code. The tester's two scripts, which failed there, pass.

**Cost.** While a shard remembers writes of an earlier release, the first named write after it is opened waits for that scan, which was not measured. A producer of format 4 whose name is 10 to 16 hex digits, a slash and another producer's name bars that one's sequences too, since nothing tells it from such a `POST`. The fix is kept all the same: that refusal saves nothing and needs a rare name, where the bug counted rows twice in silence. `old_producer_bars_another` is expected to fail.

| option | why not |
|---|---|
| Scan for each named `POST` | A shard remembers a day of writes |
| Add a row for each key while converting the folder | It misses the log's tail, and clusters that `89464723` has converted. A replayed record that forgets would also leave other traces than it did |

## What is left

If format 4 or 5 has itself forgotten the name, only a trace is left: a 64-bit hash of the producer with the lines' hash before it, and its highest sequence. The lines' hash has 64 bits too, so nearly any trace fits any key, and refusing on that would refuse every named `POST` for good.
If `89464723` came in between, the trace that format 6 leaves is not trusted either, since a producer of format 5 can leave the same.
Such a repeat counts twice, as it did under that release. `forgotten_post_has_other_bad_lines` shows it.
One could guess the old bad lines from the table's earlier widths. That was not built: it costs a question for each width on every named `POST`, for good, and misses lines that today's parser judges in another way.

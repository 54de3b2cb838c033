# A search through a series was too large

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** `SELECT id FROM log, unnest(tags) tag WHERE tag = 77` got `54000` on a keyless table of 600,000 rows. 5074c773 answered it.

**Cause.** [Numbering equal rows](equal-rows-mix-their-series.md) made the gateway hold the rows three times: as the input of a rank, in its state, and as the input of the series.

**Fix.** A one-off query counts equal rows, and ranks only those that share a hash but differ. The series then streams. An array is computed before the numbering, so shards send it without its document.
Numbering on each shard was considered and not tried: the order would depend on where rows lie, and differ from a view's.

**Test.** `UnaskedOrderTest` compares the memory with that of keyed rows. `OneOffCopyNumbersTest` compares the places with a rank's.

**Cost.** A sort of one hash for each row. Each keyless row still has a digest and a hash that it lacked in 5074c773.

## The digests were still too much

The script's 600,000 rows still got `54000`, while 560,000 were searched. Each row's digest adds 8 bytes to what the shards send, and that passed their allowance. They also send each unread column of a fixed size.
A wrong guess was that the gateway's copy of the shards' rows was to blame. They are now numbered where they lie, which saves memory but did not mend the script.

**Fix.** With no `ORDER BY` or `LIMIT`, those columns only sort a small result. If such a `SELECT` gets `54000`, it runs once more without them (`Query.asItComes`), and gives its rows as they come. The gateway then numbers equal rows by the columns that it has, so series still stay together.

**Test.** `UnaskedOrderTest.aSeriesThatIsTakenAsItComesIsInOrderAndNeedsNoDigests`. The control of `filter_on_a_series_is_too_large` is the script that first showed the bug.

**Cost.** A query that is too large either way runs twice before it fails.

## What is left

With `ORDER BY` or `LIMIT`, and in a write, those columns decide which rows come first, so they cannot go. That is `filter_on_a_series_is_too_large`.
An independent tester (a model) found the same refusal under `array_agg`, which needs the order too, and with a second series: `second_series_is_too_large`. No fix was tried for those.
Running the series and its filter on the shards is untried. It would send more wherever the filter keeps many elements.

A fixer (a model) read these plans later, and changed nothing. Under `ORDER BY`, `LIMIT` and `array_agg`, it is what the shards send that is too large. Equal rows could be numbered after the series and its filter, by row and place, but shards would then have to run series.
A second series gets a real sort, since the rank between the two series loses the first one's order (`Rels.comesInOrder`). `Query.asItComes` cannot tell that sort from one that was asked for. With `ORDER BY NULL::int`, that query answered.

# An `UPDATE`, `DELETE` or expiry of wide rows stops every node, at each start

**Found by** an independent tester (a model) of the write path, and another under stress.

**How it showed.** `UPDATE` or `TRUNCATE` of 400 MB of wide rows, or a short retention, ended nodes of 256 MB with `OutOfMemoryError`. Each replay did the same.

**Cause.** Pieces were cut by the client's bytes, which are only keys. Lookups and sweeps went by counts of rows.

**Fix.** A trial reads stored rows up to 2 MiB, and says how many keys that was. The gateway cuts the pieces there, and counts their weight in its budget. Lookups slice by the lengths of blocks, and sweeps by the mean width of rows.

Plain puts have no trial, and must not get slower. So each carries a bound of 1 kB plus eight times its own rows, and the owner sends it back to be weighed if it knows of wider ones.
Cutting a piece as it is applied was no option, since the halves of a split would stop elsewhere.

At first an owner knew only the mean width of its stored rows after a restart, and during a failover nothing. The widest row is now stored with the table (`WeighingTest.aFewWideRowsAreKnownAfterARestart`),
and an untried piece waits until its shard has opened its state. That wait has no test, and was not measured.

The rows that formats 4 and 5 saved are [measured as they are needed](old-wide-rows-are-not-weighed.md).

**Test.** `WeighingTest`, `WritesTest.piecesAreCutByTheStoredRowsThatTheyChange` and `SweepTest.aSliceOfWideRowsHasFewOfThem`.

**Cost.** A round trip and a second lookup for each `UPDATE`, `DELETE` and upsert, and for narrow puts into a table that has a wide row. New messages.

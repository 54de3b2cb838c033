# A bulk load fills the heaps of owners that lag

**How it showed.** Seven real machines with two shards were loading a history. At 27 million payments both owners were 40 s behind, and had 1.3 to 1.5 GB of recent changes against a limit of 300 MB. Writes waited for 30 s, and were then refused with `53200` while the heaps were nearly full. The generator gave up after 60 s with nothing saved. The heaps had room again half a minute later.

**Cause.** We read this from the logs, and have not reproduced it. The limit did stop writes, at 625 MB, but the heaps went on filling. Tables take and acknowledge a write long before operators reach it, and a row becomes many times larger only there. Each gateway bounds what its own writes will cause by half of the limit, but seven gateways fed two shards.

**Fix.** A shard counts the rows that its operators have yet to finish, at what the rows of its finished epochs have caused. All writes wait while that is over the limit on recent changes.

**Test.** `FootprintTest` checks the estimate. No test has the whole load.
With the fix, seven nodes with heaps of 640 MB on four busy cores loaded 5.7 million payments under 1,000 views, with no `53200` and with right answers. Their logs still showed up to 197 MB of recent changes, against a limit of 80. We did not run that without the fix.

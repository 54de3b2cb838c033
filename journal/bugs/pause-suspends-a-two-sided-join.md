# A pause of 4 s suspends a join's view if both its sides change

**Found by** an independent tester (a model) of the core, as a gap in [the first fix](pause-suspends-a-view.md).

**How it showed.** A sum over a join with 600 partners for each row kept up with 2,400 updates a second, half in each table or all in a table joined with itself. After one node had paused, it "gave far too many rows at once".

**Cause.** The fuse allowed partners only for the changes by which one side outnumbered the other. Once that was mended, the self-join "could not keep up" instead: it was allowed the time of one side's partners, and after a pause every shard is behind.

**Fix.** Both sides' changes count, up to twice the rows that the join had. A join that multiplies written rows may take 250 µs for each row that it reads, which is about what the fuse's 1,000 partners cost.

**Tests.** `RunawayTest.norIsItIfBothSidesChange` and `aSelfJoinThatCatchesUpFallsBehindOnlyWithThousandsOfPartners`. Both fail without the fix. The tester's script passed in both forms, once each.

**Cost.** A runaway that an `UPDATE` of many stored rows sets off may try up to five times the pairs before it halts. A slow join of that kind holds writes back for longer before it is suspended. Neither was measured.

**What failed.** Allowing partners for every change was simpler. But a load of new rows under one key then ran on to the end, and `RecoveryTest`'s case of a halt took 54 s where it had taken 8.

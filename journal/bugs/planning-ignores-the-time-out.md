# Binding and planning ignored the time-out, and held up others

Found by an independent tester (a model) of careless load.

**How it showed.** Two `INSERT`s of 1,000 calls of deeply nested functions had no answer in 30 s under a time-out of 3 s, and a new connection was not served meanwhile.

**Cause.** Inlining never asked the meter, and nothing preempts a session's virtual thread. Reads were planned on the event loop. Each shard then listed the keys of all of a read's scans in one turn of its worker.

**Fix.** Each inlining of a function or a plain view asks the meter, which takes turns and watches the time-out. `PlanningCost` judges a read by its terms and combinations of keys. Past 5,000 it is planned in the background, under a meter that ends with the read.
That alone was not enough: twenty scans of 97,000 keys each still made another client wait 19 s, on the shards. A shard now lists about 200,000 keys for one read, and scans for the rest. The wait was then 1.6 s.

**Test.** `StatementLimitsTest.inliningFunctionsStopsAtTheTimeOut`, and `IndexReadsTest.longListsArePlannedInTheBackground` and `shardsListTheKeysOfOnlySomeOfManyCostlyScans`. All were seen to fail.

**Cost.** Each read's plan is walked once more, and a large one changes threads a few times. A definition is [still planned on the event loop](long-view-holds-up-others.md), since every node applies it from the log.

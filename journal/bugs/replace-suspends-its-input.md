# A replace suspends the live view that it reads, for good

**Found by** an independent tester (a model) of the [copies of shared rows](shared-or-wide-replace-ends-subscriptions.md), which brought it about. An older form needs no copy.

**How it showed.** An aggregate over a many-to-many join was within its bound. A subscribed view that only filtered it was replaced. The replace got `54000`, and the aggregate and all its readers were suspended.
The build of any other view or replace over such a join could do the same.

**Cause.** All state after joins that multiply was added up, that of copies and builds too, and the largest operator was suspended. That was the live one.

**Fix.** Live views are suspended only if they pass the bound by themselves. Otherwise a build gives way, if the views would pass it once all builds had taken over. A copy does not count.

**Tests.** The three cases of `SwollenViewTest`, which all fail without the fix. The tester's script passed in one run.

**Cost.** During a replace such state may take twice its bound, and a copy more. It is on disk, and its caches can be evicted.

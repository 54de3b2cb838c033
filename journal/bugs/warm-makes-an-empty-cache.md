# `dunlin warm` makes an empty code cache, and says that it is made

**Found by** `NodePackageIT`, in two runs of all tests.

**How it showed.** The cache had 0 bytes, and nodes started without it.

**Cause.** The JVM archives its table of method types as one object of at most 256 KiB. With this release's lambdas, the table doubled to just over that. The JVM's child process then fails, and its parent still exits with 0.

**Wrong guesses.** I blamed the crowded machine after the first run, and then the apostrophe in the test's folder. The count is near the limit, so a checkout still made a good cache.

**Fix.** The cache is made without linked lambdas, and an empty one counts as a failure.

**Test.** `NodePackageIT.aNodeTakesItsClassesFromTheCacheThatWarmMade`.

**Cost.** A starting node links its lambdas itself. That was not timed.

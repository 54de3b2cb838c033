# An exception in an operator's own code stopped its node

Known from reading the code, and listed among the known issues with no test.

**Cause.** Only an expression's exceptions halted a view.

**Fix.** An operator that throws while it applies, stores or hands out rows halts too, and loses its caches. An exception while its rows are on their way into what operators share still stops the node, as do a broken invariant, a failed disk and damaged bytes.

**Test.** `FailingExpressionsTest.anOperatorThatThrowsHaltsAndTheOthersGoOn`, which was seen to fail. It sorts cells that no write lets in.

**Cost.** Not timed. The view's reason speaks of an expression.

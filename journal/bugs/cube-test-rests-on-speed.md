# A test of a careless cube failed on a busy machine

Found by a full run of the tests, under other load.

**How it showed.** `CarelessTest.aCubeOfUniqueColumnsIsRefused` waited three minutes for a suspension that never came. No node stopped, and others waited 591 ms at most.

**Cause.** The test. Three tests before it, a view compares each payment with the average. That join has one key, so its table is moved, and marked for builds in steps. A trace of the marks showed that.
The meter judges a rate, and a busy machine takes small steps, which stay under it. The view then goes live, as [the manual](../../docs/operations/size.md#limits-on-views) allows.

| the test's statements, on three real nodes that shared four cores | outcome, in one run each |
|---|---|
| the cube alone, with and without eight busy loops on those cores | suspended |
| after the view of the average, on a busy machine | live after 19 s, with the right total |
| the same, with the eight loops | live after 25 s, with the right total |

**Fix.** The test has a table of its own, with the rows that it has when it runs alone. Its assertions are the same.
`aCubeThatIsBuiltInStepsIsRefusedOrRight` sets the other case up on purpose. The cube must be refused, answer a time-out or be right.

**Cost.** None. Two guesses were wrong: the new bound on what one node is sent, and that the other tests' rows had made the table large. It had 61,000.

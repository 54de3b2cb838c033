# A test of a careless cube failed on a busy machine

Found by a full run of the tests, under other load.

**How it showed.** `CarelessTest.aCubeOfUniqueColumnsIsRefused` waited three minutes for a suspension that never came. No node stopped, and others waited 591 ms at most.

**Cause.** Most likely the test, whose own logs were gone. The meter judges a rate. Over a small table the view goes live at once and passes it, which held in 19 of 19 tries on busy cores. But the test shares its table with others that make it large. With `--build-slices 40` on two busy cores, the build stayed under the rate, and the view went live after 49 s.

**Fix.** The test has a table of its own, with the rows that it has when it runs alone. Its assertions are the same.

**Test.** That one.

**Cost.** None. I first suspected the new bound on what one node is sent, and could not show that.

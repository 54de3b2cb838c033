# A dropped view's subscriber is told that its query has run away

**Found by** an independent tester (a model) of the dataflow.

**How it showed.** A view was dropped during a large correction. Its subscription ended with `55000`, not `42P01`.

**Cause.** The sign of a halt was taken for a runaway, whatever its kind.

**Fix.** At the sign, a subscriber waits for the logged reason. If the view has been built again since, or no reason comes in 5 s, it gets `72000`.

**Tests.** `LargeVersionTest.oneThatWasAwayThroughTwoRebuildsAndARestartGetsEveryVersion` fails without the wait. `theSubscriberOfAViewWhoseWorkIsGivenUpHearsThatItWasDropped` fails only if
the [crossing of rebuilds](no-resuming-across-a-rebuild.md) is taken out too, since that also finds the view gone.

**Cost.** The error comes a few epochs later.

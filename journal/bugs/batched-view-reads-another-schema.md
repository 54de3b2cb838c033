# A view was built over another schema's view of the same name

**Found by** an independent tester (a model) of the core.

**How it showed.** With `search_path = dev, public`, one text created `large` and a view over it. That view read `public.large` for good.

**Cause.** The views of one text are started ahead, and one waited only if it failed to bind.

**Fix.** It also waits if its binding has looked in vain for a view that has been started.

**Test.** `SerialDefinitionsTest.aViewReadsTheOneThatItsTextHasCreatedBeforeIt`.

**Cost.** None.

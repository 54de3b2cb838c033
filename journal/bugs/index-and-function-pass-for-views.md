# An index and a function passed for views

**Found by** an independent reviewer (a model) of the design.

**How it showed.** `CREATE OR REPLACE MATERIALIZED VIEW` replaced an index, and a function could be read and renamed as a table.

**Cause.** The catalog keeps both as views, and three places did not ask for the kind.

**Fix.** Each gives `42809`. The compiler still cannot tell these kinds apart.

**Test.** `SerialDefinitionsTest.anIndexOrAFunctionDoesNotPassForAView`.

**Cost.** None.

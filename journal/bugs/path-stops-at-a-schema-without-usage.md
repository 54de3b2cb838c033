# The search path stopped at a schema without `USAGE`

Found by an independent tester (a model) of the fixes to functions and schemas.

**How it showed.** With `staging, public`, a name that both had gave `42501`, and `current_schema()` was `staging`.

**Cause.** Only the initial path was filtered by the user's rights.

**Fix.** Every path is filtered, by the statement's own catalog. Whether the catalog must be confirmed still goes by the path as written, so a node that has yet to hear of a grant does not skip the schema.

**Test.** `RightsOnTheWayTest.theSearchPathSkipsASchemaThatSheMayNotUse`, which was seen to fail.

**Cost.** None is known.

# The parser looked ahead at every qualified name

**How it showed.** A random query of 3,300 characters was refused as too complex to parse.

**Cause.** The options of `CREATE SUBSCRIPTION` take any token, and follow a name. So at the dot of any name, the parser could not rule out that the name had ended, until the statement did. Counting the states of each decision showed it.

**Fix.** Those options cannot start with a dot.

**Test.** `PredictionsTest.aQualifiedNameNeedsNoLookingAhead`.

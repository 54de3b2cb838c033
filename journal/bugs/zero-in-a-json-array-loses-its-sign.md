# A zero in a JSON array lost its sign

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The `float8[]` value `{NaN,-0}` came out of a JSON sink and a source as `{NaN,0}`.

**Cause.** The reader copies an array before it reads the elements. Jackson copies numbers as integers and decimals, which have no negative zero.

**Fix.** `JsonRow.copy` keeps the text of a negative zero.

**Test.** `RecordValuesTest.aZeroInAnArrayKeepsItsSign`.

**Cost.** None is known.

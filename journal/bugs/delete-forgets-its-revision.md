# A delete with a revision forgot its bound

Found by an independent tester (a model) of SQL's answers.

**How it showed.** After `DELETE ... WHERE id = 2 AND changed <= now()` on a `TIMESTAMP`, an older revision came back.

**Cause.** The form was recognised only if no side needed a conversion.

**Fix.** `Pins` sees through conversions that widen a key, and through a bare boolean. For a bound of another type, a search asks the comparison for the last value that passes. An `OR` of such deletes counts too.

**Test.** `SavedValuesTest.aDeleteUpToARevisionHoldsWhateverTypesItIsWrittenIn`.

**Cost and what else was tried.** Up to 64 evaluations of one row for such a bound.

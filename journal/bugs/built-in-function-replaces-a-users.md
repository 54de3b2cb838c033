# A built-in function replaces a user's

**Found by** an independent tester (a model) of what the manual admits.

**How it showed.** `CREATE FUNCTION age(born DATE, day DATE)` succeeded, and calls gave the built-in `-27 years` for 27.

**Cause.** A built-in function won whenever the arguments could be converted. PostgreSQL prefers the exact types.

**Fix.** `CREATE FUNCTION` refuses the name of a built-in function, and of any of PostgreSQL's that our types can reach. To choose as PostgreSQL does would take its exact signatures, and would let a user's `lower(varchar)` answer everybody.
A function of format 7 may have such a name. A new call that fits both is refused, unless it names a schema. Stored views keep their meaning.

**Test.** `UserFunctionsTest.noFunctionTakesTheNameOfABuiltInOne`, `SystemNamesTest` and `Format7Test`.

**Cost.** A stand-in for a missing form, such as `round(double precision, int)`, needs another name.

# A migration changed what a view or function computes

**Found by** two independent testers (models), of the design and of admitted limits.

**How it showed.** After `INT` became `BIGINT`, `HAVING sum(cents) / 100 > 100` gained a row. A `STRICT` function gave 0 for NULL.

**Cause.** The texts are bound again. A sum of `BIGINT` is a `NUMERIC`, which picks another division. And all fields of a plain view became nullable, which in a function means "not strict".

**Fix.** A function keeps its declared fields. Each text is bound with the old and the new types, and `TypedOperations` refuses the change with `2BP01` if they call different functions.
Its list is of the operations that are known to be safe, so one that nobody thought of is refused. Keeping the old types by hidden casts was rejected: any later rebinding of the text would lose them.

**Tests.** `SerialDefinitionsTest.aFunctionStaysStrict`, `aWideningThatWouldChangeAnAnswerIsRefused` and `aWideningThatKeepsAllAnswersIsMade`.

**Cost.** Some harmless widenings are refused too, such as under `round(sum(n))`, until the view has a cast.

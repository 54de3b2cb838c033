# A `json` parameter loses its text in a text column

**Found by** an independent tester (a model).

**How it showed.** `{"b":1,"a":2}`, sent as `json` for a `TEXT` column, was stored with its keys sorted. PostgreSQL keeps the text.

**Cause.** There is no type `json`, so such a parameter was read as `jsonb`.

**Fix.** If the two texts differ, the statement carries the original. The binder uses it where the parameter itself is assigned or cast to text. If the statement uses it in another way too, other JSON for a text column is refused, since that may be the parameter by a longer way.

**A regression of the first fix.** An independent tester (a model) found that `$1::jsonb::text` kept the text too, as the cast gave back the very parameter. A cast now gives a copy.

**Rejected.** Leaving the parameter without a type: `jsonb_build_object('k', $1)` would then make a string of it.

**Test.** `JdbcTest.aJsonParameterKeepsItsTextWhereItBecomesText`.

**Cost.** A batch of `INSERT`s binds each row anew whose `json` text is not in `jsonb`'s form. Not measured.

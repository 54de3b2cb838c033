# `-0.0` loses its sign as a parameter of `/v1/sql`

**Found by** an independent tester (a model).

**How it showed.** It was stored as `0` in a `DOUBLE PRECISION` column. So was `-0`, also inside an array.

**Cause.** The request is read into exact decimals and integers, which have no negative zero.

**Fix.** Such a number is put back as its text, which the parameter's type then reads.

**Test.** `HttpTest.sqlTakesParametersAndSettingsAndTellsItsErrors`.

**Cost.** One more pass over the request's tokens. Not measured.

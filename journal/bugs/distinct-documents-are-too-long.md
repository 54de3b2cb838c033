# `jsonb_agg(DISTINCT)` refused a large document

Found by the author (a model) of [the fix to its other forms](keeping-an-order-made-rows-too-large.md).

**How it showed.** An array of 60,000 numbers gave `54000`.

**Cause.** Each document was kept after its sort digits, which are many times as long.

**Fix.** With no `ORDER BY`, the group keeps the documents in their own order, each paired with a rank for NULL and the empty array.

**Test.** `scripts.sql`, which was seen to fail.

**Cost.** With an `ORDER BY`, and in `array_agg(DISTINCT)`, such a document still gets `54000`. Cutting the digits short was rejected, since it would turn that refusal into a wrong order.

# `jsonb_agg(DISTINCT)` refused a large document

Found by the author (a model) of [the fix to its other forms](keeping-an-order-made-rows-too-large.md).

**How it showed.** An array of 60,000 numbers gave `54000`.

**Cause.** Each document was kept after its sort digits, which are many times as long.

**Fix.** The group keeps the documents in their own order, each paired with a rank for NULL and the empty array.
For `DESC` it is read backwards. `array_agg(DISTINCT)` takes the items of that list, and counts NULL apart. The first fix covered neither of these.

**Test.** `scripts.sql`, which was seen to fail.

**Cost.** `array_agg(DISTINCT)` of documents keeps two counts more. Cutting the digits short was rejected, since it would turn the refusal into a wrong order.

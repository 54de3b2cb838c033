# A `SELECT` of one row stops two nodes

**Found by** an independent tester (a model) of access.

**How it showed.** 1,500 copies of a text of 4 MB, or a JSON array of 900, ran its owner out of memory, and then the next owner. On a small heap, one `split_part` or `replace` did.

**Cause.** A function was charged only for what it added to its longest argument. JSON was written out before its length was checked, and a split held all its parts.

**Fix.** A query pays for each new value of over 32 KiB. JSON's length is checked as it is written. Parts are cut as they are taken.

**Tests.** `StatementLimitsTest.copiesOfOneLongValueAreMetered`.

**Cost.** A query that copies very long values many times in one step can now get `54000`, though some of the copies were garbage by then. The speed of `replace` and `split_part` was not measured.

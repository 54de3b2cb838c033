# `char(n)`, `time`, `json` and `bytea`

**Problem.** Three of a payment database's four tables could not be created as they were defined. Only the chosen options were built, and no speed was measured.

No type adds a kind of cell, so the exchange, the stores and the operators are unchanged.

| type | chosen | the other way |
|---|---|---|
| `char(n)` | The cell has its padding. All cells of a column then have one length, so equal values have equal cells, and it can be a key. A constant is padded to match. Sides of two lengths are compared as trimmed text | Trimmed cells would need padding on every way out, also for an expression whose length is not known |
| `bytea` | The cell is its hex text, which sorts as the bytes do. It takes twice the room | A cell of bytes would add a case to each codec, hash and size on the path of every row |
| `json` | The cell is the text as written. `->` cuts a part out by the parser's offsets | As another name for `jsonb`, a table would differ from the one that it follows |
| `time` | Microseconds since midnight | |

A `json` parameter used to count as `jsonb`, with its text carried beside the statement. That code is gone. To keep those programs working, `json` converts to `jsonb` unasked, which PostgreSQL does not do.

The comparison with PostgreSQL on every pair of types found that `LIKE`, `~` and `octet_length` see a `char`'s padding, as expected, and that `nullif(varchar, char)` is a `char`, which was not expected.

Debezium writes bytes as base64 or as hex, and `abcd` is both. So an event with no schema is a reject for a `BYTEA` column.

# `to_date` lost a year's sign, and `to_char` differed in two corners

Found by a model that sent some 72,000 random expressions and texts to real nodes and to PostgreSQL 15.

| input | gave | PostgreSQL | now | cause |
|---|---|---|---|---|
| `to_date('March 5, -001', 'Month DD, YYYY')` | 1 AD | 1 BC | `0A000` | the space was skipped before the pattern's space, which then took the sign |
| `to_char(0, 'FM99,.9')` | `0,.` | `0.` | `0.` | the lone zero was put before the comma |
| `to_char(1e10::real, 'FM9.00%')` | `#.%` | `#.` | `#.` | a pattern ends with a float's digits also under `FM`, unless that trims what they lack. I first took overflow for the cause, and an existing query failed |

**Fix.** Each separator in a run takes one character, and a field with a sign is refused. The other two follow PostgreSQL.

**Test.** `MeaningsTest`, which also holds that a replay of format 5 gives the old results, and a line of `queries.sql`.

**Cost.** A stored `CHECK` or a view that reads a text with more separators than its pattern has may now fail on that row, as PostgreSQL does.

**Left as they are.** The other different values were the listed ones: floats' last places, `width_bucket`, and zone data from before 1883. `interval 'P10.6M'` is equal, and prints 18 days for `17 days 24:00:00`.
Some odd texts are accepted by only one side. Dunlin takes `^+` as a regular expression and `'90 min6'` as an interval, and gives `22007` for the interval `P0001-02-03T04:05:06`.

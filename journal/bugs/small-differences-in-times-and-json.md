# Small differences from PostgreSQL in times, JSON keys and buckets

Found by a model that sent random expressions and texts to real nodes and to PostgreSQL 15, and by an independent tester (a model) of clients.

| input | gave | now | cause |
|---|---|---|---|
| `timestamptz '2024-02-29 10:00 Thu+05'` | 15:00 UTC, where PostgreSQL has 05:00 | `0A000` | the word and the number were read as a POSIX zone, which counts westward |
| `'10:00pm-05'` | `22007` | `0A000` | the same word |
| `interval '1:02 0.33 week'` | 2 days 08:28:24, where PostgreSQL has 01:02 | `0A000` | PostgreSQL reads from the right, and its clock overwrites the fraction. That was not worth copying |
| a float as a key of `jsonb_build_object` | `1000000000000000` | `1e+15` | the key went through a JSON number |
| `width_bucket` of floats near their largest | 1 for 3 | exact | the width overflowed. PostgreSQL 15 gives a negative number there |
| `stddev` of floats that lie 10<sup>10</sup> apart | 12 digits | all of a float's | the root had the scale of a `NUMERIC` quotient |
| `at < ANY (ARRAY['2027-01-04 10:30', a_date])` | compared with 10:30 | with the day | a quoted element took the type of the other side, and not of the array |
| `to_timestamp('120023', 'HH24SSFMYY')` | 12:00:23 | the year 2023 | `FM` hid the next number from a field, and did not free its own width |
| some 60 functions and operators that PostgreSQL has, such as `gcd` and `@`, and three statements | `42883` or `42601` | `0A000` | they were in no list |

**Test.** `MeaningsTest`, which also holds that a replay of format 5 gives the old results, and lines of `queries.sql` and `unsupported.sql`.

**Cost.** A stored `CHECK` or a view that meets one of the first three texts in a row now fails on it.

**Left as they are.** PostgreSQL 15 rounds a value just below the upper bound of `width_bucket` into the bucket past it, and Dunlin's exact answer is listed as a difference.
Texts of times that run several fields together, as in `10:00Europe/Paris10`, get an error where PostgreSQL finds a meaning, or another SQLSTATE. A `RANGE` frame with an offset that is ordered by a constant gets `42P20`.

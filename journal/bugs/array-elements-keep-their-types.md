# `>= ANY (ARRAY[numeric, real])` gave the other answer

Found by an independent tester (a model) of the clients, whose random expressions were compared with PostgreSQL 15.

**Cause.** PostgreSQL gives an array one type, so `0.1` in it is rounded to a `real`. Dunlin did so only for `= ANY`, and otherwise compared with each element in its own type.

**Fix.** `ArrayElements` converts all elements to their common type if one is a float or a `timestamptz`. Other conversions change no value. Only the binder changes, so replays are as they were.

**Test.** A line of `queries.sql`, which was seen to fail.

**Cost.** None is known. A `CHECK` from an earlier release keeps its meaning.

**Left as they are.** The tester's other differences are now in [the list](../../docs/reference/functions.md#differences-from-postgresql). Two are overflows in PostgreSQL. The third is a malformed `LIKE` pattern, which it reports only for some texts. `like_refuses_a_last_escape` shows that one. No fix was tried, since such a pattern matches nothing.

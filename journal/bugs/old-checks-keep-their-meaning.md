# An old `CHECK` keeps a mistake of its binder, and an old default mixed two zones

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted. The model that tried to fix it found the mixed zones by reading.

**How it showed.** `CHECK ((~a & b) >= 0)` from format 4 refuses the row (6, 3), though `~6 & 3` is now 1. `DEFAULT date_trunc('day', now())` from an earlier release keeps its author's zone.
In a `DATE` column made in Tokyo, it gave a writer in UTC the day before, which no release meant.

**Cause.** The catalog has the bound expression of a check or a default, and no text. So has the logged definition. In the default, the cast to `DATE` had come to follow the writer's zone while the truncation did not.

**What was tried.** The plan was to bind them again by a logged order, as views are. With no text, that means reading the expression back, and it cannot be read back:

| these two texts | were stored alike, as | and now mean |
|---|---|---|
| `~a & b` and `~(a & b)`, by format 4 | `~(a & b)` | 1 and -3, for (6, 3) |
| `date_trunc('day', now())` by an author in Tokyo, and `date_trunc('day', now(), 'Asia/Tokyo')` | the second | the writer's day, and Tokyo's |

Any rewrite that mends the first text breaks the second, which is right today. `old_check_keeps_its_meaning` has both checks, and prints them as stored. `old_default_keeps_its_zone` has the default.
Refusing the rows on which the two readings differ would stop a sound table's writes, and a check cannot be dropped. So they keep the meaning that they have had, which the stored rows meet.

**Fix, of the mixed zones.** The upgrade marks such a default, and all of it then keeps its author's zone. It gives what the earlier release gave.

**Test.** `OldDefaultsTest`.

**Cost.** None. A default whose text did name its author's own zone stays in that zone too, as it was.

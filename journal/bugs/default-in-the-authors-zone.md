# A default was converted in the zone of the table's author

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** `TIMESTAMP DEFAULT now()` and `now()` in one row were nine hours apart.

**Cause.** The casts around `now()` were bound once, with the author's zone written in.

**Fix.** `Zoned.madeAgain` makes each call of a default again in the writer's zone. A truncation in the session's zone has a name of its own, to tell it from one that names a zone.

**Test.** `SavedValuesTest.aDefaultFollowsTheZoneOfItsWriter`.

**Cost and what else was tried.** A revision's default keeps the author's zone, or writes from the west would lose for hours. A `date_trunc` that an earlier release stored outside UTC keeps its zone, since it looks like one that names it.

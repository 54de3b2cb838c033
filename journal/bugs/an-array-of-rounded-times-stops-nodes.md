# An array of rounded times stops nodes

**Found by** an independent tester (a model) of answers against PostgreSQL.

**How it showed.** A view with `WHERE pickups @> '{09:00}'` over a `TIME(0)[]` stopped nodes, also after restarts. Other statements got `XX000`.

**Cause.** `Conversions` made an interval of every time that it converted. Only an array's elements come there on their way from one precision to another.

**Fix.** A time stays as it is if the target is a time. That such a slip stopped nodes is [mended apart](../contained-exceptions.md).

**Test.** A query in `queries.sql`, against PostgreSQL.

**Cost.** None.

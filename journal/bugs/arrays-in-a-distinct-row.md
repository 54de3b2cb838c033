# An array in `count(DISTINCT (a, b))` stops nodes, or is miscounted

**Found by** an independent tester (a model) of answers against PostgreSQL, as two bugs.

**How it showed.** One NULL array under such a view stopped every node, through three restarts. And `({1,2}, {3})` and `({1}, {2,3})` counted as one.

**Cause.** The binder makes a text of the row with `array_item`, which is meant for an element. Given an array, it left out the braces, and threw for NULL.

**Fix.** The binder gives it the array's text. That such a slip stopped nodes is [mended apart](../contained-exceptions.md).

**Test.** A query in `queries.sql`, against PostgreSQL.

**Cost.** None.

# Pairs of small keys stall the event loop

**Found by** an independent tester (a model) of careless load, as two bugs.

**How it showed.** A join of 300 rows by two indexed columns got `57P03`, and its node lost its shards. A lookup by two long lists, with thousands of further conditions, held up all clients for up to 29 s.

**Cause.** `Pins` lists a lookup's keys on the event loop. It put 90,000 pairs in a set of maps, and a map's hash is the sum of its entries', so pairs of small numbers had only a few hundred hashes. It also copied all keys for every further condition.

**Fix.** Keys are told apart by a mixed hash, and are copied only for a condition that says something of a column which is not pinned yet.
With only that, a bystander still waited 5 s on crowded cores, since each pair became a constant in the index's query. So past 10,000 combinations an index is walked by fewer of its terms, or the table is scanned.

**Not built.** Planning off the event loop, under the statement's meter. A condition with very many such products in it can still be slow there.

**Test.** `PinsTest`.

**Cost.** None.

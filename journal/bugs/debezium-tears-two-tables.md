# Debezium's transactions show in parts across tables and partitions

**Found by** an independent tester (a model). It was left open when [one table's transactions](debezium-tears-transactions.md) were made whole.

**How it showed.** Each transaction added to debits and credits alike, and versions had different sums. Such sources were refused without `unchecked = 'transactions'`.

**Cause.** Each reader saved its part by itself.

**Fix.** The readers of one connector [commit together](../debezium-source-families.md), and need no such option.

**Test.** `SourceFamilyTest`. Its sources stalled for want of that option before, so it was not run without the fix.

**Cost.** One node reads for a connector, and a stalled source holds up the others. The design's entry has more.

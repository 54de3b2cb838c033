# A Debezium source crawled once it went on alone

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With `unchecked = 'transactions'`, beside a stalled source or with no right to the transaction topic, a source saved about 30 transactions a second.

**Cause.** It gave up on one transaction at a time, and saved each by itself.

**Fix.** It gives up on all the batch's next transactions that lack only the same partitions, and saves them together.

**Test.** `testing/known-issues/fixed/test_debezium_source_crawls_once_it_goes_on_alone.py`.

**Cost.** None is known.

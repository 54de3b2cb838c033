# The example alert missed a source's first rejects

**Found by** an independent tester (a model).

**How it showed.** A new source rejected 500 records that its topic already held, and `DunlinSourceRejectsRecords` never fired.

**Cause.** Prometheus's `increase` counts only the rise between two samples, and the counter's first sample had all 500.

**Fix.** A counter that did not exist ten minutes ago counts whole. That also covers a source that has moved to a new node, or whose node has gone since.

**Test.** `alerts-test.yml`, whose new case fired for one of four sources before the fix. Its older case began with 3 rejects and expected silence, and now begins with none.

**Cost.** A Prometheus that is new, or has missed a scrape ten minutes ago, raises a ticket for old rejects.

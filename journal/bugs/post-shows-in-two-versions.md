# A POST of two rows shows in two versions

**Found by** an independent tester (a model), whose every request summed to zero.

**How it showed.** A subscriber of the total got other totals, whenever the two rows' shards logged them in different epochs.

**Cause.** The rows of a `POST` were separate events, as those of the Java client are. Nothing in a request said so, and a fault could also save only some.

**Fix.** The good rows are [one commit](../whole-posts.md), unless the request has `?write_mode=parts`. The Java client has `writeWhole`.

**Test.** `WholeRequestsTest`, `WholePutsTest`, and the simulator's `--staging`.

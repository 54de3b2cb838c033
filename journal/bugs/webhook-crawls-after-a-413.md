# A webhook got one version in each request for good after a 413

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** The receiver refused one large version, and its operator raised the limit. With answers of 100 ms, the sink was then 10 s behind after 30 s, and showed as running.

**Cause.** [The fix for large requests](large-version-stalls-a-webhook.md) quartered the wanted size at each retry, and nothing raised it again. The release did not have this.

**Fix.** `RequestLimit` forgets its refusals once the sink has passed a version or snapshot that was refused alone. The wanted size is also at least half of the last accepted request.
Growing at each success was not built: a receiver with a lasting limit would stall the sink again and again.

**Test.** `RequestLimitTest`.

**Cost.** A limit that still holds is learned anew after such a version.

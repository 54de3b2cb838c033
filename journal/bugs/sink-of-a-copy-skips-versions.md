# A sink that keeps a copy skips versions at a new snapshot

Found by a helper (a model) who listed the promises: K3 says "no gap". **It is open.**

**How it showed.** A sink was paused, its table gained a column, and a row came and went. The topic ended right, and never had that row.

**Cause.** A sink that began with a snapshot answers every break with another.

**Options.** None was built. Changes are kept for a bounded time, so after a longer outage a sink can only skip or stall.

| option | what goes wrong |
|---|---|
| Stall until `accept_gap`, as [sinks of alerts](sink-of-alerts-skips-changes-at-a-snapshot.md) do | The released manual promises that the copy puts itself right |
| Write the changes that are still kept before the snapshot | After a rename of the key they have its new form, and the consumer's other rows the old. Those versions would show rows twice |
| Keep changes until every sink has them | A dead destination would fill the disks |

**Test.** `stated/test_copy_sink_skips_versions.py`. The promise K3 now names this case.

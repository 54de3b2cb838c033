# A stalled source showed no error for a moment

**How it showed.** `GrowthTest` once saw a partition stalled with its cause, and a null `last_error` in the next read.

**Cause, by reading.** A topic's growth replaces its readers, and the new one does not wait for the old. The old one's last report can land after the new one's stall. The next try reports it again, and no row is read meanwhile.

**Fix.** The host sends a source's last report as it stops the reader, before it starts the next, and `ProgressReports` takes none after that. The host also reports a reader that has been blocked for 15 s, which had shown as running for 75 s.
A node that hears late that it has lost a partition can still report over the new owner. So only the owner's report counts as running, and another's shows as starting (`PartOwners`).

**Test.** `ProgressReportsTest` and `PartStatusTest`. No case was reproduced on a real cluster.

**Earlier.** The tests were made to take state, offset and error from one read. An independent reviewer (a model) found that as strict, but for the chance check that an error persists.

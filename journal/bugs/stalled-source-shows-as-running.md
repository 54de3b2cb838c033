# A stalled source showed no error for a moment

**How it showed.** `GrowthTest` once saw a partition stalled with its cause, and a null `last_error` in the next read.

**Cause, by reading.** A topic's growth replaces its readers, and the new one does not wait for the old. The old one's last report can land after the new one's stall. The next try reports it again, and no row is read meanwhile.

**Not fixed.** The tests now take state, offset and error from one read. An independent reviewer (a model) found that as strict, but for the chance check that an error persists.

# Rows expired hours early in a table with a named zone

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted, and by an independent tester (a model) of the connectors.

**How it showed.** With `timezone = 'Asia/Tokyo'`, `now()` from UTC, a default over HTTP and a source's stamp were nine hours old at once. `11:26-08:00` lost its offset.

**Cause.** The column holds readings of the table's zone, and each writer converted in its own zone or not at all.

**Fix.** `LocalEventTime` is the one rule for every way in. A writer west of the table has its instants read in the table's zone, and its texts with an offset refused. A source converts those.

**Test.** `EventTimeZonesTest`.

**Cost and what else was tried.** Some writes that expired early are now refused. To use the table's zone for writers east of it too was dropped: it would lower revisions that are event times, and break `WHERE at > now() - ...`. A text with no offset is still taken on trust.

# A sink's backlog had NULL in a column whose type had been changed

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** After an add, a fill, a drop and a rename, a sink with `snapshot = 'false'` sent its earlier changes with the new column's values.

**Cause.** It sent them under today's names, one of which had passed to another column.

**Fix.** Such changes count as a gap, as they do for a client. A first try also stalled idle sinks, since the fill has a version before the rename. So rows whose new column has been filled pass. To send them with their old columns was not built: a sink keeps only a digest of those.

**Test.** `SinkMigrationsTest.eventsFromBeforeANamePassedToAnotherColumnAreAGap`.

**Cost.** A sink that has any change left to deliver at such a migration stalls until its gap is accepted.

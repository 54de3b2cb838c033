# A source waited for another connector's, which never logged its table

**Found by** an independent tester (a model) of the fixes to sources. The [wait for a renamed topic's first event](renamed-topics-tear-transactions.md) had caused it.

**How it showed.** Two connectors renamed their topics alike, and one sent no transaction metadata. A source of the other stalled, waiting for a source that was running and had saved events.

**Cause.** A source learned its connector and table only from an event with metadata, or from a snapshot.

**Fix.** It learns them from any event that has a place in PostgreSQL's WAL.

**Test.** `SourceFamilyTest.aRenamedTopicWithNoMetadataIsNotTakenForAnotherConnectors`.

**Cost.** One more start of such a source's readers. By reading, another database's source with no metadata still learns nothing, and needs a `database_table`.

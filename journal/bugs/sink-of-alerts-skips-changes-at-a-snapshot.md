# A Kafka sink of alerts skipped changes at most kinds of new snapshot

Found by a fixer (a model) who read the code.

**How it showed.** A sink with `snapshot = 'false'` lost its group's offsets, or met an oversized record. It went on with a snapshot, and never sent the rows that had come and gone since its last version.

**Cause.** Only changes that were no longer kept, and other columns, counted as a gap.

**Fix.** Before any snapshot, such a sink writes the changes that it owes, or stalls until `accept_gap`. With no bookmark, the topic's last committed version says where they begin. The rule also covers too many standing errors, and a resume that fails at a suspension or a limit. Lost records needed [another fix](lost-records-of-alerts-are-skipped.md).

**Test.** `SinkTest.aSinkWithNoSnapshotMissesNothingOnceItsGroupIsDeleted` and `aSinkWithNoSnapshotSkipsNothingForAnOversizedRow`. The other causes have no test.

**Cost.** An oversized record needs the operator. A sink with the option `key` reads its topic once if its bookmark is lost.

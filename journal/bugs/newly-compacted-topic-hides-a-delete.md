# A source missed deletes if its topic became compacted while it ran

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** The cluster was then down for longer than `delete.retention.ms`. The source ran on, and kept a deleted row.

**Cause.** A reader asked for the topic's settings once, and saved a deadline only for a compacted topic. That deadline also ignored a retention that was lowered later.

**Fix.** Every keyed source saves when it last caught up, and the shortest retention since. A gap is judged by the topic's present settings too.

**Test.** `StallAdviceTest.afterACompactedDelete`, `CompactionTest`.

**Cost.** One stored cell has a new form. A reader asks for the settings every 30 s, and each second while it meets gaps.

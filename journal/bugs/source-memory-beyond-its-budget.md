# Placeholders, headers and wide rows took a source beyond its memory

Found by an independent tester (a model) of the connectors, as three bugs.

**How it showed.** 4,000 small events for rows of 128 KB ran a node out of heap, and so did records with headers of 32 KB. A truncate of rows of 8 KB failed for ever with `54000`.

**Cause.** The budget counted only keys and values, and stored rows were read by count.

**Fix.** Headers count. `ReadPace` sizes each read of stored rows by the bytes of the last, and a wave ends at 12 MiB of them.

**Test.** `WavesTest.wideStoredRowsAreTakenAFewAtATime`, and `SmallNodeTest`.

**Cost and what else was tried.** More round trips for wide rows.

# An index made a count fail with `54000`

Found by an independent tester (a model) of careless load.

**How it showed.** With 16,000 texts of 2.4 kB that start alike, `WHERE url > 'h'` worked until `url` had an index.

**Cause.** The probe for the index's entries was too large, and its error became the read's.

**Fix.** A read whose probe meets a limit of size or memory scans.

**Test.** `IndexReadsTest.aReadWhoseProbeIsTooLargeScans`, which was seen to fail.

**Cost.** Such a read pays for the probe and the scan.

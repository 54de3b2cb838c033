# A skip hid that Kafka had lost another source's records

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** A source had once been given `start_offsets`, and Kafka then trimmed records that it had saved. A second source of its table deleted a row that had moved, and did not stall.

**Cause.** `RivalHistory` took the last skip for the place where the first source had begun.

**Fix.** A Debezium source's first skip keeps the earlier offsets in the option `FIRST_OFFSETS`. For a skip from before format 8 they are not known.

**Test.** `SourceFamilyTest.aRivalsPastReachesBackToWhereItBeganAndNotToItsLastSkip`.

**Cost.** One more stored option. The stall also comes if the lost records are just those that were skipped.

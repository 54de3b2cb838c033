# A new source deleted a row that had moved to another

**Found by** an independent tester (a model) of the fixes to Debezium sources, with events that were made by hand.

**How it showed.** A row had moved to a table whose source had saved it. That topic ended in a record that was JSON but no event. A new source of the other table then deleted the row, with no sign.

**Cause.** Such a record has a mark of zeros. Events with no `ts_ms` did not count as later than that, so `RivalHistory` took it for the rival's latest, and saw no need to search. A real connector's events have that field, and were not tried.

**Fix.** A mark that orders nothing never replaces the latest one.

**Test.** The case `test_control_last_record_is_no_event` of `new_source_misses_a_rivals_past`. The tester saw it fail five times of five.

**Cost.** None.

## What is left

`new_source_misses_a_rivals_past`: the first source was given `start_offsets` before format 8. Its options then [do not say where it began](skip-hides-a-rivals-lost-records.md), so a skip looks like a late start.
Reading the whole topic in both cases would be wrong for a late start: the new source would yield to rows that were never saved, which `SourceFamilyTest.aRivalsPastReachesBackToWhereItBeganAndNotToItsLastSkip` forbids. No code was tried.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).

# After a broker's restore, `start_offsets` made a source drop new records

Found by an independent tester (a model) of the connectors.

**How it showed.** A source had stalled for lost records, and was told to skip forward. It ran again, and 7 of the next 20 records were in neither table.

**Cause.** The skip forgot the last record that was read, so nothing showed the loss any more. The shards kept their places of a higher leader epoch, and took the new records for old ones.

**Fix.** A skip keeps the last record, so the source stays stalled until a `rewind`, which gives the partition new places.

**Test.** `LostRecordsTest.theSourceStopsAndThenReadsOnFromWhereItIsTold` now tries the skip first.

**Cost and what else was tried.** None. Refusing the `ALTER` would have needed the progress in `Preflight`, and could race with the loss.

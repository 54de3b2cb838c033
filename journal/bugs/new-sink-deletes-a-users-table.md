# A new sink deleted the rows of a table that it never filled

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A sink and its table were dropped, and somebody made another table of that name. A sink of the old name deleted its rows. Also, a sink could not delete from its own table if a publication included that.

**Cause.** The row in `dunlin_sinks` outlives both, and had only names. A new table had no replica identity.

**Fix.** The row has the table's oid, which a new sink compares. A new table gets the identity `FULL`.

**Test.** `SinksBeyondKafkaTest.aNewSinkRefillsOnlyTheVeryTableThatItsNameHasFilled`.

**Cost.** None.

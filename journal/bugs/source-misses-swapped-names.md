# A source followed two columns' swapped names in silence

**Found by** reading the code, by the developer (a model) of an earlier fix.

**How it showed.** After two columns had swapped names, an unchanged producer's values went into each other's columns. The same held for a new column with a renamed one's name.

**Cause.** Only a field that no column took was compared with the former names.

**Fix.** Such a field stalls the source until either column has a path. The error gives the statement for old records and that for new ones.
Debezium's events have no paths, so they wait for `accept_table`, which notes the names. To forget the former names instead would have lost a dropped column's unit.

**Test.** `MigratedSourceTest.aFieldWhoseNameHasGoneToAnotherColumnStallsTheSource` and `debeziumsEventsWaitAfterEachSwapOfNamesUntilTheTableIsAccepted`.

**Cost.** One `ALTER SOURCE` after such a migration.

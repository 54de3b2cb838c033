# A checked Debezium source ran on under settings that lose rows and values

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** Columns were left out or cut, and snapshots were partial or off. Each source showed as running.

**Cause.** `DebeziumSettings` had no rule for those.

**Fix.** They are findings, named `column.include.list` and `snapshot`, for the table and the columns that the source follows.

**Test.** `DebeziumSettingsTest`.

**Cost.** None.

# A sink kept a dropped column's values

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A table's last column was dropped, and one of the same name added. The table in PostgreSQL kept the old values for good, while the sink showed as running.

**Cause.** Each kind of sink had its own idea of a change of columns. This one hashed only the live columns' names, and looked only after a delivery.

**Fix.** `SinkLayout` is the one rule of all three kinds. Its name covers all stored columns, their types and the key, and a writer checks the catalog after it takes any changes. A column that the relation has lost is set to its default in PostgreSQL.

**Test.** `SinkMigrationsTest`, which runs four sinks through 15 migrations and replaces.

**Cost.** Each sink to PostgreSQL compares its table with a snapshot once after the upgrade. Kafka's old bookmarks still count.

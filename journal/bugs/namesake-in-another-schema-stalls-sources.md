# A table's namesake in another schema stalled sources

**Found by** an independent tester (a model) of the fixes to sources. The fix for topics that are named after their tables had caused it.

**How it showed.** Sources followed `orders` and `items` of `public`. A transaction wrote `public.items` and `audit.orders`, and the source of `items` waited for an event of `orders`.

**Cause.** A name with no schema matched a table of any schema in the transaction's end.

**Fix.** It means the one in `public`, as it does for the checks of the database. Others need `database_table`.

**Test.** `namesake_in_another_schema_stalls_sources` among the fixed known issues, with real Debezium.

**Cost.** A source of another schema with a renamed topic, no `database_table` and no checks was not waited for, until it [learned its table](guessed-table-tears-transactions.md).

# Sources that guessed their tables from their topics tore transactions

**Found by** an independent tester (a model) of the connectors. The [fix for a namesake](namesake-in-another-schema-stalls-sources.md) had brought a part of it back.

**How it showed.** Connect renamed `shop.sales.orders` to `orders`, and the sources had no `database_table` and no check of the database. 32 of 64 reads had half a transaction. A name such as `cdc_orders` did the same.

**Cause.** A source's table was guessed from its topic's name. A transaction's end did not name that, so nobody waited for the source.

**Fix.** The source of a renamed topic logs the table of its first event as the option `EVENT_TABLE`, before it saves that. A snapshot's row counts too. Only a `database_table` with a schema comes before it. Two earlier fixes had each tried another guess.

**Test.** `SourceFamilyTest.soDoThoseThatKnowNoTableEvenBeforeTheirFirstEvents`. The tester's script with a real connector passed too.

**Cost.** One more stored option, and one more start of the source's readers.

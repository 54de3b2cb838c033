# Topics that were named only by their tables tore transactions

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Connect renamed `shop.public.a` to `a`. The sources passed all checks, and a total that is always 0 was not in 13 versions.

**Cause.** A transaction's end names `public.a`. A source known as `a` seemed to have no part in it.

**Fix.** A name with no schema matches that table in any schema, and in `public` first. To assume `public`, as the checks do, would have left unchecked sources of other schemas torn.

**Test.** `SourceFamilyTest.soDoThoseWhoseTablesAreNamedWithNoSchema`.

**Cost.** If another schema has a published table of that name, its transactions can stall the other sources, until `database_table` has the schema.

# A table with the name of a catalog took no writes

Found by an independent tester (a model) of the first fixes to access.

**How it showed.** `INSERT INTO pg_class` gave `42P01` after `CREATE TABLE pg_class`. The released builds took it.

**Cause.** The fix that puts `pg_catalog` first for a bare name also covered the targets of writes, and no catalog can be written.

**Fix.** A target is always a user's relation. `SUBSCRIBE` of such a name gives `0A000`, and says to write `public.` before it.

**Test.** `TablesTest.aTableWithTheNameOfACatalogTakesWrites`.

**Cost.** None. A read of the bare name still means the catalog.

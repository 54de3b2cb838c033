# An identity column broke SQLAlchemy's reflection, and arrays were listed as `text`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `MetaData.reflect` got `42P01` for `cases_id_seq`. `\d`, JDBC and `pg_dump` called each array column `text`.

**Cause.** `regclass` knew no sequences, and `pg_attribute` took each OID from a table that has no arrays.

**Fix.** `regclass` finds sequences by name and by OID. `pg_attribute` has the array's OID, and `format_type` keeps its elements' length.

The first fix stopped there, and reflection then failed at `json_build_object`. Queries of the catalog now have it, for whole numbers and booleans.

**Test.** `DumpTest.aColumnsSequenceCanBeLookedUp`, and the array case of `aDumpMeansTheSame`.

**Cost.** None.

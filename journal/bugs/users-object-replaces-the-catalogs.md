# A user's object replaces the catalog's

**Found by** an independent tester (a model) of access.

**How it showed.** An analyst's `risk.pg_stat_activity` answered the administrator. Her `pg_cancel_backend` said true and cancelled nothing, even after `pg_catalog.`. Her view `orders_id_seq` hid that sequence.

**Cause.** The test for `pg_` looked at the full name. The catalog's functions were tried only after users'. Sequences are not in the catalog, so nothing kept their names.

**Fix.** `SystemNames` lists PostgreSQL's names, also those that are missing here. A bare name among them reads no user's relation, and writes one only for its owner. No function can take one, and `pg_catalog.f()` is never a user's.
`SequenceNames` refuses a definition that would give a relation and a sequence one name, and finds sequences on the search path.

**Not changed.** That refusal is the binder's, so two definitions that race can still share a name. The relation then wins.

**Test.** `SystemNamesTest`, and `UsersTest.noViewPassesForACatalogAndNoActivityShowsAKey`.

**Cost.** A relation with such a name needs its schema.

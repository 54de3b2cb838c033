# `pg_stat_activity` showed a Kafka client's private key

Found by an independent tester (a model) of users and grants.

**How it showed.** The text of `CREATE SINK ... ssl_key = '...'` was listed.

**Cause.** The words at which a text is cut did not include it.

**Fix.** They do.

**Test.** `UsersTest.noViewPassesForACatalogAndNoActivityShowsAKey`.

**Cost and what else was tried.** None.

# `pg_stat_activity` showed a webhook's URL and token

Found by an independent tester (a model) of the connectors to PostgreSQL, and by one of access.

**How it showed.** After `CREATE SINK`, another session read the whole text. And a statement that lacked a closing quote got its password back in the error.

**Cause.** The words that hide a text and the options that are hidden in errors were two lists, and neither had the webhook's. Syntax errors used none.

**Fix.** `Option.secrets` is the one list. `Secrets` finds where a text may begin to hold one, for `pg_stat_activity` and for syntax errors. It also hides every string of a statement on a connector, since an option's name may be misspelled.

**Test.** `ShownSecretsTest`.

**Cost.** A query with `url = '...'` is cut there too, and its syntax error quotes no later string.

# `sslmode=require` ignores the authority that was given

**Found by** the first test of a subscription with TLS.

**How it showed.** With `sslmode=require` and a `database_ssl_ca`, a database with any certificate was accepted. libpq checks the chain in that case.

**Cause.** Only `verify-full` got the factory with the authority.

**Fix.** That pair now means `verify-ca`, which can also be named.

**Tests.** `SubscriptionTest.tlsChecksTheDatabasesCertificate`.

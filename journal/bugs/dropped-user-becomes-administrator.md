# Without credentials, `DROP USER` made that user an administrator

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted.

**How it showed.** A client that got `42501` as `ann` could read everything once `ann` was dropped.

**Cause.** On such a cluster a name that is nobody's has all rights.

**Fix.** The catalog remembers dropped names, and they cannot log in until a user has them again.

**Test.** `UsersWithoutCredentialsTest.aDroppedUserDoesNotBecomeAnAdministrator`.

**Cost and what else was tried.** A name in the catalog for each dropped user. Those that an earlier release dropped are not known.

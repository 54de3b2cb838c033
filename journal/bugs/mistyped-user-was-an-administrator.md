# A mistyped user was an administrator

**How it showed.** With no credentials, `feed` could only insert, but a client that called itself `fede` could read and drop everything.

**Cause.** Any name that was no user's stood for `admin`, so that a new cluster works with whatever name a driver sends.

**Fix.** That now holds only until the first user exists. Then an unknown name gets `28000`, as from PostgreSQL with `trust`. Sessions that are open go on, since one of them has created that user.
A name is therefore settled as soon as the node has confirmed its catalog, and not at the session's first statement. A client that gives no name, as Dunlin's commands do, is still the administrator: without credentials anybody may say `admin`.

**Tests.** `UsersWithoutCredentialsTest.aMistypedNameIsRefused` and `RecoveringNodeTest`.

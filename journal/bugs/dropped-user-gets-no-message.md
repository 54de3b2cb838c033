# A dropped user's connection is closed with no message

**Found by** an independent tester (a model) of the clients.

**How it showed.** With no credentials, a dropped user's login succeeded, and was then sometimes closed with no error. An idle Java client whose user was dropped was told nothing either.

**Cause.** A name is taken before the cluster has confirmed it, so that operators can look at a node that is cut off. From reading, the refusal came moments later, and a client that was already sending lost it. The Java protocol had no farewell for an input that the node had ended.

**Fix.** A name that the node knows as dropped is settled during the login, which gives `28000` in every protocol. An idle Java client gets `57P01`.

**Tests.** `UsersWithoutCredentialsTest.aDroppedUserDoesNotBecomeAnAdministrator` and `anIdleJavaClientIsToldWhyItsConnectionEnds`. Both failed without the fix.

**Cost.** Such a name gets `57P03` from a node that is cut off.

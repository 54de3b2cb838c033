# A function was refused to all but its owner

**How it showed.** An independent tester (a model) called an administrator's SQL function as a plain user, and got `42501`, "was revoked meanwhile". No release had it.

**Cause.** Anyone may call a function, so it has no grants. The check at binding knew that. The second check, which looks for a revoke while the statement runs, wanted the date of a grant and found none.

**Fix.** That right dates from the start. The tables that the body reads are still checked for the caller.

**Test.** `UsersWithoutCredentialsTest.anyoneMayCallAFunctionWhichReadsWithTheCallersRights`. The earlier tests of functions all ran as an administrator.

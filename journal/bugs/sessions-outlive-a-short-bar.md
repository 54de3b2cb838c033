# Sessions outlive a short `NOLOGIN`, and cursors a short revoke of everything

**Found by** an independent tester (a model) of the clients and of access.

**How it showed.** After `NOLOGIN` and at once `LOGIN`, most idle sessions went on. An idle session kept its seat after a new password. A cursor that slept through a revoke and a new grant of `pg_read_all_data` went on.

**Cause.** Each check looked at the user's present powers, and the one for idle sessions not at the password.

**Fix.** The catalog keeps when each user was last given `LOGIN` and the right to read everything, as it does for grants. A session or a cursor compares that with its own start. Idle sessions get the same check as busy ones. The session that sets a password accepts the new one beforehand, since that governs before its answer comes.

**Tests.** `UsersTest.sessionsEndAtAShortBarAndIdleOnesAtANewPassword` and `aSubscriptionEndsAtARevokeOfEverythingThatItHasSleptThrough`.

**Cost.** Two numbers for each user in a recap of format 6. A cursor also ends if it sleeps while its user is given the right to read everything and then loses her grant, since the dates cannot show that the two overlapped.

**Left at first.** A `COPY FROM` that was open during a revoke and a new grant was saved, and the manual was changed to allow that. It has [since been fixed](copy-outlives-a-short-revoke.md).

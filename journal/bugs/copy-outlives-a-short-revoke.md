# A `COPY FROM` outlives a revoke that a new grant follows

**Found by** an independent tester (a model) of the clients and of access, together with [the same for sessions](sessions-outlive-a-short-bar.md). The fixer (a model) found it in uploads over HTTP too.

**How it showed.** A `COPY FROM` was open during `REVOKE INSERT` and a new `GRANT`, and all its rows were saved. The manual had promised `42501`, and was weakened in place of a fix.

**Cause.** The check as it saves looked only at the present grants. Only the right to read had a date.

**Fix.** The other privileges and `pg_write_all_data` have dates too. An upload notes its user's newest grant as it begins, and saves only under one that is no newer. The promise is back.

The new dates are kept in memory alone. They are only compared within one upload, which ends with its node, so no format changes.

**Tests.** `UsersTest.aCopyEndsAtARevokeOfWhatItNeedsThoughAGrantFollows` and `HttpsTest.anUploadEndsAtARevokeThoughAGrantFollows`. Both were seen to fail without the fix.

**Cost.** One entry in memory for each granted privilege. As with a cursor, an upload also ends if its user gets the privilege in a second way and then loses the first, since the dates cannot show that the two overlapped.

**Chosen against.** One date for each user's or table's last revoke, which would end uploads that the revoke does not concern.

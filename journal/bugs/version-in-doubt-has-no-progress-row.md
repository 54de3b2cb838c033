# A version just before a skip has no `progress` row of its own

**Found by** an independent tester (a model) of the core, with a record of clients.

**How it showed.** Four of seven nodes were killed under bulk writes. A subscriber got the changes of one version with no `progress` row, and then those of a later one with its row. The checker expects a row for each changed version, as the guide said, and failed 1 of its 54 checks. Split by each row's own version, the record held all 54. No row was lost or repeated.

**Cause.** It is the price of [another fix](after-fails-or-skips-next-to-a-skip.md). A lost history may have the same number, so a subscriber must never be left at such a version.

**Not fixed.** A `progress` row there would bring back a resume that skips changes, which is worse. That entry lists the other options, none of which was built. The guide now states the exception, and the known issues list it. No test is expected to fail for it, since `LostVersionsTest` demands the present behaviour.

# `AFTER` skips versions in silence when their changes are not kept

**Found by** an independent tester (a model) who checked the promises.

**How it showed.** One version stood for several, so a row that came and went was never sent.

**Cause.** Where no changes were kept, the subscriber got the difference between its version and the newest.

**Fix.** It gets the difference for one version at a time, until it reaches kept changes. If the shards no longer have a version, it gets `72000`.

**Tests.** `SubscribeTest.versionsWhoseChangesWereNotKeptComeOneByOne`.

**Cost.** Each such version scans the relation twice. So a large one that had no subscriber gets `72000` where it got a merged version. Not measured.

**Chosen against.** Always `72000`, which would also break reading a small relation and at once subscribing after that version.

# A subscriber was told to resume, where a row was in error

**How it showed.** A user who may not read a view's tables subscribed to it, and a hidden row failed. If a version with no changes had come just before, she got `57014`, "the subscription is closed", in place of the row's error.

**Cause.** A cursor first gives the progress row that it owes, and then asks again. `SoundVersions` had closed its source by then, and passed on that source's error.

**Fix.** It keeps its first error, and gives that to every later call. Nothing else was tried.

**Test.** `UsersTest.noRowGoesMissingToTellTheGroupOfAHiddenOne` now makes such a version, and failed without the fix.

# A constant that can never work went live

**How it showed.** A rule was replaced with `AT TIME ZONE 'Europe/Pariss'`. The replace succeeded, the rule's alerts were deleted, and each row became an error that did not name the zone. Units, patterns, formats and casts did the same.

**Cause.** A call that fails on its constants stays a call, so that a branch which no row takes does no harm. Nothing looked at a call with some constant arguments at all.

**Fix.** `FailingConstants` goes through the plan of a new view, plain or materialized, and through each new `CHECK`. It puts in the constants that come from subqueries, and leaves out the branches that constants rule out.
`ConstantArguments` then runs each call with samples for its other arguments, and the definition is refused if all fail for the constants' sake. Stored texts that an upgrade or a replace binds again are not judged, so no view stops for it.

**What else was tried.** A list of functions, each with a check of its own, would have missed `substr(t, 1, -1)`, `make_date(y, 13, 1)` and each later function. Samples missed two kinds at first.
`to_timestamp(t, '... TZH')` fails on most samples before it reaches `TZH`, so an error that quotes a constant or says `0A000` now decides. A group that cannot be read fails only where the pattern matches, and has the one check of its own.

A division by zero behind a condition is let through, since that is how people raise an error on purpose.

**Test.** `FailingConstantsTest` has 36 refused values in four kinds of definition and two zones, and 22 that must be accepted. In 1,716 random cases, 46 more views were refused. Each of the 27 such refusals that were read was of a constant that always fails.

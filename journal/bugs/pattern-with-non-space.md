# `\S` in a pattern with a group gave another text, or "invalid regular expression"

Found by an independent tester (a model) who compared answers with PostgreSQL.

**How it showed.** `substring('app.tar.gz' FROM '^(\S+\.(?:tar\.gz)?)\w*')` gave `app.tar.`, though the same with `[^ ]` is refused. `(\w+) \S` got `2201B`.

**Cause.** `RegexGroups` decides whether RE2 divides a match as PostgreSQL does. Its tokens did not know the `^` in `[[:^space:]]`, so it cut that set short.

**Fix.** It reads the whole set. A `Regex` also keeps the verdict of format 7 for replays, and the upgrade lets old `CHECK`s go on reading their groups.

**Test.** `MeaningsTest.format7MisreadTheGroupsOfPatternsWithNonSpaces`, which was seen to fail, `OldChecksTest` and `Format7Test`.

**Cost.** Some patterns with `\S` now get `0A000`.

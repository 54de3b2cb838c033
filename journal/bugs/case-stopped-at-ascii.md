# Case stopped at ASCII

**How it showed.** `'MÜLLER' ILIKE '%müller%'` was false, so a rule that screens names missed them. So did `lower`, `upper`, `initcap` and `~*`, and `\w` and `\y` did not take `é` for a letter.

**Cause.** They followed the `C` locale, as did the PostgreSQL of the tests. Few real databases do.

**Fix.** `Ctype.UNICODE` maps each character as `C.UTF-8` does. A replay of an older write has `Meaning.FORMAT_6`, and the upgrade gives stored checks the ASCII functions, so that their rows still pass. `COLLATE "C"` chooses those too.

RE2's classes and `\b` know only ASCII, and its flag for case can hang. Writing each class out as ranges would have taken hundreds of them, and left `\y` wrong.
So `UnicodeRegex` rewrites the text instead: characters that a pattern cannot tell apart become one symbol, and letters get ASCII symbols if there is a `\y`. ASCII text takes the old way.

**Tests.** `UnicodeAgainstPostgresTest` compares every cased character, and 1,500 random patterns, with PostgreSQL, which all tests now start with `C.UTF-8`. `MeaningsTest` and `Format6Test` hold the old results.

# `dunlin sql` changed text

Found by independent testers (models) of the connectors and of the operator's tools.

**How it showed.** With no locale, `-c` saved `Müller` and `Möller` as one key. `-f` turned CR and CRLF inside values into LF.

**Cause.** The JVM decodes arguments by the locale, and the script was read by `readLine`.

**Fix.** The launcher sets `C.UTF-8` if the locale is ASCII, and `-c` refuses a text with U+FFFD. Line ends inside quotes and in `COPY` data are kept.

**Test.** `SqlCommandTest.textIsSavedAsItWasGivenOrRefused` and `ScriptTest`.

**Cost and what else was tried.** A real U+FFFD must come by `-f` or an escape. A script that was saved with CRLF now has them in values of several lines, as with psql.

# A view's name forged lines in a node's log

Found by an independent tester (a model) of users and grants.

**How it showed.** A name with line breaks became a line with a time and a level of the user's choice.

**Cause.** Messages were written as they were.

**Fix.** `LogLines` escapes control characters in every message, and indents stack traces. It also writes `ERROR`, as the manual says, where the JDK wrote `SEVERE`.

**Test.** `LogLinesTest`.

**Cost and what else was tried.** The property `java.util.logging.SimpleFormatter.format`, which no page named, has no effect now.

# A text within the limits stops a small node

**Found by** an independent tester (a model) of access.

**How it showed.** 330,000 times `SELECT 1;` ran a node of 256 MB out of memory.

**Cause.** The cost of parsing was guessed from the commas.

**Fix.** The sessions' share pays for tokens as the lexer finds them.

**Tests.** `ParsingTest`.

**Cost.** None.

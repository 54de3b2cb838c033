# The console's Queries page shows views as live during an outage

**Found by** an independent tester (a model) of the console.

**How it showed.** While the cluster could answer nothing, every view had a green `live`.

**Cause.** `dunlin.queries` answered from an old catalog. Once it failed instead, the page showed the error, and kept its last list with the green badges.

**Fix.** With no answer, each view is shown as `unknown`, with no cost.

**Test.** "no query is shown as live during an outage", in Chromium, under `ConsoleTest`.

**Cost.** None.

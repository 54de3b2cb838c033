# The console ran an old write again, and showed old lists and cut values

Found by an independent tester (a model) of the console, as three bugs.

**How it showed.** After Enter on a relation, or after Stop, Run took the whole draft. The list of relations was never renewed. Long values were cut.

**Cause.** Enter also reached the editor, and Stop took its focus, so the selection went. The list was read once, and its error swallowed. Cells had an ellipsis.

**Fix.** Neither loses the selection. The list is read every 2 s, and its error shows. Cells wrap.

**Test.** The console's case "Enter on a relation, or Stop, does not make the draft run".

**Cost and what else was tried.** One more small read every 2 s while that page is seen.

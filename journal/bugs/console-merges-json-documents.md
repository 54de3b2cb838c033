# The console showed two `json` groups as one

**Found by** an independent tester (a model).

**How it showed.** A view had the groups `{"plan":"pro"}` and `{"plan": "pro"}`. The console showed one row, and a wrong total as live once the other was deleted. It also dropped duplicate members, and reordered keys that look like numbers.

**Cause.** The page parsed each document with the rest of the answer, printed it again, and keyed its rows by that.

**Fix.** It asks for `?json=text`, under which a node sends each document as a string with its stored text. The page's handling of the document `null` went with that.
Cutting the text out of the answer in the page was rejected: the node turns a document's line breaks into spaces, so two groups would still be one.

**Test.** The case "a json document is shown as its own text" in `console-cases.js`, seen to fail in Chromium.

**Cost.** One more parameter of the HTTP interface.

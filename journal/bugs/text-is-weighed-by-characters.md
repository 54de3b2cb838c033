# Chinese text under a subscribed join runs a node out of heap

**Found by** an independent tester (a model) of the clients.

**How it showed.** A join gave each of 16,000 new rows a text of 7,500 Chinese characters, and the view had a subscriber. A node of 512 MB ran out of heap in five runs of six. ASCII text passed.

**Cause.** A text weighed one byte for each character. These take two on the heap, and three once they are encoded for subscribers and checkpoints. So a stage could hold three times its [bound](../../docs/internals/backfill.md#halts-and-rebuilds).

**Fix.** That bound counts a text by the larger of those two sizes, and the estimates of the heap by the first. Both go by the widest of eight characters, since Java does not tell a string's size and a scan of every text would be slow.

**Test.** `RowBytesTest`. With each character counted as one byte again, its two cases beyond Latin-1 fail. In one run of the tester's script with the fix, each write flooded the view, the subscriber crossed all three rebuilds, and no node stopped.

**Cost and what is left.** Such text floods a view, and fills a session's memory, with fewer rows than before. A text with only a few wide characters may still count as narrow, and then takes twice its weight on the heap.
The limits on a write's own rows still count characters. Replays and repeats must cut and judge a write as its first try did.

# Large reads through an index lost rows

**How it showed.** Over 10 million payments, `count(*) WHERE merchant = 0` gave 84,122 through an index, and 1,004,502 by a scan. An independent tester (a model) saw it too. It was never released.

**Cause.** An index's leaves are read by their hashes, in steps. `Targets.keysFrom`, which keeps the keys that are left after a step, hashed them again from their cells. A lookup by hashes has no cells, so every later step looked for the wrong key.

**Fix.** It keeps the hashes.

**Test.** `KeyCursorTest`. A test through SQL with 200,000 fresh rows passed without the fix, and so did 30 seeds of the simulator, though two other seeds of `--windows` then failed on it.

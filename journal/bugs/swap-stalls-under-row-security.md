# A swap stalls a sink whose table refers to itself under row security

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** The table refers to itself `ON DELETE CASCADE`, with a policy that shows all rows. Two childless rows swap a unique value, and the sink stalls with `23505`. `5074c773` delivers it.

**Cause.** The fix of cascades to rows that a policy hides brought it. `ChangedRows` counts such a table among those that refer to it, so the sink's own deletes look like a cascade.

**Not fixed.** No code was tried. That fix stays, since the bug before it lost rows.

**Test.** `swap_stalls_under_row_security`, which is expected to fail.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.

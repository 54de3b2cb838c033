# An update of wide rows was refused on a cold node

**How it showed.** Once, on a busy machine, `CarelessTest.everyViewEndsRightUnderACrossedLoad` got `54000` for `UPDATE items SET amount = 9, note = upper(note)`,
with notes of 1,024 characters. The test did not print the message, so the cause of that one run is inferred. It prints messages now.

**Cause.** A piece's trial allowed 0.1 s and 40 µs a row, however wide the row. `upper` takes 3 µs on such a note once it is compiled, but 60 to 170 µs
in the JVM's interpreter. With `Ctype` and `Texts.shift` kept from the compiler (`-XX:CompileCommand=exclude`), 4 runs of 4 failed on that statement
with "the write's expressions take too long for so many rows".

**Fix.** A wide row has 40 µs for each 256 bytes, up to 2 MiB a piece. That is the time which a piece of 8,192 narrow rows already had.
The same 4 runs then passed. The meter of views still allows a fixed time for a row, and was not tried in this way beyond those runs.

**Test.** `TrialMeterTest`, of which two cases fail without the fix.

**Also tried.** Ten plain runs side by side did not show it.

**The first allowance was too small.** At 40 µs for each 256 bytes, the test failed again on a busy machine, now with that message. It is 40 µs for each 96 bytes, so a piece of wide rows may hold a worker for 1 s, where it had 0.4.
`TrialMeterTest`'s refused cases moved with the limit. The meter still cannot tell cold code from slow code.

**Still open.** A reviewer of tests (a model) kept `Ctype` and `Texts` from the compiler. Twenty calls on each note were then refused, and passed with the compiler. That is the known issue `cold_node_refuses_a_wide_update`.
In one run under `-Xint`, the two loops of `upper` took 143 µs on a note, of 427 allowed. A copy of `Ctype.isAscii` took 96 of them. Over a `char[]` it took 22, but nine times as long once compiled, so it was left.

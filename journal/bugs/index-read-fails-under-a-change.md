# A read through an index failed beside `DROP INDEX`, and after a kill

**How it showed.** An independent tester (a model) got `42P01` for 2 of 1,634 reads while an index was dropped and made again. Once, 4 s after a kill, a read got `XX000` from a `NullPointerException`.

**Causes, found by reading.** The read took the end of its index for that of its table. And it asked for its rows after its probes with no check that the term had lasted.

**Fix.** In both cases the read is planned again. The tester's loop then had no error in 2,835 reads, which is too few to prove it.

**Left.** `IndexReadsTest` drops an index under reads in the simulator, but passes without the fix too. The second case has no test, and its cause is unconfirmed, since a node logs no stack for `XX000`.

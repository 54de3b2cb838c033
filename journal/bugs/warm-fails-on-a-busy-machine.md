# `dunlin warm` failed on a busy machine

Found by two full runs of the tests, under other load.

**How it showed.** `CodeCacheIT` failed with "the rehearsal failed", and its log was gone. Twelve runs of `warm` at once on 16 cores all failed.

**Cause.** The rehearsal runs the benchmark at a fixed rate. Its nodes rightly refused a probe's write as overloaded, which fails a benchmark.

**Fix.** A refusal that passes ends the rehearsal's load, and not the rehearsal.

**Test.** `CodeCacheIT`, but only on a busy machine. By hand, six runs at once on 8 cores now all succeed.

**Cost and what else was tried.** None.

# `COPY TO` and `COPY FROM` dropped a first value's U+FEFF

Found by an independent tester (a model) of the operator's tools.

**How it showed.** A dump whose first text began with that character was restored without it.

**Cause.** The reader skips a byte order mark, and the writer left the character bare.

**Fix.** The writer escapes or quotes it.

**Test.** `CopyTest.aValueThatStartsLikeAByteOrderMarkComesBack`.

**Cost and what else was tried.** None.

# A large write that outlasts a later one gets `40003`

**Found by** an independent tester (a model) of the write path.

**How it showed.** Under `--remember-writes 1m`, a large `UPDATE` ended over a minute after a later large `INSERT`. It was saved, but got "the cluster has not given its version".

**Cause.** A stage's version was registered under one producer for all stages, with its number as the sequence. Once a higher one was forgotten, the lower was too old.

**Fix.** Each stage has a producer of its own.

**Test.** `StageVersionsTest`, which failed before. The tester's script passes too, but proves nothing now: its write no longer takes a minute.

**Cost.** Each large write leaves the trace of one more producer.

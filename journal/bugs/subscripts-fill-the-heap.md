# Sixty subscripts of one long array stalled or stopped a node

Found by an independent tester (a model) of careless load.

**How it showed.** One `SELECT` of a row of 1 MB made others wait for up to a minute.

**Cause.** Each subscript kept its own parsed copy of the last array, which no meter counted.

**Fix.** A subscript makes only its own element. It remembers where every eighth one begins, and holds that weakly.

**Test.** `LongArraysTest.aSubscriptMakesOneElement`, which was seen to fail.

**Cost.** `unnest` passes up to seven elements for each. One of 160,000 elements took 0.7 s.

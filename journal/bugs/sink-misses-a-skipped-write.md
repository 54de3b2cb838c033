# A sink ran on though PostgreSQL had skipped a write, or a swap had wiped a column

**Found by** a fixer (a model), while writing [a rule for targets](../sink-targets.md).

**How it showed.** A trigger returned NULL for some rows, or a policy hid them, and the sink showed as running with a copy that differed. And when rows swapped a unique value, they lost what they had in columns that only PostgreSQL has.

**Cause.** An insert had only to add some row, and a refill counted nothing. A refill that deleted rows to insert them again looked after other tables' rows, but not its own columns.

**Fix.** Each statement must change exactly the rows that it names, and after a snapshot the table must show as many as that has. Rows are deleted to be inserted again only if no trigger sees it and their own columns are NULL.

**Test.** `SinksBeyondKafkaTest.aWriteThatATriggerSkipsStallsIt`, `rowsThatAPolicyHidesFromItStallIt` and `aSwapStallsItRatherThanWipeAColumnThatOnlyTheTableHas`, seen to fail.

**Cost.** One count of the table for each snapshot. A swap now stalls if an own column has only its default, such as the time of the insert, until the constraint is `DEFERRABLE`.

# A new default stalled an unchanged producer's corrections

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** After `SET DEFAULT` of a column that records leave out, each correction of an older row would "wipe its stored value". After `DROP DEFAULT`, any unknown field made a record bad.

**Cause.** Only the present default counted as a value that nobody had sent.

**Fix.** A source remembers its table's former defaults, and a correction keeps such a value. To keep any stored value would leave a wrong one where a producer leaves NULLs out. A source that is created later knows only the default with which a column was added, and stalls as before.

**Test.** `MigratedSourceTest.aCorrectionKeepsTheDefaultThatItsRowOnceGot`.

**Cost.** One more stored option of a source.

# A change of the retention got writes refused on guests

**Found by** `BenchCommandTest`'s `true-size` run, just after late guests came in. Six more runs all showed it.

**How it showed.** Two or three of the Java client's writes got `57P03`, "a definition has changed meanwhile", when the retention was shortened. The client sent them again, and nothing was lost.

**Cause.** A guest checks a write again if its catalog changes on the write's way, and refused it at any change of the table.

**Fix.** A change of the retention alone lets the write pass, since the shards judge a row's age. A write that must be saved whole is still sent again, and so is any write across a migration.

**Test.** That run, which requires that nothing is refused.

**Cost.** None.

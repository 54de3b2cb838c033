# The retries of a flooded build took the same steps

**Found by** `KeptRowsTest`'s case of views that read the time, on seeds that CI did not run: 1, 7, 15 and 21.

**How it showed.** A view stayed suspended for over a minute, or a read got `55000`. It was feared to be a wrong answer, but no comparison had failed.

**Cause.** In those seeds a restarted node, which has none of the test's tiny limits, became the coordinator. Each flood divides only the number of rows that fit in the coordinator's own memory, which there was about 10,000 times that of the others.
So another bound sized the steps. Each of eight tries in a row took 1, 8 and 50 rows, and flooded at the same place. [The earlier fix](rebuild-never-ends-on-unequal-heaps.md) reaches a ratio of 2,187, and only from the second rebuild on.

| option | |
|---|---|
| A scan that has flooded takes at least 12 steps, and three times as many after each further flood | Chosen. It needs no knowledge of the other nodes, and each retry is smaller until a step has one row |
| Stay under a third of the step that flooded | A correction may flood a build during its first steps, and a large table would then go a row at a time |
| Tell the least bound of all nodes in the barriers | It would also spare the first flood, but the barrier's word of shortages has no bits left. Not built |

**Test.** That case now runs seeds 0 to 7 in CI, where it ran three of them. Seeds 0 to 31 pass.

**Cost.** After one flood, the build of a small table takes 12 steps, or about a second. Large tables already took more.

# Fourteen careless cases, and ten times their rows

An independent checker (written by a model) sends each case to three node processes of one core, with heaps of 512 MB or 1 GB. A case holds if no node dies, three other clients never wait over 2 s,
a legitimate statement gives the right answer, and afterwards the view can be dropped. The nodes shared four cores of a machine of 32, which other work oversubscribed. Each row is one run.

At commit 16ed4831, under a load average of 57 to 142, all held at the first try.

| case | rows | the statement | longest wait |
|---|---|---|---|
| five rates revise a whole join | 4 million | right | 0.9 s |
| a cube of six columns | 300,000 | canceled after 60 s | 1.1 s |
| a costly expression | 200,000 | `54000` | 1.1 s |
| a canceled `SELECT` | 2 million | canceled | 0.3 s |
| a `DELETE` in cold groups | 4 million | right | 0.4 s |
| an `UPDATE` in cold groups | 9 million | right | 0.6 s |
| a read of a running total | 2 million | `54000` | 1.1 s |
| sixty `SELECT`s at once | 1.5 million | 6 answered, 54 `53200` | 1.4 s |
| a comparison with the average | 1.5 million | 391 statements, all done | 1.0 s |
| 3,600 windows for each row | as they come | 353 statements, all done | 1.3 s |
| a catalog of 52,000 columns | | right | 0.3 s |
| text that is doubled 15 times | 1,000 | done | 0.9 s |
| 16 kB in each row of a view | 500,000 | canceled after 60 s | 0.9 s |
| a build over a running total | 2 million | `54000` | 0.7 s |

Five were then run with ten times the rows at the default heap of 2 GB, on the code of bc0e382e but for a test. Legitimate statements had ten times as long. No node died.

| case | rows | load average at the end | the statement | longest wait |
|---|---|---|---|---|
| five rates | 40 million | 232 | right after 123 s, by a rebuild | **2.4 s** |
| sixty `SELECT`s | 15 million | 437 | 52 canceled after 60 s, 8 `53200` | **3.1 s** |
| the same, with a log of the collector | 15 million | 120 | 45 canceled, 15 `53200` | 1.0 s |
| 16 kB in each row | 5 million | 316 | canceled | 1.6 s |
| the cube | 3 million | 278 | `54000` | 0.9 s |
| a build over a running total | 20 million | 282 | `54000` | 1.2 s |

**Two failed by their waits, and the cause is not known.** No node logged a new roster or any warning but the flood's. The second run of the `SELECT`s was to look for long collections, and the longest took 118 ms.
That it held says little about the first. The machine is a suspect, but nothing shows that. Run both on a quiet one.

## Tests that had been loosened

| what had gone | now |
|---|---|
| A full cluster on real nodes | `MemoryTest.aFullClusterRefusesGrowthAndGoesOnWithAllElse`. Large groups no longer fill a node, so 24 window functions do |
| A write that fills the memory on its way | `BoundsTest.whileOneHeapIsNearlyFullOnlyGrowthIsRefused` has it |
| The others' waits | `CarelessTest` with `-DwaitMillis=2000`. In two runs the same two cases passed 2 s, by 0.1 to 0.6 s, which is a known issue. With no clock, it requires service while a slow query runs |
| Wide rows, many views, hot keys and builds together | `CrossedLoad`. Eighteen seeds ended right. In one the others waited 4.1 s, and under 2 s when it ran again. That was not looked into. At ten times the rows, that seed [stops nodes](bugs/update-under-many-views-stops-nodes.md) |
| Chaos excused a forgotten write after 10,000 others | Only after a day |
| Chaos read with simple queries | It prepares them again |
| The simulator excuses a replay or a roster once a shard meets a flipped bit | Left as it is |
| `DiskGrowthTest` goes by the mean | Left as it is. `FullDiskTest` fails on any peak past a disk's size |

# A long run with all kinds of fault

The aim was 20,000 seeds. They ran in a busy machine's idle time, and moved to newer code five times, with new seeds.

| commit | seeds | count | failed |
|---|---|---|---|
| 16ed4831 | 100002000 to 100004749 | 2,750 | 100003871, 100003959, 100004552 |
| 3b047ebe | 100004750 to 100006999 | 2,250 | 100006122 |
| 32525db3 | 100007000 to 100009749 | 2,750 | none |
| 77bebfc1 | 100009750 to 100011749 | 2,000 | none |
| adb0ca9c | 100011750 to 100013249 | 1,500 | none |
| 758e67ce | 100013250 to 100021999 | 8,750 | none |

Each of the four passes at its own commit with the fixes applied.

| seed | cause |
|---|---|
| 100003959 | [A checkpoint missed its turn](bugs/checkpoint-misses-its-turn.md) |
| 100003871 | The simulator held a lost message on a connection that had already broken. Its time-out ended the sound link eleven seconds after the fault, and that took a roster |
| 100004552, 100006122 | The last reads met a bad sector, and the repair took a roster. The check allowed that for a flipped bit, and did not know of bad sectors |

## Other clients

Seeds 100040000 to 100040059 also ran with each other kind of client, at adb0ca9c. The run with `--expiring` was cut off by a time limit, before its end.

| clients | failed | cause |
|---|---|---|
| `--banking` | none | |
| `--staging` | 100040054 | A named, staged write was answered with version 33, and a repeat with 35. Four nodes had a stuck disk and lost lanes. [Most likely fixed](bugs/repeat-of-a-staged-write-gets-a-later-version.md) |
| `--expiring` | 100040009, 100040024, 100040026, 100040030 | The watcher took a version in doubt as part of the next. Fixed |
| `--expiring` | 100040019 | [Mended in the model](checks-made-strict-again.md). A put from before an `ADD COLUMN` replaced a row that had a value there. The engine left that value alone, as the manual says, and the model expected the default |

## What the simulator has

It has growth with old or empty folders put back, wrong clocks with kills, loss by size and by lane, two stuck disks, and reads that fail. Damage counts against a group only while it lies under a running node, until its file is gone.
Disks have a size in `FullDiskTest` and `KeptChangesTest`, and not in seeds.

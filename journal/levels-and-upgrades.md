# Levels and upgrades

A start runs old commands and definitions through today's code. So every fix to the catalog's rules, to the planner or to a function could change what an old folder holds.
The log now says which release's rules govern each epoch. [The formats](../docs/internals/formats.md#levels) have the design. These options were weighed by reading, and only the last of each was built.

| question | option | why not |
|---|---|---|
| how a replay knows its rules | the folder's version | The first start rewrites it, and a node that joins has none. Two replays of one log would differ |
| | **a logged notice** | It costs a new cluster one more epoch before its first client |
| which old views are built again | those whose plan has changed | A split or a move could damage any view with kept rows, and left no mark |
| | all, while the old state serves reads and gives subscribers a difference | Those reads may be wrong, and misread state stopped nodes |
| | **all, with no old state** | Reads wait for the build, and subscribers start again |
| how old writes keep their results | a new name for each changed function | Formats 4 and 5 already share names, and casts have none |
| | **a `Meaning` for the thread that replays** | It leaves a few old branches in the functions |
| how the engine binds a text | it imports the binder | The engine knows no SQL, and the architecture's test holds that |
| | **a service, `Rebinder`** | |

## What the rebuild still costs

Every query of `queries.sql`, `errors.sql` and, for 89464723, `unsupported.sql` that a released build took as a view was upgraded on real nodes: 204 from 5bce8da and 210 from 89464723. All came back live.
By a comparison of the binders' refusals, those that are new hit texts that failed before, or that could give a wrong answer: groups of a regular expression, and `'1'::interval day`.
The exception is the limit on a parse's complexity, which is newer than format 4. A view past it is suspended, since its old plan may hold a mistake of its binder.

A replace that is under way [waits for the rebuild, and starts over](bugs/upgrade-costs-a-view-or-its-last-rows.md).

## How long the rebuild takes

Three nodes of 8a6c6b5f, with one core and 2 GB each, were loaded by `dunlin bench --connect NODE --set full --history N --cards 200000 --rate 1000 --for 3s --warm-up 1s --seed 7411`.
They were stopped, and started with format 7 and no load. Each row is one run on four shared cores of a busy machine. The count of payments was checked, but not the views' rows.

| payments | until all 3,000 views were live |
|---|---|
| 1 million | 75 s, of which `cluster start` took 12 |
| 5 million | 239 s after `cluster start` returned |

In the second run, `cluster start` took 157 s, since it first compiled the checkout. Other builds also shared its cores. A [restore](online-backup.md) uses the same backfill, and has a figure for 72 million rows.

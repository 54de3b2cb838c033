# Only part of a committed write shows, until a disk has room

**Found by** the author (a model) of the fix for [rows that spend the reserve](staged-rows-spend-the-reserve.md), as its cost.

**How it showed.** A large `INSERT` was committed, and its views took the disk to its reserve. It got `40003`, the table kept part of its rows, and a `TRUNCATE` of it got `57P03`.

**Cause.** Rows that views read stopped moving at the reserve, and a committed write cannot be taken back.

**Fix.** They go on in smaller steps, until the room for deletes has fallen to half of the power of two that it had at the reserve. If they then stand for 20 s, the table's views are suspended and lose their rows. The rest moves, since a stage gives back what its rows take. The views are built again once there is room.

| option | verdict |
|---|---|
| Only go on into the room for deletes | Built first. It is enough if the views need a little more. With six views of 140,000 wide rows, 86,274 showed, and the `TRUNCATE` still failed |
| Refuse it before its commit | Nobody knows what its views will make. Counting a copy for each would refuse every load under many filtered views |
| Let a delete pass the rows that wait | They would appear after it |
| Suspend only the largest view | The gateway knows no view's size on disk. Not built |

**Test.** `CommittedStagesTest`. Its two earlier cases had the rows stand at the reserve, and now take more room away to make them stand.

**Cost.** Deletes may be left with a quarter of their room. A small view over that table is suspended along with the large ones, and all their subscribers need a new snapshot. The six views' write took 103 s.

# Copies leave the log too little room

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Four nodes had disks of 200 MB, near their reserve, and one died. Some minutes later another stopped with `No space left on device`, though nobody wrote.

**Cause.** Copies went on down to half a margin, and one segment of the log could be just as long. Even an idle cluster fills segments, and one is deleted only after the next has begun. A waiting copy took whatever a deleted segment had freed.

**Fix.** Copies leave a whole margin, so merges still find room. A segment is a quarter of a margin, so two fit in what merges leave.

**Test.** `RoomTest`.

**Cost.** A copy starts to wait half a margin earlier. Segments are shorter if the reserve is under 1 GB. With `--disk-reserve-mb` under 16, a segment of the least length may still not fit.
